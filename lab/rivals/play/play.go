// Package play runs one workload against one system, and measures it.
//
// It is a smaller sibling of `tideline bench`. It shares that one's workload
// files, random draws, process control and arithmetic, but it speaks only through
// system.Client, and so it checks no promises. A run goes like this:
//
//	start the nodes, connect, register, attach the watchers    not timed
//	warm-up                                                    not timed
//	duration: every request is sent when it falls due          timed from then
//	wait a little for the last answers and deliveries
package play

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/rivals/system"
)

const (
	setupLimit = 40 * time.Second
	// setupAtOnce is how many steps of the set-up are under way together.
	setupAtOnce = 128
	// drainLimit is how long after the end the last answers and deliveries may take.
	drainLimit = 5 * time.Second
	// A run without faults gives up once the unanswered requests are those of
	// maxBacklog. It can only get worse, and would use up the machine's memory.
	maxBacklog = 3 * time.Second
	minBacklog = 1000 // Requests.
	pollEvery  = 20 * time.Millisecond
)

// Config says what to run.
type Config struct {
	System   system.System
	Workload *workload.Workload
	Scale    float64
	// Feature is empty for the whole workload.
	Feature Feature
	// NodeFlags are more of the server's own flags, for each node.
	NodeFlags []string
}

// A run is one call of Run.
type run struct {
	system   system.System
	workload *workload.Workload // Scaled.
	feature  Feature
	seed     uint64
	cluster  system.Cluster
	clock    history.Clock
	machines []*machine
	// audience has the number of watchers of each stream.
	audience []int64

	// begin, measured and end are set when the set-up is over.
	begin, measured, end time.Duration

	tasks                      sync.WaitGroup
	unanswered                 atomic.Int64 // Appends and look-ups.
	leasesLost, lookups, found atomic.Int64
}

// A machine is one simulated client machine.
type machine struct {
	system.Client
	notes
}

// Run starts a cluster, plays the workload and removes the cluster. A system that
// can't take the load is a Result, and no error.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	r := &run{
		system: config.System, workload: config.Workload.Scaled(config.Scale), feature: config.Feature, seed: rand.Uint64(),
		clock: history.NewClock(history.OriginAt(time.Now())),
	}
	w := r.workload
	if r.feature != "" {
		w.Registrations, w.Watchers, w.Discovery = nil, nil, workload.Discovery{}
	}
	if err := checkPlayable(w); err != nil {
		return nil, err
	}
	if w.Seed != nil {
		r.seed = *w.Seed
	}

	program := r.system.Program()
	program.Nodes, program.Shards, program.Retention = w.Nodes, w.Shards, w.Retention.D()
	program.OwnHosts, program.Args = true, append(program.Args, config.NodeFlags...)
	nodes, err := localcluster.New(program)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, nodes.Close()) }()
	r.cluster = system.Cluster{Cluster: nodes, Workload: w}
	if err := r.startNodes(ctx); err != nil {
		return nil, fmt.Errorf("starting %s: %w", r.system.Name(), err)
	}

	result := &Result{System: r.system.Name(), Scale: config.Scale, AppendRate: w.Appends.Rate}
	if err := r.play(ctx, result); err != nil {
		result.GaveUp = err.Error()
	}
	return result, ctx.Err()
}

func checkPlayable(w *workload.Workload) error {
	if w.Replays.Rate > 0 || w.Executions.Rate > 0 || slices.ContainsFunc(w.Watchers, func(set workload.Watchers) bool { return set.Slow > 0 }) {
		return errors.New("replays, executions and slow watchers can't be compared")
	}
	for _, e := range w.Events {
		if err := checkEvent(e); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) startNodes(ctx context.Context) error {
	for _, node := range r.cluster.Nodes() {
		if err := node.Start(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, setupLimit)
	defer cancel()
	err := r.system.Prepare(ctx, r.cluster)
	for _, node := range r.cluster.Nodes() {
		err = cmp.Or(node.Crash(), err)
	}
	return err
}

// play fills in the result, or says why it gave up.
func (r *run) play(ctx context.Context, result *Result) error {
	ctx, stop := context.WithCancelCause(ctx)
	hangUp := sync.OnceFunc(func() {
		stop(nil)
		for _, m := range r.machines {
			if m.Client != nil {
				m.Close()
			}
		}
		r.tasks.Wait()
	})
	defer hangUp()
	r.tasks.Go(func() {
		select {
		case crash := <-r.cluster.Crashes():
			stop(crash)
		case <-ctx.Done():
		}
	})

	tooSlow := time.AfterFunc(setupLimit, func() { stop(fmt.Errorf("not set up in %v", setupLimit)) })
	err := r.setUp(ctx)
	if tooSlow.Stop(); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	r.begin = r.clock.Now()
	r.measured = r.begin + r.workload.Warmup.D()
	r.end = r.measured + r.workload.Duration.D()

	r.startRequests(ctx)
	var cost Cost
	r.tasks.Go(func() { cost = r.meter(ctx) })
	for _, e := range r.workload.Events {
		r.tasks.Go(func() {
			if err := r.inject(ctx, e); err != nil {
				stop(err)
			}
		})
	}
	figures := &figures{run: r, collector: report.NewCollector(r.workload, r.measured)}
	if err := r.await(ctx, figures); err != nil {
		return err
	}
	hangUp() // Whatever is still unanswered now fails, and is noted as such.
	figures.finish(result)
	result.Cost = cost
	return nil
}

func (r *run) setUp(ctx context.Context) error {
	for range r.workload.Machines {
		r.machines = append(r.machines, &machine{})
	}
	err := inParallel(len(r.machines), func(i int) (err error) {
		r.machines[i].Client, err = r.system.Connect(ctx, r.cluster, i)
		return err
	})
	if err != nil {
		return err
	}
	if err := r.startLeases(ctx); err != nil {
		return err
	}
	if err := r.startWatchers(ctx); err != nil {
		return err
	}
	return r.startFeature(ctx)
}

func inParallel(n int, step func(i int) error) error {
	var steps errgroup.Group
	steps.SetLimit(setupAtOnce)
	for i := range n {
		steps.Go(func() error { return step(i) })
	}
	return steps.Wait()
}

// await gathers the figures until the run is over.
func (r *run) await(ctx context.Context, f *figures) error {
	w := r.workload
	limit := max(minBacklog, int64(maxBacklog.Seconds()*(w.Appends.Rate+w.Discovery.Rate)))
	for r.clock.SleepUntil(ctx, r.clock.Now()+pollEvery) {
		f.gather()
		switch past := r.clock.Now() - r.end; {
		case len(w.Events) == 0 && r.unanswered.Load() > limit:
			return fmt.Errorf("fell %v behind", maxBacklog)
		case past > drainLimit, past > time.Second/2 && r.unanswered.Load() == 0 && f.owed <= 0:
			return nil
		}
	}
	return context.Cause(ctx)
}

// Each use of the seed has its own sequence of random numbers.
const (
	drawsOfAppends = iota + 1
	drawsOfLookups
	drawsOfLeases
	drawsOfWatchers
)

func (r *run) random(use, index int) *rand.Rand {
	return rand.New(rand.NewPCG(r.seed, uint64(use)<<32|uint64(index)))
}
