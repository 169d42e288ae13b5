package registry

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file passes a shard's timers from one writer to the next, so that deploys and
// rebalancing don't keep the dead alive.

// HandOver returns the timers for the next epoch's writer, given the node's reason for doubt.
// A quorum that the last sweep missed is still missing. No renewal may be acknowledged afterwards.
func (l *Leases) HandOver(now time.Duration, reason api.HoldReason) peer.Timers {
	if l.doubt.reason == api.HoldNoQuorum {
		reason = api.HoldNoQuorum
	}
	// Any doubt or hold ends here, with its grace, since the next writer may not share it.
	untilNow := l.judge(now, reason)
	ending := l.judge(now, "")
	timers := peer.Timers{DelayedBy: string(l.delayedBy), Leases: make([]peer.Timer, 0, len(l.leases))}
	for i := range l.leases {
		t := l.leases[i]
		t.advance(&untilNow, "")
		t.advance(&ending, "")
		timers.Leases = append(timers.Leases, peer.Timer{
			Incarnation: t.Incarnation, Lapse: t.lapse.handOver(now), Expiry: t.expiry.handOver(now), Among: t.among,
			Silence: peer.Silence{
				Length: now - t.silence.Heard, Held: t.held, CutOff: t.silence.CutOff,
				NeverRenewed: t.silence.Basis == silence.Registered, Guessed: t.silence.Basis == silence.Guessed, InCrowd: t.silence.InCrowd,
			},
		})
	}
	return timers
}

func (c *countdown) handOver(now time.Duration) peer.Countdown {
	return peer.Countdown{Left: c.deadline - now, Graced: c.graced}
}

// Adopt replaces guesses by the timers of the epoch just before this one. They are not
// padded again: the TTL's padding covers any series of clocks.
//
// Unless they are known to be fresh, they may have been any time on their way. They still
// bound the deadlines, but how long each lease has been silent remains a guess.
func (l *Leases) Adopt(timers peer.Timers, now time.Duration, fresh bool) {
	l.delayedBy = cmp.Or(api.HoldReason(timers.DelayedBy), l.delayedBy)
	overloaded := api.HoldReason(timers.DelayedBy) == api.HoldOverloaded
	for _, handed := range timers.Leases {
		if t := l.find(handed.Incarnation); t != nil && t.silence.Basis == silence.Guessed {
			t.adopt(handed, timers.Age, now, fresh)
			// The timers don't say whose flood it was. A wrong guess still leaves a warning on each service with a late lease.
			t.flooded = t.flooded || overloaded && t.tenant != access.NoTenant && handed.Silence.CutOff > timing.LongestGap
		}
	}
	l.warning.forgetTimes()
	for i := range l.leases {
		l.warning.note(l.leases[i])
	}
}

// adopt takes a timer that was handed over age before it was sent.
func (t *lease) adopt(handed peer.Timer, age, now time.Duration, fresh bool) {
	// As much of that age counts towards the lapse as this writer has listened in vain. It doesn't count
	// towards an expiry that a hold could have put off, since no hold was considered meanwhile.
	listened := min(age, t.silence.Age(now))
	handed.Lapse.Left -= listened
	if t.statesLinger {
		handed.Expiry.Left -= listened
	}
	if age > 0 && t.silence.CutOff > timing.LongestGap { // This writer has had a doubt of its own, which earns a grace.
		handed.Lapse.Left, handed.Expiry.Left = max(handed.Lapse.Left, timing.Grace), max(handed.Expiry.Left, timing.Grace)
	}
	t.lapse.adopt(handed.Lapse, now)
	t.expiry.adopt(handed.Expiry, now)

	was := handed.Silence
	t.markedEarlier = t.markedEarlier && was.Guessed
	t.silence.Heard, t.silence.CutOff, t.among = now-was.Length-age, was.CutOff+age, handed.Among
	t.held, t.silence.InCrowd = max(t.held, was.Held), t.silence.InCrowd || was.InCrowd
	switch {
	case !fresh || was.Guessed:
	case was.NeverRenewed:
		t.silence.Basis = silence.Registered
	default:
		t.silence.Basis = silence.Renewed
	}
}

func (c *countdown) adopt(handed peer.Countdown, now time.Duration) {
	c.deadline, c.graced = min(c.deadline, now+handed.Left), handed.Graced
}
