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
	if n.store.Leader() != n.host.ID() || n.timeOfDay.steadyFor(now) < timing.ClockJump {
		return
	}
	if unixSeconds := n.host.UnixSeconds(); n.host.Map.ExceedsLead(unixSeconds) {
		n.store.Propose(shardmap.Command{LeadAt: unixSeconds})
	}
}

// leapProblem says why no shard can leap, or returns "".
func (n *Node) leapProblem() string {
	if n.host.Map.MayLeapAt(n.host.UnixSeconds()) {
		return ""
	}
	return "the members' clocks show " + n.agreedTime().UTC().Format(time.DateOnly) + ", which would put offsets and fencing tokens beyond 2^53." +
		" A shard whose replicas have all restarted stays down until the clocks are set right"
}

// Skipped implements watch.Log.
func (s *shard) Skipped() record.Ranges { return s.Info().Skipped }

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

// lastLeap returns the leap that this node's answers name: see api.Response.
func (n *Node) lastLeap() uint32 {
	if n.host.Map == nil {
		return 0
	}
	return n.host.Map.LastLeap
}
