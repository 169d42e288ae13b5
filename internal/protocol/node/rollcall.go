package node

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/registry"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Before a lease runs out, its writer must know which members it can reach. Heartbeats can't
// tell it in time: those of far members are seconds apart, and all slow down with --suspicion.
// So while some lease has missed a renewal, the writer asks the members that it hasn't just heard.

// An attendance is what the node knows of one member's presence.
type attendance struct {
	// heardAt is when anything last came from it, and askedAt when it was first asked since, or 0.
	heardAt, askedAt time.Duration
	// absence is the one under way, or zero.
	absence registry.Absence
	// thawedAt is the earliest that it may end, since the member still turns some renewals away.
	thawedAt   time.Duration
	wasInReach bool
	// relayed is whether, in that absence, one of its partners still hears it. Its clients' renewals may then
	// come by a detour, and fall silent only when that ends too, which is a second absence: stranded.
	relayed  bool
	stranded registry.Absence
	// witnessedAt is when another member last said that it has really heard it.
	witnessedAt time.Duration
	// witnessedFrom is when that run of such words began, and ranAt the end of the latest that was a long one.
	witnessedFrom, ranAt time.Duration
	// stopOver is set if only others' words show that it ran after its stop. They know better when it went.
	stopOver bool
	// lostBy is the latest that another member has lost it, if one has told this node so.
	lostBy time.Duration
	told   bool
	// unsureUntil is how late the absence may have begun unseen, while this node was down or outnumbered, or 0.
	// It moves on while cutOff is set, and counts until a member that knows has told this node.
	unsureUntil time.Duration
	cutOff      bool
	// steadySince is when it was last out of reach, or was first heard in this boot.
	steadySince time.Duration
	boot        shardmap.Boot
	// stuck spans its latest reports that it can't forward renewals. Its clients are as good as cut off then.
	stuck registry.Absence
	// backAt is when it last came back from an absence that its channels could not outlast.
	backAt time.Duration
}

func (n *Node) attendanceOf(id shardmap.NodeID) *attendance {
	a := n.doubts.roll[id]
	if a == nil {
		a = new(attendance)
		n.doubts.roll[id] = a
	}
	return a
}

// notePresent takes any envelope from a member.
func (n *Node) notePresent(e *peer.Envelope) {
	a := n.attendanceOf(e.From.Node)
	a.heardAt, a.askedAt, a.stopOver = n.host.Now(), 0, false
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
		if target != n.host.ID() && n.detector.View().Reachable(target) {
			n.host.ToNode(target, peer.Control).RenewalsStuck = true
		}
	}
	for _, id := range e.Hears {
		if heard := n.doubts.roll[id]; heard != nil {
			heard.noteWitness(a.heardAt)
		}
	}
	for _, lost := range e.Lost {
		if gone := n.doubts.roll[lost.Node]; gone != nil {
			gone.noteLost(a.heardAt - lost.For)
			gone.unsureUntil, gone.cutOff = 0, false
		}
	}
	for _, lost := range e.LostOrLater {
		if gone := n.doubts.roll[lost.Node]; gone != nil {
			gone.noteLost(a.heardAt - lost.For)
		}
	}
	if e.RollCall {
		n.host.To(e.From.Addr, peer.Control).Present = true
	}
}

// noteWitness doesn't take a short run of words for a sign of life: a witness that was paused reads old envelopes.
func (a *attendance) noteWitness(now time.Duration) {
	if a.witnessedAt == 0 || now-a.witnessedAt > timing.ChannelSilence {
		a.witnessedFrom = now
	}
	a.witnessedAt = now
	if now-a.witnessedFrom > timing.ChannelSilence {
		a.ranAt = now
	}
}

func (a *attendance) noteLost(by time.Duration) {
	if !a.told || by > a.lostBy {
		a.lostBy, a.told = by, true
	}
}

// isStuck allows for the pauses in the reports, while a broken channel is replaced.
func (a *attendance) isStuck(now time.Duration) bool {
	return a.stuck.By != 0 && now-a.stuck.By < timing.ChannelSilence+timing.ChannelDoubt
}

// reportStuckRenewals uses the control lane, which may work where that of renewals doesn't.
// The others pass it on to those that are out of reach, since they may still hear this node.
func (n *Node) reportStuckRenewals() {
	targets := n.channels.StuckRenewals()
	var beyond []shardmap.NodeID
	for _, m := range n.host.Map.Members {
		if slices.Contains(targets, m.Addr) {
			n.host.To(m.Addr, peer.Control).RenewalsStuck = true
			if !n.detector.View().Reachable(m.ID) {
				beyond = append(beyond, m.ID)
			}
		}
	}
	for _, m := range n.host.Map.Members {
		if m.ID != n.host.ID() && len(beyond) > 0 {
			n.host.To(m.Addr, peer.Control).StuckFor = beyond
		}
	}
}

// reportThaw has the others go on holding the leases that fell silent with this node, while it turns their renewals away.
func (n *Node) reportThaw(now time.Duration) {
	for _, m := range n.host.Map.Members {
		// It says so from the start, since an absence that has ended can't be prolonged.
		if m.ID != n.host.ID() && (n.thawLeft > 0 || n.isThawing(now)) {
			n.host.To(m.Addr, peer.Control).Thawing = true
		}
	}
}

// reportHeard tells each end of a failed link that the other still runs. See hasDetour.
func (n *Node) reportHeard(now time.Duration) {
	heard := func(id shardmap.NodeID) bool {
		a := n.doubts.roll[id]
		return id != n.host.ID() && a != nil && a.heardAt != 0 && now-a.heardAt < timing.LongestGap
	}
	tell := func(to, of shardmap.NodeID) {
		e := n.host.ToNode(to, peer.Control)
		e.Hears = append(e.Hears, of)
	}
	view := n.detector.View()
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
func (n *Node) reportLost(now time.Duration) {
	var lost, lostOrLater []peer.Lost
	view := n.detector.View()
	for i := range view.Members {
		m := &view.Members[i]
		a := n.attendanceOf(m.ID)
		if a.absence.By == 0 || m.Stopped || a.stopOver || a.wentLongAgo(m) || a.isGuessed() && now-a.absence.By < timing.PartitionSpread {
			continue
		}
		list, by := &lost, a.dated(drained(n.host.Map, m.Member)).By
		if a.unsureUntil != 0 && now-a.unsureUntil < timing.PartitionSpread {
			list, by = &lostOrLater, a.known(drained(n.host.Map, m.Member)).By
		}
		if a.relayed {
			by = now
		} else if a.stranded.By != 0 {
			by = max(by, a.stranded.By)
		}
		*list = append(*list, peer.Lost{Node: m.ID, For: now - by})
	}
	for _, m := range n.host.Map.Members {
		if a := n.attendanceOf(m.ID); len(lost)+len(lostOrLater) > 0 && m.ID != n.host.ID() && a.wasInReach && now-a.steadySince < timing.PartitionSpread {
			e := n.host.To(m.Addr, peer.Control)
			e.Lost, e.LostOrLater = lost, lostOrLater
		}
	}
}

// isGuessed reports whether the member went before this node started, and nobody has said when.
func (a *attendance) isGuessed() bool { return a.heardAt == 0 && !a.told }

// ranAgain reports whether others have heard the member well after any stop that this node knows of.
// It may take LeaveLimit to stop, and they go on saying so for LongestGap after its last word.
func (a *attendance) ranAgain() bool {
	return a.ranAt > a.heardAt+timing.LeaveLimit+2*timing.LongestGap
}

// wentLongAgo reports whether the member is away, and nothing shows that it has had holders since.
// One that is away may have reached the others by a detour until a moment ago.
func (a *attendance) wentLongAgo(m *health.Member) bool {
	return m.State == shardmap.Away && a.heardAt == 0 && a.unsureUntil != 0
}

// dated returns the absence under way, with the latest beginning that it may have had.
func (a *attendance) dated(isDrained bool) registry.Absence {
	absence := a.known(isDrained)
	if absence.By != 0 && a.unsureUntil != 0 {
		absence.By = max(absence.By, a.unsureUntil)
	}
	return absence
}

// known returns the absence under way. If it began before this node started, the others know better when.
// If none does, a drained member is taken to have gone long before: it may stay switched off for good.
func (a *attendance) known(isDrained bool) registry.Absence {
	absence := a.absence
	switch {
	case absence.By == 0:
	case a.heardAt != 0:
		if a.told { // This node may have been the one that was cut off, while the others still heard it.
			absence.By = max(absence.By, a.lostBy)
		}
	case a.told:
		absence.By = a.lostBy
	case isDrained:
		absence.By -= timing.PartitionSpread
	}
	return absence
}

func (n *Node) callRoll(now time.Duration) {
	for _, m := range n.host.Map.Members {
		a := n.attendanceOf(m.ID)
		if m.ID == n.host.ID() || now-a.heardAt < timing.Sweep/2 {
			continue
		}
		if a.askedAt == 0 {
			a.askedAt = now
		}
		n.host.To(m.Addr, peer.Control).RollCall = true
	}
}

// takeAttendance describes every member.
func (n *Node) takeAttendance(now time.Duration) (members []registry.Member) {
	n.attendanceOf(n.host.ID()).heardAt = now
	view := n.detector.View()
	for i := range view.Members {
		m := &view.Members[i]
		a, isDrained := n.attendanceOf(m.ID), drained(n.host.Map, m.Member)
		inReach := a.update(m, now)
		members = append(members, registry.Member{InReach: inReach, Near: m.Near, Drained: isDrained, HeardAt: a.heardAt})
		a.followDetour(a.absence.By == 0, !inReach && n.hasDetour(view, m.ID, now), now)
	}
	return members
}

// absences returns those that holders may share. Call it after takeAttendance.
func (n *Node) absences(inMinority bool, now time.Duration) (absences []registry.Absence) {
	view := n.detector.View()
	outnumbered := inMinority && 2*view.Count(func(m *health.Member) bool { return n.attendanceOf(m.ID).wasInReach }) < len(view.Members)
	for i := range view.Members {
		m := &view.Members[i]
		a, isDrained := n.attendanceOf(m.ID), drained(n.host.Map, m.Member)
		a.doubtDate(outnumbered, isDrained, now)
		// A node that was stopped has gone by plan, and has taken no holder with it. A drained one still has clients.
		// But if the others have lost it since, it started again while this node was cut off.
		// So it has if they have heard it since.
		unplanned := !m.Stopped || a.ranAgain() || a.heardAt != 0 && a.told && a.lostBy > a.absence.By
		if m.Stopped && a.absence.By != 0 && unplanned {
			n.detector.ForgetStop(m.ID)
			a.stopOver = true
		}
		limit := n.config.Tuning.AwayAfter
		if m.State == shardmap.Away {
			limit -= timing.Grace // A far node misses it a little later than the leader, whose mark then decides.
		}
		for _, absence := range []registry.Absence{a.dated(isDrained), a.stranded} {
			if absence.By != 0 && unplanned && !a.wentLongAgo(m) && now-absence.By < limit {
				absences = append(absences, absence)
			}
		}
		if a.isStuck(now) {
			absences = append(absences, a.stuck)
		}
	}
	return absences
}

// doubtDate keeps this node from taking its own absence for the member's. One that it lost
// along with most members, or has never heard, may have served the others long after that.
func (a *attendance) doubtDate(outnumbered, isDrained bool, now time.Duration) {
	if a.absence.By == 0 {
		a.unsureUntil, a.cutOff = 0, false
		return
	}
	recent := now-max(a.known(isDrained).By, a.stranded.By) < timing.PartitionSpread
	if a.cutOff || outnumbered && recent || a.isGuessed() && !isDrained && a.unsureUntil == 0 {
		a.unsureUntil, a.cutOff = now, outnumbered
	}
}

// update begins or ends the member's absence, and reports whether it is in reach.
func (a *attendance) update(m *health.Member, now time.Duration) (inReach bool) {
	inReach = m.Punctual() && (a.askedAt == 0 || now-a.askedAt <= timing.RollCallWait)
	if !inReach || m.Boot != a.boot {
		a.steadySince, a.boot = now, m.Boot
	}
	switch {
	case inReach && now >= a.thawedAt:
		a.endAbsence(now)
	case !inReach && a.absence.By == 0:
		a.absence = registry.Absence{From: a.heardAt, By: now}
	case !inReach && a.wasInReach:
		a.absence.By = now // It has gone again before the last absence ended, and may have forwarded renewals meanwhile.
	}
	a.wasInReach = inReach
	return inReach
}

// endAbsence takes a member that is heard only for moments, between long absences, to be stuck.
// It has no time to forward renewals, and each of those moments would use up some of a lease.
func (a *attendance) endAbsence(now time.Duration) {
	if a.absence.By != 0 && now-a.absence.From > timing.ChannelSilence {
		if a.backAt != 0 && a.absence.From-a.backAt < timing.ChannelSilence {
			a.stuck = registry.Absence{From: a.absence.From, By: now}
		}
		a.backAt = now
	}
	a.absence = registry.Absence{}
}

// steadyAfterSuspicions is how long a member that has come back may take to miss those that are gone.
const steadyAfterSuspicions = 40

// hasDetour goes by the members that have long watched the target closely. In a large
// cluster the others take seconds to miss it, also if they have just become its partners.
// One that has just come back seems to hear even the dead, so it counts only if the target is known to run.
func (n *Node) hasDetour(view *health.View, target shardmap.NodeID, now time.Duration) bool {
	witnessedAt := n.attendanceOf(target).witnessedAt
	runs := witnessedAt != 0 && now-witnessedAt < timing.LongestGap
	small, fellowHomes := len(view.Members) <= shardmap.SmallCluster, map[shardmap.NodeID]bool{}
	for _, s := range n.host.Map.Shards {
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
		steady := now-n.attendanceOf(hop.ID).steadySince > steadyAfterSuspicions*n.config.Tuning.Suspicion
		return (steady || runs) && (small || fellowHomes[hop.ID]) && hop.ID != view.Self && hop.ID != target && relaysTo(hop, target)
	})
}

// followDetour begins or ends the second absence. The others took a while to miss the member too.
func (a *attendance) followDetour(back, relayed bool, now time.Duration) {
	switch {
	case back || relayed:
		a.stranded = registry.Absence{}
	case a.relayed:
		a.stranded = registry.Absence{From: max(a.absence.From, now-timing.RollCallWait), By: now}
	}
	a.relayed = relayed
}
