package play

import (
	"context"
	"fmt"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/workload"
)

func checkEvent(e workload.Event) error {
	switch {
	case e.Node == workload.All, e.Zone != nil:
	case e.Do == workload.Pause, e.Do == workload.Stop:
		return nil
	case e.Do == workload.Kill && e.Disk == workload.DiskSame, e.Do == workload.Isolate && e.From == workload.FromAll:
		return nil
	}
	return fmt.Errorf("the %s at %v can't be compared: only one node's pause, stop, kill and full isolation can", e.Do, e.At)
}

// inject carries out an event at its time. Dropping packets needs the node's help,
// so a node that is to be isolated is frozen instead: it is just as silent.
func (r *run) inject(ctx context.Context, e workload.Event) error {
	if !r.clock.SleepUntil(ctx, r.measured+e.At.D()) {
		return nil
	}
	node, err := r.target(ctx, e.Node)
	if err != nil {
		return err
	}
	switch e.Do {
	case workload.Kill:
		node.Kill()
	case workload.Stop:
		_ = node.Stop(ctx) // It fails only if the run is over.
	default:
		node.Pause()
	}
	if e.For == 0 || !r.clock.SleepUntil(ctx, r.measured+e.End()) {
		return nil
	}
	node.Resume()
	return node.Start()
}

func (r *run) target(ctx context.Context, node workload.Node) (*localcluster.Node, error) {
	if index, ok := node.Index(); ok {
		return r.cluster.Node(index), nil
	}
	if node == workload.Leader {
		return r.system.Leader(ctx, r.cluster)
	}
	return r.system.Writer(ctx, r.cluster, streamName(0))
}
