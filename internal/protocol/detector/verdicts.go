package detector

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This file answers the questions that a failover asks. One node's suspicion makes
// another only unreachable from there. It takes a second for that to be down.

// suspects reports whether a, as far as this node knows, suspects b.
func (d *Detector) suspects(a, b shardmap.NodeID) bool {
	if a == d.host.ID() {
		return a != b && d.state(b).suspected
	}
	return slices.Contains(d.state(a).beat.Unheard, b)
}

// Linked reports whether two nodes hear each other.
func (d *Detector) Linked(a, b shardmap.NodeID) bool {
	return !d.suspects(a, b) && !d.suspects(b, a)
}

// Reachable reports whether a node is a member that is linked to this one.
func (d *Detector) Reachable(id shardmap.NodeID) bool {
	return d.host.Map.Has(id) && d.Boot(id) != 0 && d.Linked(d.host.ID(), id)
}

// Down reports whether neither this node nor some second one is linked to id.
func (d *Detector) Down(id shardmap.NodeID) bool {
	self := d.host.ID()
	return !d.Linked(self, id) && slices.ContainsFunc(d.host.Map.Members, func(second shardmap.Member) bool {
		if second.ID == self || !d.Reachable(second.ID) {
			return false
		}
		// What id said of its links counts only while it is still heard.
		return d.suspects(second.ID, id) || !d.suspects(self, id) && d.suspects(id, second.ID)
	})
}

// HeartbeatsOverdue is quicker than suspicion, since it has no patience, and allows a far
// node no more lateness than a near one. A short lease can't wait for either.
func (d *Detector) HeartbeatsOverdue(id shardmap.NodeID) bool {
	allowed := d.suspicion
	if !d.settled(d.state(id)) {
		allowed += (farSlowdown - 1) * d.period()
	}
	return d.Silence(id) > allowed
}

// Fit reports whether a node could be given work now.
func (d *Detector) Fit(id shardmap.NodeID) bool {
	return d.Reachable(id) && !d.Health(id).Leaving && !d.Shunned(id)
}

// Shunned reports whether a node's disk is stuck and two others could do without
// it. When they can't, a slow disk is better than none.
func (d *Detector) Shunned(id shardmap.NodeID) bool {
	if !d.Health(id).Stuck {
		return false
	}
	well := 0
	for _, member := range d.host.Map.Members {
		if health := d.Health(member.ID); d.Reachable(member.ID) && !health.Stuck && !health.Leaving {
			well++
		}
	}
	return well >= 2
}

// Steady reports whether a node has been fit for a while, and longer if it has flapped.
func (d *Detector) Steady(id shardmap.NodeID) bool {
	s := d.state(id)
	return d.Fit(id) && d.clock-s.unfitAt >= steadyAfter+4*s.patience
}
