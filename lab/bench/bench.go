// Package bench runs a workload against a cluster, and reports what happened.
//
//	                  ┌─► worker process (load) ─┐
//	Run ── the plan ──┼─► worker process (load) ─┼── history ──► check ──► report
//	 │                └─► read-back, events ─────┘                 └ or a file, for Merge
//	 └── faults ──► node processes
//
// The workers play the clients. They are processes of their own so that neither
// the limit on open files nor the checker's garbage collection touches them.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
)

const (
	startTimeout  = 2 * time.Minute
	verifyTimeout = 5 * time.Minute
	// maxSeed keeps a drawn seed exact in every program's JSON.
	maxSeed = 1 << 52
	// A worker's history is read up to workerBytesAhead ahead. While a herd of watchers outruns the
	// checker, the backlog is then here, and not in the heaps of the clients that are being timed.
	workerBytesAhead = 2 << 30
)

// Config says what to run and how. Only Workload is required.
type Config struct {
	Workload *workload.Workload
	Scale    float64   // 0 is 1.
	Progress io.Writer // Gets a line every few seconds.

	// Binary is the tideline program, for the nodes and the workers. By default it is this one.
	Binary string
	// NodeBinary is another program for the nodes, such as an earlier release.
	NodeBinary string
	// Floor says that the nodes are the floor's, which can't be read back.
	Floor bool
	// Workers is how many processes play the clients. 0 is as many as they need.
	Workers int
	// WorkerProcs is the GOMAXPROCS of each. 0 goes by their load.
	WorkerProcs int
	// ProfileDir gets a CPU profile of each worker, from the end of warm-up, and a heap profile.
	ProfileDir string
	// GRPC, Thin, Balancer, Relay, Followers and MaxStaleness are as in load.Plan.
	GRPC, Thin   bool
	Balancer     bool
	Relay        bool
	Followers    bool
	MaxStaleness time.Duration

	// Addrs are a running cluster's. Without them the bench starts its own.
	Addrs []string
	// Credentials are for that cluster, and need the admin right over all names.
	Credentials load.Credentials
	// Secure turns on TLS and tokens in the bench's own cluster.
	Secure bool
	// Dir keeps the data and logs of the bench's own cluster. By default they are removed.
	Dir string
	// Port is as in localcluster.Config. A cluster that is already in Dir needs it.
	Port int
	// NodeArgs are more flags for each of its nodes.
	NodeArgs []string
	// Stamps has them time the stages of appends and failovers, if their build can.
	Stamps bool
	// VerifyCopies reads the nodes' disks at the end, to count each record's copies.
	VerifyCopies bool
	// CountAllocations reads its nodes' metrics when warm-up ends, and when the load does.
	// They must serve them without TLS, and must not restart.
	CountAllocations bool

	// Part, if set, makes this run one of several that share the workload.
	Part *Part
}

// A run is one call of Run.
type run struct {
	Config
	header   header
	plan     *load.Plan
	injector *faults.Injector // Nil unless the cluster is the bench's own.
	observer *client.Client
	members  []string            // The nodes' addresses, in the order that the report numbers them.
	cpus     localcluster.CPUSet // The nodes' and the clients'.
	stampDir string              // Empty without Stamps.
	// releaseCores is nil unless this process is kept off the nodes' cores.
	releaseCores func() error
	packed       uint64  // Bytes.
	allocations  float64 // The nodes', if they are counted.

	origin history.Origin
	own    load.Config // For what this process records.
}

// Run runs a workload to its end. A broken promise is in the report, and is no
// error. A Part has no report: Merge makes one from all the parts' records.
func Run(ctx context.Context, config Config) (_ *report.Report, err error) {
	r, err := newRun(config)
	if err != nil {
		return nil, err
	}
	// A run that ends early has not yet looked for crashes, and one may be the reason.
	defer func() { err = errors.Join(err, errors.Join(r.crashes()...), r.close()) }()
	if err := r.connect(ctx); err != nil {
		return nil, err
	}

	j := newJudge(r.header, 1, r.Progress) // More would take the cores that are being timed.
	if r.Part != nil {
		if err := j.saveTo(r.Part.Records); err != nil {
			return nil, err
		}
	}
	problems, err := r.play(ctx, j)
	if ctx.Err() != nil {
		return nil, fmt.Errorf("the run was cut short: %w", context.Cause(ctx))
	}
	if err != nil || r.Part != nil {
		return nil, errors.Join(append(problems, err)...)
	}
	if err := errors.Join(r.readLogs(j.figures), r.readStamps(j.figures)); err != nil {
		r.say("the report lacks some of what the nodes logged or stamped: %v", err)
	}
	result := j.finish()
	result.BytesPacked = r.packed
	if result.AppendsAcked > 0 {
		result.AllocationsPerAppend = r.allocations / float64(result.AppendsAcked)
	}
	if r.injector != nil && r.VerifyCopies {
		problems = append(problems, r.verifyCopies(ctx, result)...)
	}
	problems = append(problems, r.crashes()...)
	for _, problem := range problems {
		result.Problems = append(result.Problems, problem.Error())
	}
	return result, ctx.Err()
}

func newRun(config Config) (*run, error) {
	r := &run{Config: config, cpus: localcluster.AllowedCPUs()}
	r.Scale, r.Progress = cmp.Or(r.Scale, 1), cmp.Or(r.Progress, io.Discard)
	if r.Binary == "" {
		var err error
		if r.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}

	// What is drawn for a run must be the same in all its parts.
	nonce := rand.Uint64N(maxSeed)
	r.header.Share = load.Share{Of: 1}
	if r.Part != nil {
		nonce = uint64(r.Part.Start.UnixMilli())
		r.header.Share, r.header.Skew = r.Part.Share, r.Part.Skew
	}
	r.plan = &load.Plan{Workload: r.Workload.Scaled(r.Scale), Seed: nonce, GRPC: r.GRPC, Thin: r.Thin, Balancer: r.Balancer, Relay: r.Relay, Followers: r.Followers, MaxStaleness: r.MaxStaleness}
	if r.Workload.Executions.Rate > 0 && (r.Thin || r.GRPC) {
		return nil, errors.New("a workload with executions needs --api go")
	}
	if r.Thin {
		if r.Secure || r.Credentials != (load.Credentials{}) {
			return nil, errors.New("thin clients have no TLS and no tokens")
		}
		if err := r.plan.CheckThin(); err != nil {
			return nil, err
		}
	}
	if r.Workload.Seed != nil {
		r.plan.Seed = *r.Workload.Seed
	}
	r.header.Plan, r.header.Scale = r.plan, r.Scale
	if r.header.Shared = len(r.Addrs) > 0 || r.Dir != "" && !isEmptyDir(r.Dir); r.header.Shared {
		r.plan.Namespace = "bench-" + strconv.FormatUint(nonce, 36) + "/"
	}
	return r, nil
}

func isEmptyDir(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return len(entries) == 0
}

func (r *run) say(format string, args ...any) { fmt.Fprintf(r.Progress, format+"\n", args...) }

// play runs the workers and the events, and gives the whole history to j.
// Problems fail the run, but unlike an error they leave a history worth judging.
func (r *run) play(ctx context.Context, j *judge) (problems []error, err error) {
	var start time.Time
	if r.Part != nil {
		if start = r.Part.Start; time.Since(start) > 0 {
			return nil, fmt.Errorf("the start time passed %v ago: choose a later one", time.Since(start).Round(time.Second))
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	workers, startErr := r.startWorkers(ctx)
	if r.Part == nil {
		start = time.Now()
	}
	r.origin = history.OriginAt(start)
	for _, w := range workers {
		_ = w.input.Encode(r.origin) // If it has died, wait will say how.
	}
	clock := history.NewClock(r.origin)
	r.announceEvents(clock)
	ownHistory, ownOutput := io.Pipe()
	r.own = load.Config{Plan: r.plan, Addrs: r.Addrs, Credentials: r.Credentials, Clock: clock, Recorder: history.NewRecorder(ownOutput, clock)}

	tasks.Go(func() error {
		defer ownHistory.Close()
		streams := []io.Reader{ownHistory}
		for _, w := range workers {
			defer w.history.Close()
			streams = append(streams, w.history)
		}
		return cmp.Or(startErr, history.Merge(streams, workerBytesAhead, j.take))
	})
	tasks.Go(func() (err error) {
		problems, err = r.direct(ctx, workers)
		return errors.Join(err, r.own.Recorder.Close())
	})
	err = tasks.Wait()
	return problems, err
}

// direct does what this process has to do while the workers play, and afterwards.
func (r *run) direct(ctx context.Context, workers []*worker) (problems []error, err error) {
	var helpers errgroup.Group
	helpers.Go(func() error { meter(ctx, r.own, history.Auditor, ownUsage); return nil })
	helpers.Go(func() error { meterMachine(ctx, r.own, r.cpus, r.injector != nil); return nil })
	if r.injector != nil {
		helpers.Go(func() error { meter(ctx, r.own, history.Servers, r.injector.Cluster().Usage); return nil })
		helpers.Go(func() error { r.meterNodes(ctx); return nil })
		helpers.Go(func() error { r.packed = countPacked(ctx, r.own, r.injector.Cluster()); return nil })
		helpers.Go(func() error { problems = r.injectEvents(ctx); return nil })
	}
	if r.CountAllocations {
		helpers.Go(func() (err error) { r.allocations, err = countAllocations(ctx, r.own); return err })
	}
	helpers.Go(func() error { r.announceQuiet(ctx, workers); return nil })
	for _, w := range workers {
		helpers.Go(w.wait)
	}
	if err := helpers.Wait(); err != nil || ctx.Err() != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}

	if r.header.Share.Index == 0 {
		if r.injector != nil {
			r.own.Addrs = r.injector.Cluster().Addrs() // There may be more by now.
			r.members = r.own.Addrs
		}
		for index, addr := range r.members {
			r.own.Recorder.Lane(0).Add(&history.Record{Op: history.Member, Offset: uint64(index), Text: addr})
		}
	}
	if !r.Floor {
		r.say("reading back all that is retained")
		if err := load.ReadBack(ctx, r.own, r.header.Share); err != nil {
			problems = append(problems, err)
		}
	}
	return append(problems, r.crashes()...), nil
}

// crashes returns the exits of nodes that no event asked for, since it was last called.
func (r *run) crashes() (crashes []error) {
	for r.injector != nil {
		select {
		case crash := <-r.injector.Cluster().Crashes():
			r.say("%v", crash)
			crashes = append(crashes, crash)
		default:
			return crashes
		}
	}
	return nil
}

func (r *run) verifyCopies(ctx context.Context, result *report.Report) (problems []error) {
	r.say("waiting for repair, then counting the copies on disk")
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	copies, err := r.injector.Verify(ctx)
	if err != nil {
		return []error{fmt.Errorf("counting the copies on disk: %w", err)}
	}
	result.RecordsVerified, result.RecordsShort = copies.Records, copies.Short
	if copies.Short > 0 {
		return []error{fmt.Errorf("%d records are short of copies: %v", copies.Short, copies.Problems)}
	}
	return nil
}
