package registry

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A lease that is silent has a dead holder, or a holder that can't reach the writer.
// This file has the one rule by which a writer tells them apart:
//
//	While a writer doubts that holders can reach it, their leases don't run down.
//	When the doubt ends, they get a grace in which to find it again.
//	Between two renewals, a lease is excused at most --away-after of doubt, and one grace.
//
// Time in which the writer is paused or has no quorum is excused without limit: it
// could have acknowledged no renewal then, and can commit no expiry.
//
// The rule only ever moves a deadline later, so it can't cause an early expiry. The
// bounds are kept in each lease's timer and are handed over with it, so neither a doubt
// that comes and goes nor a series of writers can keep a dead lease alive.
// evidence.go has the grounds for doubt.

// term returns how long a renewal keeps a lease while there is no doubt.
func term(ttl time.Duration) time.Duration {
	return host.Padded(max(ttl, min(ttl+timing.ShortTTLExtra, timing.ShortTTL)))
}

// A timer is the time that one lease has left. Its times are on the node's clock.
type timer struct {
	ttl time.Duration
	// heard is when the lease's silence began, and deadline is when it runs out.
	heard, deadline time.Duration
	// excused and graced are how much limited doubt and how much grace the silence has had.
	excused, graced time.Duration
	// cutOff is how much of the silence the writer spent without a quorum or in a minority.
	cutOff time.Duration
}

func startTimer(ttl, now time.Duration) timer {
	return timer{ttl: ttl, heard: now, deadline: now + term(ttl)}
}

// late reports whether the lease would be well gone by now, had there been no doubt.
func (t *timer) late(now time.Duration) bool { return now > t.heard+term(t.ttl)+timing.LateAfter }

// A doubt follows whether the writer of one shard doubts that holders can reach it.
type doubt struct {
	// limit is the most that a silence is excused while the writer has a quorum.
	limit time.Duration
	// reason is why the writer doubted at the time judged, or empty if it didn't.
	reason api.HoldReason
	judged time.Duration
	// lasted is how long it has doubted without a break, and massSilence is whether
	// that was ever the reason in this time.
	lasted      time.Duration
	massSilence bool
}

// A verdict says what the time between two judgements does to the timers.
type verdict struct {
	now, elapsed, limit time.Duration
	// reason is why that time is excused, or empty if it counts.
	reason api.HoldReason
	// grace is set if a doubt has just ended. longGrace is set if it was a mass silence,
	// which is noticed only when leases have lost half of their TTL to it.
	grace, longGrace bool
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
		v.grace, v.longGrace = d.lasted > timing.LongestGap, d.massSilence
		d.lasted, d.massSilence = 0, false
	} else {
		d.lasted += elapsed
		d.massSilence = d.massSilence || reason == api.HoldMassSilence
	}
	return v
}

// withoutQuorum reports whether a reason means that no renewal could be acknowledged.
func withoutQuorum(reason api.HoldReason) bool {
	return reason == api.HoldPaused || reason == api.HoldNoQuorum
}

// apply moves a timer's deadline by what the verdict allows it, and reports whether
// the lease has run out.
func (v verdict) apply(t *timer) (runOut bool) {
	silence := min(v.elapsed, v.now-t.heard)
	if withoutQuorum(v.reason) || v.reason == api.HoldMinority {
		t.cutOff += silence
	}
	switch {
	case withoutQuorum(v.reason):
		t.deadline += silence
		return false
	case v.reason != "" && t.excused < v.limit:
		silence = min(silence, v.limit-t.excused)
		t.deadline += silence
		t.excused += silence
		return false
	case v.grace:
		full := timing.Grace
		if v.longGrace {
			full = max(timing.Grace, min(t.ttl, v.limit))
		}
		// The lease is topped up, so one that needs little now keeps the rest for later.
		topUp := max(min(v.now+full-t.deadline, full-t.graced), 0)
		t.deadline += topUp
		t.graced += topUp
	}
	return t.deadline <= v.now
}
