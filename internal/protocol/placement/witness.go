package placement

import (
	"cmp"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Witness returns the node outside an epoch that its writer names for a takeover, or zero if none is well. It keeps
// the present one while that is well. The best outlives the writer's zone, and is watched closely by the followers.
func (c *Cluster) Witness(open shardmap.Segment, present shardmap.Replica) shardmap.Replica {
	isFit := func(m *health.Member) bool {
		_, isReplica := open.On(m.ID)
		return !isReplica && mayWrite(m)
	}
	if m := c.Member(present.Node); m.Replica() == present && isFit(m) {
		return present
	}
	var best *health.Member
	zone := c.Member(c.Self).Zone
	for i := range c.Members {
		m := &c.Members[i]
		if isFit(m) && (best == nil || cmp.Or(prefer(m.Zone != zone, best.Zone != zone), prefer(m.Partner, best.Partner)) < 0) {
			best = m
		}
	}
	if best == nil {
		return shardmap.Replica{}
	}
	return best.Replica()
}
