package silence

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/health"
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
	// awayAfter is how long an absence counts, and suspicion is the detector's shortest timeout.
	awayAfter, suspicion time.Duration

	members  map[shardmap.NodeID]*attendance
	minority minorityTest
}

// NewRoll returns the roll of a node that has just started.
func NewRoll(h *host.Host, d *detector.Detector, awayAfter, suspicion time.Duration) *Roll {
	return &Roll{host: h, detector: d, awayAfter: awayAfter, suspicion: suspicion, members: map[shardmap.NodeID]*attendance{}}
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
	a.heardAt, a.askedAt, a.hearsay.stopOver = r.host.Now(), 0, false
	if e.Thawing {
		a.thawedAt = a.heardAt + timing.LongestGap
	}
	if e.RenewalsStuck {
		if !a.isStuck(a.heardAt) {
			a.stuck.From = a.heardAt - timing.ChannelDoubt
		}
		a.stuck.By = a.heardAt
	}
	for _, target := range e.StuckFor {
		if target != r.host.ID() && r.detector.View().Reachable(target) {
			r.host.ToNode(target, peer.Control).RenewalsStuck = true
		}
	}
	for _, id := range e.Hears {
		if heard := r.members[id]; heard != nil {
			heard.hearsay.noteWitness(a.heardAt)
		}
	}
	for _, lost := range e.Lost {
		if gone := r.members[lost.Node]; gone != nil {
			gone.hearsay.noteLost(a.heardAt - lost.For)
			gone.dating = dated
		}
	}
	for _, lost := range e.LostOrLater {
		if gone := r.members[lost.Node]; gone != nil {
			gone.hearsay.noteLost(a.heardAt - lost.For)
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

// Report tells the other members what they need for their own rolls. stuck has the addresses
// to which this node can't forward renewals, and thawing says that it turns some away after a pause.
func (r *Roll) Report(stuck []string, thawing bool, now time.Duration) {
	r.reportStuckRenewals(stuck)
	if thawing {
		r.reportThaw()
	}
	r.reportHeard(now)
	r.reportLost(now)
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

// reportHeard tells each end of a failed link that the other still runs. See hasDetour.
func (r *Roll) reportHeard(now time.Duration) {
	heard := func(id shardmap.NodeID) bool {
		a := r.members[id]
		return id != r.host.ID() && a != nil && a.heardAt != 0 && now-a.heardAt < timing.LongestGap
	}
	tell := func(to, of shardmap.NodeID) {
		e := r.host.ToNode(to, peer.Control)
		e.Hears = append(e.Hears, of)
	}
	view := r.detector.View()
	for i := range view.Members {
		m := &view.Members[i]
		for _, id := range m.Unheard {
			if heard(m.ID) && heard(id) && !view.Member(id).IsFormer() {
				tell(m.ID, id)
				tell(id, m.ID)
			}
		}
	}
}

// reportLost dates the absences for members that have just started or come back, which would take them all to be new.
// If this node can only guess too, it first leaves the others time to say.
func (r *Roll) reportLost(now time.Duration) {
	var lost, lostOrLater []peer.Lost
	view := r.detector.View()
	for i := range view.Members {
		m := &view.Members[i]
		a := r.attendanceOf(m.ID)
		if a.absence.By == 0 || m.Stopped || a.hearsay.stopOver || a.wentLongAgo(m) || a.isGuessed() && now-a.absence.By < timing.PartitionSpread {
			continue
		}
		list, by := &lost, a.latest(drained(r.host.Map, m.Member)).By
		if a.dating != dated && now-a.unsureUntil < timing.PartitionSpread {
			list, by = &lostOrLater, a.known(drained(r.host.Map, m.Member)).By
		}
		if a.state == relayed {
			by = now
		} else if a.stranded.By != 0 {
			by = max(by, a.stranded.By)
		}
		*list = append(*list, peer.Lost{Node: m.ID, For: now - by})
	}
	for _, m := range r.host.Map.Members {
		if a := r.attendanceOf(m.ID); len(lost)+len(lostOrLater) > 0 && m.ID != r.host.ID() && a.state.inReach() && now-a.steadySince < timing.PartitionSpread {
			e := r.host.To(m.Addr, peer.Control)
			e.Lost, e.LostOrLater = lost, lostOrLater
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
		if m.Said.NewestVersion >= api.ClusterVersionCertain {
			e.Called, a.owesAnswer = stamp, true
		}
	}
}

// A Count is the result of taking attendance.
type Count struct {
	// InMinority says that the node is cut off with half of the cluster or less.
	InMinority bool
	// MostHeardSince is the latest time since which it has heard most members.
	MostHeardSince time.Duration
	// Absences has one for each member that is out of reach, or can't forward its clients' renewals.
	Absences []Absence
}

// Take moves every member to its present state. Call it at each sweep.
func (r *Roll) Take(now time.Duration) Count {
	r.attendanceOf(r.host.ID()).heardAt = now
	view := r.detector.View()
	var members []member
	for i := range view.Members {
		m := &view.Members[i]
		a := r.attendanceOf(m.ID)
		a.update(m, now, func() bool { return r.hasDetour(view, m.ID, now) })
		members = append(members, member{InReach: a.state.inReach(), Near: m.Near, Drained: drained(r.host.Map, m.Member), HeardAt: a.provenAt()})
	}
	inMinority := r.minority.inMinority(members, now)
	return Count{InMinority: inMinority, MostHeardSince: mostHeardSince(members, now), Absences: r.absences(inMinority, now)}
}

// absences returns those that holders may share.
func (r *Roll) absences(inMinority bool, now time.Duration) (absences []Absence) {
	view := r.detector.View()
	isOutnumbered := inMinority && 2*view.Count(func(m *health.Member) bool { return r.attendanceOf(m.ID).state.inReach() }) < len(view.Members)
	for i := range view.Members {
		m := &view.Members[i]
		a, isDrained := r.attendanceOf(m.ID), drained(r.host.Map, m.Member)
		a.updateDating(isOutnumbered, isDrained, now)
		if inMinority && !isOutnumbered {
			a.noteSplit(isDrained, now)
		}
		// A node that was stopped has gone by plan, and has taken no holder with it. A drained one still has clients.
		// But if the others have lost it since, it started again while this node was cut off.
		// So it has if they have heard it since.
		unplanned := !m.Stopped || a.ranAgain() || a.heardAt != 0 && a.hearsay.told && a.hearsay.lostBy > a.absence.By
		if m.Stopped && a.absence.By != 0 && unplanned {
			r.detector.ForgetStop(m.ID)
			a.hearsay.stopOver = true
		}
		limit := r.awayAfter
		if m.State == shardmap.Away {
			limit -= timing.Grace // A far node misses it a little later than the leader, whose mark then decides.
		}
		for _, absence := range []Absence{a.latest(isDrained), a.stranded} {
			if absence.By != 0 && unplanned && !a.wentLongAgo(m) && now-absence.By < limit {
				absence.By = max(absence.By, a.splitUntil) // That covers more leases, but for no longer.
				absences = append(absences, absence)
			}
		}
		if a.isStuck(now) {
			absences = append(absences, a.stuck)
		}
		overdue := now-a.answeredTo > timing.RollCallWait && now-a.returnedAt > timing.RollCallWait
		if a.state == present && unplanned && overdue { // It only seems to be in reach.
			absences = append(absences, Absence{From: a.answeredTo, By: now})
		}
	}
	return absences
}

// steadyAfterSuspicions is how long a member that has come back may take to miss those that are gone.
const steadyAfterSuspicions = 40

// hasDetour goes by the members that have long watched the target closely. In a large
// cluster the others take seconds to miss it, also if they have just become its partners.
// One that has just come back seems to hear even the dead, so it counts only if the target is known to run.
func (r *Roll) hasDetour(view *health.View, target shardmap.NodeID, now time.Duration) bool {
	witnessedAt := r.attendanceOf(target).hearsay.witnessedAt
	runs := witnessedAt != 0 && now-witnessedAt < timing.LongestGap
	small, fellowHomes := len(view.Members) <= shardmap.SmallCluster, map[shardmap.NodeID]bool{}
	for _, s := range r.host.Map.Shards {
		if !small && slices.Contains(s.Homes, target) {
			for _, home := range s.Homes {
				fellowHomes[home] = true
			}
		}
	}
	if !small && len(fellowHomes) == 0 {
		return runs // It is home to no shard, so it has no partners.
	}
	return view.Any(func(hop *health.Member) bool {
		steady := now-r.attendanceOf(hop.ID).steadySince > steadyAfterSuspicions*r.suspicion
		return (steady || runs) && (small || fellowHomes[hop.ID]) && hop.ID != view.Self && hop.ID != target && hop.RelaysTo(target)
	})
}

// drained reports whether a member is draining, and has no vote and no shard left.
func drained(m *shardmap.Map, member shardmap.Member) bool {
	return member.State == shardmap.Draining && !member.Voter && !slices.ContainsFunc(m.Shards, func(s *shardmap.Shard) bool {
		_, isReplica := s.Open().On(member.ID)
		return isReplica || slices.Contains(s.Homes, member.ID)
	})
}
