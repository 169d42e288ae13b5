package node

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// noteLead has the map note if offsets are ahead of the clock. A lead never falls, so the clocks must have been steady for a while.
func (n *Node) noteLead(now time.Duration) {
	if n.store.Leader() != n.host.ID() || n.clock.SteadyFor(now) < timing.ClockJump {
		return
	}
	if unixSeconds := n.host.UnixSeconds(); n.host.Map.ExceedsLead(unixSeconds) {
		n.store.Propose(shardmap.Command{LeadAt: unixSeconds})
	}
}

// highestIn returns epochstore.Config.HighestArchived for an archive, which may be nil.
func highestIn(a history.Archive) func(uint64, record.ShardID, func(record.Offset, error)) {
	if a == nil {
		return nil
	}
	return func(cluster uint64, shard record.ShardID, done func(record.Offset, error)) {
		var highest record.Offset
		var err error
		a.Go(func() { highest, err = a.Highest(history.ArchivedShard{Cluster: cluster, Shard: shard}) }, func() { done(highest, err) })
	}
}
