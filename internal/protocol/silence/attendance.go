package silence

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// An attendance is what the node knows of one member.
type attendance struct {
	// inReach means that the two hear each other.
	inReach bool
	// absent is set from when the member goes out of reach until it is back and takes renewals.
	// absentFrom is when it was last heard before that, or 0 if it never was.
	absent     bool
	absentFrom time.Duration
	// heardAt is when anything last came from it, and askedAt when it was first asked since, or 0.
	heardAt, askedAt time.Duration
	// answeredTo is when the latest call that it has answered was made, or when the present run of calls
	// began. owesAnswer is set if the last sweep made one.
	answeredTo time.Duration
	owesAnswer bool
	// thawedAt is the earliest that an absence may end, since the member turns renewals away after a pause.
	thawedAt time.Duration
	// stuckFrom and stuckAt span its latest reports that it can't forward renewals. Its clients are as good as cut off then.
	stuckFrom, stuckAt time.Duration
	// backAt is when it last came back from an absence that its channels could not outlast.
	backAt time.Duration
	// leaving is the latest boot that it was heard from, if that has said that it is stopping, or else 0.
	leaving shardmap.Boot
	// refusedAt is when its machine last refused a connection after such a farewell, or 0.
	refusedAt time.Duration
}

func (a *attendance) noteFarewell(e *peer.Envelope) {
	if e.Heartbeat != nil && e.Heartbeat.Health.Leaving {
		a.leaving = e.From.Boot
	} else if e.From.Boot != a.leaving {
		a.leaving = 0
	}
}

// noteRefusal dates any later absence from now, since no holder was with the member until then.
func (a *attendance) noteRefusal(now time.Duration) {
	if a.leaving != 0 {
		a.refusedAt, a.absentFrom = now, now
	}
}

// isStopped reports whether the member is known to have no process, and so no holders. That takes two facts.
// A firewall can refuse connections too, and a node that has said farewell may have started again beyond a cut.
func (a *attendance) isStopped(now time.Duration) bool {
	return a.refusedAt != 0 && now-a.refusedAt <= timing.RollCallWait
}

// update moves the member to its next state.
func (a *attendance) update(m *health.Member, now time.Duration) {
	if !a.owesAnswer {
		a.answeredTo = now
	}
	a.owesAnswer = false
	a.inReach = m.Punctual() && (a.askedAt == 0 || now-a.askedAt <= timing.RollCallWait)
	switch {
	case !a.inReach && !a.absent:
		a.absent, a.absentFrom = true, max(a.heardAt, a.refusedAt)
	case a.inReach && a.absent && now >= a.thawedAt:
		a.comeBack(now)
	}
}

// comeBack takes a member that is heard only for moments, between long absences, to be stuck.
// It has no time to forward renewals, and each of those moments would use up some of a lease.
func (a *attendance) comeBack(now time.Duration) {
	a.absent = false
	if now-a.absentFrom <= timing.ChannelSilence {
		return
	}
	if a.backAt != 0 && a.absentFrom-a.backAt < timing.ChannelSilence {
		a.stuckFrom, a.stuckAt = a.absentFrom, now
	}
	a.backAt = now
}

// provenAt returns when the member was last heard, leaving out what came while its answers were overdue.
func (a *attendance) provenAt() time.Duration {
	return min(a.heardAt, a.answeredTo+timing.RollCallWait)
}

// isStuck allows for the pauses in the reports, while a broken channel is replaced.
func (a *attendance) isStuck(now time.Duration) bool {
	return a.stuckAt != 0 && now-a.stuckAt < timing.ChannelSilence+timing.ChannelDoubt
}

// absence returns since when renewals that reach the member may not have come on from it.
func (a *attendance) absence(now time.Duration) (absence Absence) {
	switch {
	case a.isStopped(now):
		return Absence{}
	case a.absent:
		absence = AbsentSince(a.absentFrom)
	case now-a.answeredTo > timing.RollCallWait: // It only seems to be in reach.
		absence = AbsentSince(a.answeredTo)
	}
	if a.isStuck(now) {
		absence = absence.or(AbsentSince(a.stuckFrom))
	}
	return absence
}
