package node

import (
	"time"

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
