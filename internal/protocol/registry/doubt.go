package registry

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A lease that is silent has a dead holder, or a holder that can't reach the writer.
// This file has the one rule by which a writer tells them apart:
//
//	While a writer doubts that a holder can reach it, its lease doesn't run down.
//	When the doubt ends, the lease gets a grace in which its holder can find the writer again.
//
// A doubt is of one of two kinds. A writer that is paused, without a quorum, in a minority or
// behind on its clients knows that it may have missed renewals, so that time is excused without
// limit. If it only suspects that some holders are cut off, it holds their leases, and no others:
//
//	Between two renewals, a lease is held for at most --away-after, and gets one grace.
//
// So a lease has two deadlines. It lapses when it has been silent for its TTL while the writer knew of
// no reason to miss it, and is then marked unheard (unheard.go). It expires at the same moment, unless
// it has been held on a suspicion or states a linger. A lease that states one is never held so.
//
// The rule only ever moves a deadline later, so it can't cause an early mark or expiry. The
// bounds are kept in each lease's timer and are handed over with it, so neither a hold
// that comes and goes nor a series of writers can keep a dead lease alive.
// evidence.go has the grounds for doubt.

// lingerTerm pads a linger like a TTL. None stays none, so that such a lease expires without a mark.
func lingerTerm(linger time.Duration) time.Duration {
	if linger == 0 {
		return 0
	}
	return host.Padded(linger)
}

// A timer is the time that one lease has left. Its times are on the node's clock.
type timer struct {
	silence       silence.Lease
	lapse, expiry countdown
	// held is how long the expiry has been put off on a suspicion.
	held time.Duration
	// flooded is set once it has been held because the writer is behind on its tenant.
	flooded bool
}

// A countdown is one of a lease's two deadlines.
type countdown struct {
	deadline time.Duration
	// graced is how much grace the silence has had, and stopped is how long it has been held without a break.
	graced, stopped time.Duration
}

func startTimer(ttl, linger, now time.Duration) timer {
	lapse := now + silence.Term(ttl)
	return timer{silence: silence.Lease{TTL: ttl, Heard: now}, lapse: countdown{deadline: lapse}, expiry: countdown{deadline: lapse + lingerTerm(linger)}}
}

// lateAt returns when the lease would be well gone or marked, had nothing delayed it.
func (t *timer) lateAt() time.Duration {
	return t.silence.Heard + silence.Term(t.silence.TTL) + timing.LateAfter
}

// A doubt follows whether the writer of one shard knows that it may be missing renewals.
type doubt struct {
	// limit is the most that one silence is held.
	limit time.Duration
	// reason is why the writer doubted at the time judged, or empty if it didn't.
	reason api.HoldReason
	judged time.Duration
	// lasted is how long it has doubted without a break.
	lasted time.Duration
}

// A verdict says what the time between two judgements does to the timers.
type verdict struct {
	now, elapsed, limit time.Duration
	// reason is why that time is excused for every lease, or empty if it isn't.
	reason api.HoldReason
	// grace is set if such a doubt has just ended.
	grace bool
}

// judge takes the writer's present reason for doubt, if it has one, as true of all the
// time since the last call. If that call is long ago, the writer was paused.
func (d *doubt) judge(now time.Duration, reason api.HoldReason) verdict {
	elapsed := now - d.judged
	if elapsed > timing.LongestGap {
		reason = api.HoldPaused
	}
	v := verdict{now: now, elapsed: elapsed, limit: d.limit, reason: reason}
	d.judged, d.reason = now, reason
	if reason == "" {
		v.grace, d.lasted = d.lasted > timing.LongestGap, 0
	} else {
		d.lasted += elapsed
	}
	return v
}

// leavesAlone reports whether apply would change nothing in a timer that nobody doubts. That is so for
// nearly every lease in every sweep, and is several times quicker to find out.
func (v *verdict) leavesAlone(t *timer) bool {
	return v.reason == "" && !v.grace && t.lapse.stopped == 0 && t.expiry.stopped == 0
}

// apply moves a timer's deadlines by what the verdict allows it, given the reason to doubt
// that lease in particular, if there is one. It reports which of them are running.
func (v verdict) apply(t *timer, own api.HoldReason) (lapsing, expiring bool) {
	quiet := min(v.elapsed, t.silence.Age(v.now))
	behind, suspected := own == api.HoldOverloaded, own.IsGuess() && t.held < v.limit
	t.flooded = t.flooded || behind
	if v.reason != "" || behind {
		t.silence.CutOff += quiet
	} else if suspected {
		t.held += quiet
	}
	return v.move(&t.lapse, t.silence.TTL, quiet, behind), v.move(&t.expiry, t.silence.TTL, quiet, behind || suspected)
}

// move accounts for so much silence in one countdown, and reports whether it is running.
func (v verdict) move(c *countdown, ttl, quiet time.Duration, held bool) (running bool) {
	if v.grace {
		c.topUp(v.now, timing.Grace)
	}
	switch {
	case v.reason != "":
		c.deadline += quiet
	case held:
		c.deadline += quiet
		c.stopped += quiet
	default:
		if c.stopped > timing.LongestGap {
			// This grace is longer, since a hold begins only when the lease has lost half of its TTL.
			c.topUp(v.now, max(timing.Grace, min(ttl, v.limit)))
		}
		c.stopped = 0
		return true
	}
	return false
}

// topUp gives a countdown what it lacks of a full grace. One that needs little now keeps the rest for later.
func (c *countdown) topUp(now, full time.Duration) {
	topUp := max(min(now+full-c.deadline, full-c.graced), 0)
	c.deadline += topUp
	c.graced += topUp
}
