package detector

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// This file turns observations into verdicts. One node's word makes another only
// unreachable from there. It takes a second node's to make it down.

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

// HeartbeatsOverdue is quicker than suspicion when the timeout has grown, and allows a far
// node no more lateness than a near one. A short lease can't wait for either.
func (d *Detector) HeartbeatsOverdue(id shardmap.NodeID) bool {
	allowed := health.OneLate * d.Suspicion
	if !d.beatsFast(d.state(id)) {
		allowed += (farSlowdown - 1) * d.period()
	}
	return d.Silence(id) > allowed
}

// accusers counts the nodes in reach, this one included, that have id on one of their heartbeat's lists.
func (d *Detector) accusers(id shardmap.NodeID, list func(*peer.Heartbeat) []shardmap.NodeID) (count int) {
	for _, member := range d.host.Map.Members {
		if slices.Contains(list(d.lastWord(member.ID)), id) && d.Reachable(member.ID) {
			count++
		}
	}
	return count
}

func unheard(beat *peer.Heartbeat) []shardmap.NodeID { return beat.Unheard }
func slow(beat *peer.Heartbeat) []shardmap.NodeID    { return beat.Slow }

// slow reports whether most of a node's partners, and at least two, find it slow.
func (d *Detector) slow(id shardmap.NodeID) bool {
	accusers := d.accusers(id, slow)
	if accusers < 2 {
		return false
	}
	var witnesses int
	for partner := range d.partnersOf(id) {
		if partner != id && d.Reachable(partner) {
			witnesses++
		}
	}
	return 2*accusers > witnesses
}

// lastWord returns a node's latest heartbeat.
func (d *Detector) lastWord(id shardmap.NodeID) *peer.Heartbeat {
	if id == d.host.ID() {
		return &d.own
	}
	return &d.state(id).beat
}

// fault returns the worst that is wrong with a node, and says it for people.
func (d *Detector) fault(id shardmap.NodeID) (health.Fault, string) {
	s, said, heard := d.state(id), d.Health(id), d.Reachable(id)
	switch {
	case d.Down(id):
		return health.Silent, "silent"
	case heard && said.Stuck:
		return health.Stuck, "stuck disk"
	case heard && said.Full:
		return health.Full, "full disk"
	case !d.slow(id):
		return health.None, ""
	case s.Fault == health.Slow && s.work.lag.Delay() < s.work.lag.Mean()/2:
		return health.Slow, s.cause // It is recovering, so its latest work shows no cause.
	case s.work.lag.Slow():
		return health.Slow, s.slowness()
	}
	return health.Slow, "slow"
}

// judge brings every member's verdict up to date, after a step of time.
func (d *Detector) judge(now, step time.Duration) {
	members := d.host.Map.Members
	nodes, before := make([]*health.Node, len(members)), make([]health.Node, len(members))
	for i, member := range members {
		s, stopping := d.state(member.ID), d.Health(member.ID).Leaving
		nodes[i], before[i] = &s.Node, s.Node
		s.Fault, s.cause = d.fault(member.ID)
		s.Present, s.Away = d.Reachable(member.ID) && !stopping, member.State == shardmap.Away
		switch {
		case stopping:
			s.Record.Stopping()
		case s.Fault != health.None:
			s.Record.Failed()
		case s.Present:
			s.Record.Well(step)
		default:
			s.Record.Absent()
		}
	}
	health.Judge(nodes)
	for i, member := range members {
		s, was := d.state(member.ID), before[i]
		if s.Fault != was.Fault || s.Verdict.Excluded != was.Verdict.Excluded || s.Verdict.Relieved != was.Verdict.Relieved {
			d.changed = true
		}
		d.report(member, was, now)
	}
}

// report logs what has changed for a member.
func (d *Detector) report(member shardmap.Member, was health.Node, now time.Duration) {
	s, log := d.state(member.ID), d.host.Log
	if was.Fault == health.None {
		s.faultAt = now
	}
	if d.Boot(member.ID) == 0 {
		return // It has yet to start.
	}
	switch {
	case s.Fault != health.None && s.Fault != was.Fault:
		if s.Fault == health.Slow {
			d.host.Count(tally.FoundSlow)
		}
		log.Warn("a node has a fault", "peer", member.Addr, "fault", s.cause, "relieved", s.Verdict.Relieved, "delay", s.work.lag.Delay())
	case s.Fault == health.None && was.Fault != health.None:
		log.Info("a node is well again", "peer", member.Addr, "after", now-s.faultAt, "probation", s.Record.Left())
	case was.Record.OnProbation() && !s.Record.OnProbation():
		log.Info("a node has served its probation, and gets its work back", "peer", member.Addr)
	}
}

// Verdict returns what work a member may have, and what is wrong with it.
func (d *Detector) Verdict(id shardmap.NodeID) (health.Verdict, health.Fault) {
	return d.state(id).Verdict, d.state(id).Fault
}

// Fit reports whether a node could be given work now, if it were needed.
func (d *Detector) Fit(id shardmap.NodeID) bool {
	return d.Reachable(id) && !d.Health(id).Leaving && !d.state(id).Verdict.Excluded
}

// Limping reports whether a node is heard, but is relieved of its work for a fault.
func (d *Detector) Limping(id shardmap.NodeID) bool {
	s := d.state(id)
	return s.Verdict.Relieved && s.Fault != health.None && s.Fault != health.Silent
}

// Replaceable reports whether two other nodes have disks that could take a node's work.
func (d *Detector) Replaceable(id shardmap.NodeID) bool {
	var able int
	for _, member := range d.host.Map.Members {
		said := d.Health(member.ID)
		if member.ID != id && d.Reachable(member.ID) && !said.Leaving && !said.Stuck && !said.Full {
			able++
		}
	}
	return able >= 2
}

// Steady reports whether a node is fit, and has served any probation.
func (d *Detector) Steady(id shardmap.NodeID) bool { return d.Fit(id) && d.state(id).Verdict.Share > 0 }

// Overloaded reports whether most of this node's partners have lately taken long over its work.
func (d *Detector) Overloaded() bool {
	var partners, late int
	for id := range d.partnersOf(d.host.ID()) {
		if id == d.host.ID() || !d.Reachable(id) {
			continue
		}
		partners++
		if d.state(id).work.lag.Mean() > d.Suspicion/2 {
			late++
		}
	}
	return 2*late > partners
}

// A Condition describes a member for an operator.
type Condition struct {
	// Fault is what is wrong with it, or "", and For is how long something has been.
	Fault string
	For   time.Duration
	// Relieved is set if others have taken its work for that fault.
	Relieved bool
	// Probation is how much longer it must be well to get its work back, after a fault.
	Probation time.Duration
}

// Condition describes a member.
func (d *Detector) Condition(id shardmap.NodeID) Condition {
	var c Condition
	s := d.state(id)
	if s.Fault != health.None {
		c.Fault, c.For, c.Relieved = s.cause, d.host.Now()-s.faultAt, s.Verdict.Relieved
	}
	if s.Record.OnProbation() && s.Verdict.Share == 0 {
		c.Probation = s.Record.Left()
	}
	return c
}
