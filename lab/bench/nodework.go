package bench

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/history"
)

const (
	// The nodes' work is measured from the end of warm-up until workMargin before the first event, if that is shortestWork or more.
	// Reading their metrics takes them a long turn, so it is done only twice, and away from any event.
	workMargin   = 500 * time.Millisecond
	shortestWork = time.Second
	// clockTick is the unit of the CPU times in /proc.
	clockTick = 10 * time.Millisecond
)

// meterNodes records what each node's process did while the run was first calm. It asks nothing that an earlier release can't answer.
func (r *run) meterNodes(ctx context.Context) {
	from, to := r.plan.Measured(), r.plan.End()
	for _, e := range r.plan.Workload.Events {
		to = min(to, from+e.At.D()-workMargin)
	}
	clock := r.own.Clock
	if to-from < shortestWork || !clock.SleepUntil(ctx, from) {
		return
	}
	var nodes sync.WaitGroup
	for _, node := range r.injector.Cluster().Nodes() {
		nodes.Go(func() {
			began := clock.Now()
			before, err := r.readWork(ctx, node)
			if err != nil || !clock.SleepUntil(ctx, to) {
				return
			}
			ended := clock.Now()
			work, err := r.readWork(ctx, node)
			if err != nil {
				return
			}
			if before[history.WorkSyncs] == 0 { // The metrics were not read then.
				work[history.WorkSyncs] = 0
			}
			for i := range work {
				work[i] -= min(before[i], work[i])
			}
			r.own.Recorder.Lane(0).Add(&history.Record{Op: history.Work, Offset: uint64(node.Index), Text: node.Addr, Due: began, Got: ended, Members: work})
		})
	}
	nodes.Wait()
}

// readWork returns a node's totals so far. It fails where the kernel doesn't say what threads wait for.
func (r *run) readWork(ctx context.Context, node *localcluster.Node) ([]uint64, error) {
	process, err := procfs.NewProc(node.PID())
	if err != nil {
		return nil, err
	}
	stat, err := process.Stat()
	if err != nil {
		return nil, err
	}
	threads, err := procfs.AllThreads(process.PID)
	if err != nil {
		return nil, err
	}
	work := make([]uint64, history.WorkFields)
	work[history.WorkRan] = uint64(time.Duration(stat.UTime+stat.STime) * clockTick)
	work[history.WorkInKernel] = uint64(time.Duration(stat.STime) * clockTick)
	for _, thread := range threads {
		scheduled, err := thread.Schedstat()
		if err != nil {
			return nil, err
		}
		work[history.WorkQueued] += scheduled.WaitingNanoseconds
	}
	if r.Secure || r.Floor {
		return work, nil
	}
	ctx, cancel := context.WithTimeout(ctx, workMargin)
	defer cancel()
	if log, err := readMetrics(ctx, node.Addr, "tideline_disk_syncs_total", "tideline_disk_sync_seconds_total"); err == nil {
		work[history.WorkSyncs], work[history.WorkSyncing] = uint64(log[0]), uint64(log[1]*float64(time.Second))
	}
	return work, nil
}
