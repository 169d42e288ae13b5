package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"

	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/bench/workload"
)

// WorkerCommand is the hidden command of the tideline program that calls Work.
const WorkerCommand = "bench-worker"

const (
	// appendsPerWorker keeps each worker's heap, and so its collections, small.
	appendsPerWorker = 30_000
	maxFiles         = 20_000
	// A worker uses a processor for about 10,000 appends a second, with their deliveries. It gets one for each
	// appendsPerProc, or its pacers would queue behind hundreds of goroutines while the machine has idle cores.
	appendsPerProc = 4000
	// It gets fewestProcs for any load, and at most mostProcs, since its collector takes all that it has.
	fewestProcs, mostProcs = 4, 8
)

// writingDescriptor is a pipe that a worker holds open until its requests have had their outcomes.
const writingDescriptor = 3

// orders are what a worker reads from its standard input. It writes one byte once it is ready, and then reads
// the run's origin. A third value says that every worker has closed its writingDescriptor.
type orders struct {
	Plan        *load.Plan
	Share       load.Share
	Addrs       []string
	Credentials load.Credentials
	Rendezvous  string
	Profile     string
	// Probe makes the worker play the probe instead of a share of the machines.
	Probe bool
	// Procs is its GOMAXPROCS.
	Procs int
}

// A worker is a process that plays some of the machines.
type worker struct {
	cmd     *exec.Cmd
	input   *json.Encoder
	history io.ReadCloser
	writing io.ReadCloser // See writingDescriptor.
}

// workerProcs returns the GOMAXPROCS of each of so many workers, which share a rate of appends and some CPUs.
func workerProcs(workers int, rate float64, cpus int) int {
	forRate := min(int(math.Ceil(rate/float64(workers)/appendsPerProc)), mostProcs)
	return min(cpus, max(fewestProcs, cpus/2/workers, forRate))
}

// peakRate returns the appends a second in the largest burst. Workers that fell behind in it would pass for a backlog.
func peakRate(w *workload.Workload) float64 {
	factor := 1.0
	for _, e := range w.Events {
		factor = max(factor, e.Factor)
	}
	return factor * w.Appends.Rate
}

// workerCount returns how many processes this run's machines need.
func (r *run) workerCount() int {
	w, parts := r.plan.Workload, float64(r.header.Share.Of)
	machines := float64(w.Machines) / parts

	limit := syscall.Rlimit{Cur: maxFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Or go with the guess.
	// Half the files are spare, for connections that are being replaced.
	forFiles := machines * float64(w.NodesBy(w.Duration)) / float64(min(limit.Cur, maxFiles)/2)
	forRate := min(peakRate(w)/parts/appendsPerWorker, float64(runtime.NumCPU())/4)
	if w.Appends.InFlight > 0 {
		forRate = float64(runtime.NumCPU()) / 4
	}
	return min(cmp.Or(r.Workers, int(math.Ceil(max(1, forFiles, forRate)))), int(math.Ceil(machines)))
}

// workerOrders deals this run's machines to workers. The first part of a run also has the probe.
func (r *run) workerOrders() (all []orders) {
	count, part := r.workerCount(), r.header.Share
	common := orders{Plan: r.plan, Addrs: r.Addrs, Credentials: r.Credentials}
	if r.injector != nil {
		common.Rendezvous = r.injector.Rendezvous()
	}
	for i := range count {
		o := common
		o.Share = load.Share{Index: part.Index + i*part.Of, Of: count * part.Of}
		o.Procs = cmp.Or(r.WorkerProcs, workerProcs(count, peakRate(r.plan.Workload)/float64(part.Of), runtime.GOMAXPROCS(0)))
		if r.ProfileDir != "" {
			o.Profile = filepath.Join(r.ProfileDir, fmt.Sprintf("worker%d.pprof", i))
		}
		all = append(all, o)
	}
	if part.Index == 0 && r.plan.Workload.Appends.Rate > 0 {
		common.Probe, common.Share, common.Procs = true, part, 1
		all = append(all, common)
	}
	return all
}

// startWorkers waits until they are ready. It returns those that it started, even with an error. They end with ctx.
func (r *run) startWorkers(ctx context.Context) (workers []*worker, err error) {
	for _, o := range r.workerOrders() {
		w, err := r.startWorker(ctx, o)
		if err != nil {
			return workers, fmt.Errorf("starting a worker: %w", err)
		}
		workers = append(workers, w)
	}
	for _, w := range workers {
		_, _ = w.history.Read(make([]byte, 1)) // If it has died, wait will say how.
	}
	return workers, nil
}

func (r *run) startWorker(ctx context.Context, o orders) (*worker, error) {
	// Not cmd.StdoutPipe, which Wait would close before it has been read to its end.
	history, output, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer output.Close()
	writing, held, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, history.Close())
	}
	defer held.Close()
	cmd := exec.CommandContext(ctx, r.Binary, WorkerCommand)
	cmd.ExtraFiles = []*os.File{held}
	cmd.Stdout, cmd.Stderr = output, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for this process to handle.
	input, err := cmd.StdinPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, errors.Join(err, history.Close(), writing.Close())
	}
	// If this fails, the worker has died, and wait will say how.
	w := &worker{cmd, json.NewEncoder(input), history, writing}
	_ = w.input.Encode(o)
	return w, nil
}

// announceQuiet tells the workers when the last of them has stopped writing or has ended, and so have the other parts.
func (r *run) announceQuiet(ctx context.Context, workers []*worker) {
	for _, w := range workers {
		_, _ = io.Copy(io.Discard, w.writing)
		w.writing.Close()
	}
	if r.Part != nil && !r.Floor {
		if err := load.AwaitParts(ctx, r.own, r.Part.Share); err != nil {
			r.say("the other parts may still be writing, which would count as undelivered: %v", err)
		}
	}
	for _, w := range workers {
		_ = w.input.Encode("quiet") // If it has died, wait will say how.
	}
}

func (w *worker) wait() error {
	if err := w.cmd.Wait(); err != nil {
		return fmt.Errorf("a worker failed: %w", err)
	}
	return nil
}

// Work is a worker's whole life. It reads its orders from in and writes its
// history to out. It stops early if in is closed, as when the bench dies.
func Work(ctx context.Context, in io.Reader, out io.Writer) error {
	var o orders
	input := json.NewDecoder(in)
	if err := input.Decode(&o); err != nil {
		return fmt.Errorf("reading orders: %w", err)
	}
	runtime.GOMAXPROCS(o.Procs)
	heap := tuneHeap(o)
	defer heap.stop()
	var origin history.Origin
	if _, err := out.Write([]byte{0}); err != nil {
		return err
	}
	if err := input.Decode(&origin); err != nil {
		return fmt.Errorf("reading the origin: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	quiet := make(chan struct{})
	go func() {
		if input.Decode(new(string)) == nil {
			close(quiet)
			_, _ = io.Copy(io.Discard, in)
		}
		cancel()
	}()

	dialer, err := faults.NewDialer(o.Rendezvous, o.Plan.Thin)
	if err != nil {
		return err
	}
	defer dialer.Close()
	clock := history.NewClock(origin)
	config := load.Config{
		Plan: o.Plan, Share: o.Share, Addrs: o.Addrs, Credentials: o.Credentials,
		Dial: dialer.Dial, Clock: clock, Recorder: history.NewRecorder(out, clock),
		AwaitOthers: func(ctx context.Context) {
			os.NewFile(writingDescriptor, "writing").Close()
			select {
			case <-quiet:
			case <-ctx.Done():
			}
		},
	}
	if !o.Probe { // It delays none of the workload's requests.
		heap.run.Store(&config)
	}

	var helpers sync.WaitGroup
	var profileErr error
	helpers.Go(func() { meter(ctx, config, history.Watcher, ownUsage) })
	helpers.Go(func() { heap.collectBeforeEvents(ctx, config) })
	if o.Profile != "" {
		helpers.Go(func() { profileErr = profile(ctx, config, o.Profile) })
	}
	if o.Probe {
		err = load.Probe(ctx, config)
	} else {
		err = load.Run(ctx, config)
	}
	cancel()
	helpers.Wait()
	return errors.Join(err, profileErr, config.Recorder.Close())
}

// profile writes a CPU profile of the measured part of the run, and beside it a heap profile from its end.
func profile(ctx context.Context, config load.Config, path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	config.Clock.SleepUntil(ctx, config.Plan.Measured())
	if err = pprof.StartCPUProfile(file); err == nil {
		config.Clock.SleepUntil(ctx, config.Plan.End())
		pprof.StopCPUProfile()
	}
	runtime.GC() // A heap profile is as of the last collection.
	var heap bytes.Buffer
	return errors.Join(err, file.Close(), pprof.WriteHeapProfile(&heap), os.WriteFile(strings.TrimSuffix(path, ".pprof")+".heap", heap.Bytes(), 0o644))
}
