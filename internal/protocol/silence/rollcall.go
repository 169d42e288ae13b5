package silence

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Before a lease runs out, its writer must know which members it can reach. Heartbeats can't
// tell it in time: those of far members are seconds apart, and all slow down with --suspicion.
// So while some lease has missed a renewal, the writer asks them. What a member sent before a cut may
// go on arriving long after it, so each answer is dated by the writer's own stamp.

// A Roll is what a node knows of each member's presence.
type Roll struct {
	host     *host.Host
	detector *detector.Detector

	members  map[shardmap.NodeID]*attendance
	minority minorityTest
}

// NewRoll returns the roll of a node that has just started.
func NewRoll(h *host.Host, d *detector.Detector) *Roll {
	return &Roll{host: h, detector: d, members: map[shardmap.NodeID]*attendance{}}
}

func (r *Roll) attendanceOf(id shardmap.NodeID) *attendance {
	a := r.members[id]
	if a == nil {
		a = new(attendance)
		r.members[id] = a
	}
	return a
}

// Receive takes any envelope from a member.
func (r *Roll) Receive(e *peer.Envelope) {
	a := r.attendanceOf(e.From.Node)
	a.heardAt, a.askedAt = r.host.Now(), 0
	a.noteFarewell(e)
	if e.Thawing {
		a.thawedAt = a.heardAt + timing.LongestGap
	}
	if e.RenewalsStuck {
		if !a.isStuck(a.heardAt) {
			a.stuckFrom = a.heardAt - timing.ChannelDoubt
		}
		a.stuckAt = a.heardAt
	}
	for _, target := range e.StuckFor {
		if target != r.host.ID() && r.detector.View().Reachable(target) {
			r.host.ToNode(target, peer.Control).RenewalsStuck = true
		}
	}
	if e.RollCall {
		answer := r.host.To(e.From.Addr, peer.Control)
		answer.Present, answer.Answering = true, e.Called
	}
	if e.Answering != nil && e.Answering.Boot == r.host.From.Boot {
		a.answeredTo = max(a.answeredTo, e.Answering.Stamp)
	}
}

// Refused says that the machine at an address has closed or refused a connection.
func (r *Roll) Refused(addr string) {
	if m, isMember := r.host.Map.MemberAt(addr); isMember {
		r.attendanceOf(m.ID).noteRefusal(r.host.Now())
	}
}

// Report tells the other members what they need for their own rolls. stuck has the addresses
// to which this node can't forward renewals, and thawing says that it turns some away after a pause.
func (r *Roll) Report(stuck []string, thawing bool) {
	r.reportStuckRenewals(stuck)
	if thawing {
		r.reportThaw()
	}
}

// reportStuckRenewals uses the control lane, which may work where that of renewals doesn't.
// The others pass it on to those that are out of reach, since they may still hear this node.
func (r *Roll) reportStuckRenewals(targets []string) {
	var beyond []shardmap.NodeID
	for _, m := range r.host.Map.Members {
		if slices.Contains(targets, m.Addr) {
			r.host.To(m.Addr, peer.Control).RenewalsStuck = true
			if !r.detector.View().Reachable(m.ID) {
				beyond = append(beyond, m.ID)
			}
		}
	}
	for _, m := range r.host.Map.Members {
		if m.ID != r.host.ID() && len(beyond) > 0 {
			r.host.To(m.Addr, peer.Control).StuckFor = beyond
		}
	}
}

// reportThaw has the others go on holding the leases that fell silent with this node, while it turns their renewals away.
func (r *Roll) reportThaw() {
	for _, m := range r.host.Map.Members {
		if m.ID != r.host.ID() {
			r.host.To(m.Addr, peer.Control).Thawing = true
		}
	}
}

// Call asks the other members to answer.
func (r *Roll) Call(now time.Duration) {
	stamp, view := &peer.Ping{Boot: r.host.From.Boot, Stamp: now}, r.detector.View()
	for i := range view.Members {
		m := &view.Members[i]
		if m.ID == r.host.ID() {
			continue
		}
		a, e := r.attendanceOf(m.ID), r.host.To(m.Addr, peer.Control)
		if a.askedAt == 0 && now-a.heardAt >= timing.Sweep/2 {
			a.askedAt = now
		}
		e.RollCall = true
		e.Called = stamp
		a.owesAnswer = true
	}
}

// A Count is the result of taking attendance.
type Count struct {
	// InMinority says that the node is cut off with half of the cluster or less.
	InMinority bool
	// MostHeardSince is the latest time since which it has heard most members.
	MostHeardSince time.Duration
	// Absence is the oldest among the members that are out of reach, or can't forward their clients' renewals.
	Absence Absence
}

// Take moves every member to its present state. Call it at each sweep.
func (r *Roll) Take(now time.Duration) Count {
	r.attendanceOf(r.host.ID()).heardAt = now
	view := r.detector.View()
	var members []member
	var oldest Absence
	for i := range view.Members {
		m := &view.Members[i]
		a := r.attendanceOf(m.ID)
		a.update(m, now)
		oldest = oldest.or(a.absence(now))
		members = append(members, member{InReach: a.inReach, Near: m.Near, Drained: drained(r.host.Map, m.Member), HeardAt: a.provenAt()})
	}
	return Count{InMinority: r.minority.inMinority(members, now), MostHeardSince: mostHeardSince(members, now), Absence: oldest}
}

// drained reports whether a member is draining, and has no vote and no shard left.
func drained(m *shardmap.Map, member shardmap.Member) bool {
	return member.State == shardmap.Draining && !member.Voter && !slices.ContainsFunc(m.Shards, func(s *shardmap.Shard) bool {
		_, isReplica := s.Open().On(member.ID)
		return isReplica || slices.Contains(s.Homes, member.ID)
	})
}
