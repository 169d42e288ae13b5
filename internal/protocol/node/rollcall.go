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
	// lostBy is the latest that another member has lost it, if one has told this node so.
	lostBy time.Duration
	told   bool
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
	a.heardAt, a.askedAt = n.host.Now(), 0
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
			heard.witnessedAt = a.heardAt
		}
	}
	for _, lost := range e.Lost {
		if gone, by := n.doubts.roll[lost.Node], a.heardAt-lost.For; gone != nil && (!gone.told || by > gone.lostBy) {
			gone.lostBy, gone.told = by, true
		}
	}
	if e.RollCall {
		n.host.To(e.From.Addr, peer.Control).Present = true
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

// reportLost dates the absences for members that have just started, which would take them all to be new.
// If this node can only guess too, it first leaves the others time to say.
func (n *Node) reportLost(now time.Duration) {
	var lost []peer.Lost
	view := n.detector.View()
	for i := range view.Members {
		m := &view.Members[i]
		a := n.attendanceOf(m.ID)
		if a.absence.By == 0 || m.Stopped || m.State == shardmap.Away || a.isGuessed() && now-a.absence.By < timing.PartitionSpread {
			continue
		}
		by := a.dated(drained(n.host.Map, m.Member)).By
		if a.relayed {
			by = now
		} else if a.stranded.By != 0 {
			by = max(by, a.stranded.By)
		}
		lost = append(lost, peer.Lost{Node: m.ID, For: now - by})
	}
	for _, m := range n.host.Map.Members {
		if a := n.attendanceOf(m.ID); len(lost) > 0 && m.ID != n.host.ID() && a.wasInReach && now-a.steadySince < timing.PartitionSpread {
			n.host.To(m.Addr, peer.Control).Lost = lost
		}
	}
}

// isGuessed reports whether the member went before this node started, and nobody has said when.
func (a *attendance) isGuessed() bool { return a.heardAt == 0 && !a.told }

// dated returns the absence under way. If it began before this node started, the others know better when.
// If none does, a drained member is taken to have gone long before: it may stay switched off for good.
func (a *attendance) dated(isDrained bool) registry.Absence {
	absence := a.absence
	switch {
	case absence.By == 0:
	case a.heardAt != 0:
		if a.told { // This node may have been the one that was cut off, while the others still heard it.
			absence.By = max(absence.By, a.lostBy)
		}
	case a.told:
		absence.By = min(absence.By, a.lostBy)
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

// takeAttendance describes every member, and returns the absences that holders may share.
func (n *Node) takeAttendance(now time.Duration) (members []registry.Member, absences []registry.Absence) {
	n.attendanceOf(n.host.ID()).heardAt = now
	view := n.detector.View()
	for i := range view.Members {
		m := &view.Members[i]
		a, isDrained := n.attendanceOf(m.ID), drained(n.host.Map, m.Member)
		inReach := a.update(m, now)
		members = append(members, registry.Member{InReach: inReach, Near: m.Near, Drained: isDrained, HeardAt: a.heardAt})
		// A node that was stopped has gone by plan, and has taken no holder with it. A drained one still has clients.
		unplanned := !m.Stopped
		a.followDetour(a.absence.By == 0, !inReach && n.hasDetour(view, m.ID, now), now)
		for _, absence := range []registry.Absence{a.dated(isDrained), a.stranded} {
			if absence.By != 0 && unplanned && m.State != shardmap.Away && now-absence.By < n.config.Tuning.AwayAfter {
				absences = append(absences, absence)
			}
		}
		if a.isStuck(now) {
			absences = append(absences, a.stuck)
		}
	}
	return members, absences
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
