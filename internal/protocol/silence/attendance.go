package silence

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A presence is where a member stands with this node. Each sweep moves it on:
//
//	unseen, present --out of reach--> relayed <--> absent
//	relayed, absent --in reach--> returning --takes renewals--> present
//
// A returning member that goes out of reach again is relayed or absent, in the same absence.
type presence uint8

const (
	// unseen is a member before the first sweep.
	unseen presence = iota
	// present means that the two hear each other.
	present
	// relayed means out of reach, while one of its partners still hears it. Its clients' renewals may come by a detour.
	relayed
	// absent means out of reach, with no detour.
	absent
	// returning means in reach again, but still turning renewals away after a pause, so that its absence goes on.
	returning
)

func (p presence) inReach() bool { return p == present || p == returning }

// A dating is how well this node knows when a member's absence began.
type dating uint8

const (
	// dated means that it saw the absence begin, or a member that did has told it.
	dated dating = iota
	// outnumbered means that it lost the member along with most others, and is still cut off from them.
	// The member may go at any moment meanwhile.
	outnumbered
	// undated means that the member went at some time up to unsureUntil, while this node was down or outnumbered.
	undated
)

// An attendance is what the node knows of one member.
type attendance struct {
	state presence
	// heardAt is when anything last came from it, and askedAt when it was first asked since, or 0.
	heardAt, askedAt time.Duration
	// answeredTo is when the latest call that it has answered was made, or when the present run of calls
	// began. owesAnswer is set if the last sweep made one.
	answeredTo time.Duration
	owesAnswer bool
	// thawedAt is the earliest that it may go from returning to present.
	thawedAt time.Duration
	// steadySince is when it was last out of reach, or was first heard in this boot.
	steadySince time.Duration
	boot        shardmap.Boot

	// absence is the one under way, and is zero while the member is present. stranded is a
	// second, which begins when it stops being relayed, since its clients fall silent only then.
	absence, stranded Absence
	dating            dating
	unsureUntil       time.Duration
	// splitUntil is when the minority ended in which this node lost the member, if it did so in one. With
	// exactly half of the nodes it keeps its own date, but the other half may have had holders until then.
	splitUntil time.Duration
	// planned is set if the absence began with a clean stop.
	// returnedAt is when the last such absence ended. The member could answer no call before that.
	planned    bool
	returnedAt time.Duration

	hearsay hearsay
	// stuck spans its latest reports that it can't forward renewals. Its clients are as good as cut off then.
	stuck Absence
	// backAt is when it last came back from an absence that its channels could not outlast.
	backAt time.Duration
}

// hearsay is what other members have said of a member.
type hearsay struct {
	// witnessedAt is when one last said that it hears the member, and witnessedFrom is when
	// that run of reports began. ranAt is the end of the latest run that was a long one.
	witnessedAt, witnessedFrom, ranAt time.Duration
	// stopOver is set if only these reports show that it ran after its stop. Their senders know better when it went.
	stopOver bool
	// lostBy is the latest that one has lost it, if told is set.
	lostBy time.Duration
	told   bool
}

// noteWitness notes that another node reports hearing the member. A node that has just resumed from a pause
// reports old messages, so the member counts as having run only once reports have gone on for a while.
func (h *hearsay) noteWitness(now time.Duration) {
	if h.witnessedAt == 0 || now-h.witnessedAt > timing.ChannelSilence {
		h.witnessedFrom = now
	}
	h.witnessedAt = now
	if now-h.witnessedFrom > timing.ChannelSilence {
		h.ranAt = now
	}
}

func (h *hearsay) noteLost(by time.Duration) {
	if !h.told || by > h.lostBy {
		h.lostBy, h.told = by, true
	}
}

// update moves the member to its next state. hasDetour is asked only if it is out of reach.
func (a *attendance) update(m *health.Member, now time.Duration, hasDetour func() bool) {
	if !a.owesAnswer {
		a.answeredTo = now
	}
	a.owesAnswer = false
	inReach := m.Punctual() && (a.askedAt == 0 || now-a.askedAt <= timing.RollCallWait)
	if !inReach || m.Boot != a.boot {
		a.steadySince, a.boot = now, m.Boot
	}
	was := a.state
	switch {
	case inReach && (now >= a.thawedAt || a.absence.By == 0):
		a.becomePresent(now)
	case inReach:
		a.state = returning
	default:
		a.becomeAbsent(now)
		a.planned = m.Stopped
		if hasDetour() {
			a.state, a.stranded = relayed, Absence{}
		}
	}
	if was == relayed && (a.state == absent || a.state == returning) {
		// The others took a while to miss the member too.
		a.stranded = Absence{From: max(a.absence.From, now-timing.RollCallWait), By: now}
	}
}

// provenAt returns when the member was last heard, leaving out what came while its answers were overdue.
func (a *attendance) provenAt() time.Duration {
	return min(a.heardAt, a.answeredTo+timing.RollCallWait)
}

// becomePresent takes a member that is heard only for moments, between long absences, to be stuck.
// It has no time to forward renewals, and each of those moments would use up some of a lease.
func (a *attendance) becomePresent(now time.Duration) {
	if a.absence.By != 0 && now-a.absence.From > timing.ChannelSilence {
		if !a.planned && a.backAt != 0 && a.absence.From-a.backAt < timing.ChannelSilence {
			a.stuck = Absence{From: a.absence.From, By: now}
		}
		a.backAt = now
	}
	if a.absence.By != 0 && a.planned {
		a.returnedAt = now
	}
	a.state, a.absence, a.stranded, a.splitUntil = present, Absence{}, Absence{}, 0
}

func (a *attendance) becomeAbsent(now time.Duration) {
	switch a.state {
	case unseen, present:
		a.absence = Absence{From: a.heardAt, By: now}
	case returning:
		a.absence.By = now // It may have forwarded renewals meanwhile.
	case relayed, absent:
	}
	a.state = absent
}

// isStuck allows for the pauses in the reports, while a broken channel is replaced.
func (a *attendance) isStuck(now time.Duration) bool {
	return a.stuck.By != 0 && now-a.stuck.By < timing.ChannelSilence+timing.ChannelDoubt
}

// updateDating keeps this node from taking its own absence for the member's. One that it lost
// along with most members, or has never heard, may have served the others long after that.
func (a *attendance) updateDating(isOutnumbered, isDrained bool, now time.Duration) {
	if a.absence.By == 0 {
		a.dating = dated
		return
	}
	recent := now-max(a.known(isDrained).By, a.stranded.By) < timing.PartitionSpread
	if a.dating == outnumbered || isOutnumbered && recent || a.dating == dated && a.isGuessed() && !isDrained {
		if a.dating, a.unsureUntil = undated, now; isOutnumbered {
			a.dating = outnumbered
		}
	}
}

// noteSplit takes a sweep in which this node is in a minority.
func (a *attendance) noteSplit(isDrained bool, now time.Duration) {
	if a.absence.By != 0 && now-max(a.known(isDrained).By, a.stranded.By, a.splitUntil) < timing.PartitionSpread {
		a.splitUntil = now
	}
}

// isGuessed reports whether the member went before this node started, and nobody has said when.
func (a *attendance) isGuessed() bool { return a.heardAt == 0 && !a.hearsay.told }

// ranAgain reports whether others have heard the member well after any stop that this node knows of.
// It may take LeaveLimit to stop, and they go on saying so for LongestGap after its last word.
func (a *attendance) ranAgain() bool {
	return a.hearsay.ranAt > a.heardAt+timing.LeaveLimit+2*timing.LongestGap
}

// wentLongAgo reports whether the member is away, and nothing shows that it has had holders since.
// One that is away may have reached the others by a detour until a moment ago.
func (a *attendance) wentLongAgo(m *health.Member) bool {
	return m.State == shardmap.Away && a.heardAt == 0 && a.dating != dated
}

// latest returns the absence under way, with the latest beginning that it may have had.
func (a *attendance) latest(isDrained bool) Absence {
	absence := a.known(isDrained)
	if absence.By != 0 && a.dating != dated {
		absence.By = max(absence.By, a.unsureUntil)
	}
	return absence
}

// known returns the absence under way. If it began before this node started, the others know better when.
// If none does, a drained member is taken to have gone long before: it may stay switched off for good.
func (a *attendance) known(isDrained bool) Absence {
	absence := a.absence
	switch {
	case absence.By == 0:
	case a.heardAt != 0:
		if a.hearsay.told { // This node may have been the one that was cut off, while the others still heard it.
			absence.By = max(absence.By, a.hearsay.lostBy)
		}
	case a.hearsay.told:
		absence.By = a.hearsay.lostBy
	case isDrained:
		absence.By -= timing.PartitionSpread
	}
	return absence
}
