package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// leastRate is the cost a second that is granted whatever the delay.
	leastRate = 32 << 10
	// deepestCut is the least share of the steady rate that is granted while a long queue drains.
	deepestCut = 0.1
)

// A rate is the cost a second that a node grants. It is a proportional-integral controller of
// the delay: the steady part drifts to what the cluster can carry, and the present delay scales it.
type rate struct {
	steady, now float64
	// clearFor is how long clients have waited for credit though hardly anything was queued.
	clearFor time.Duration
	// recent follows the delay, and so is longer while the queue drains.
	recent time.Duration
}

// adjust lets a step of time pass. binding says that clients are waiting for credit. Otherwise the
// rate is not being tried, and it would grow without bound.
func (r *rate) adjust(step, delay, target time.Duration, binding bool) {
	excess := delay - target
	if delay > target/2 {
		r.clearFor = 0
	} else if binding {
		r.clearFor += step
	}
	// In multiples of the target, and bounded, since one lost packet can look like a long queue.
	fault := min(float64(excess)/float64(timing.TargetDelay), 2)
	// The longer the queue has been empty, the further the rate probably is from the capacity.
	fault -= min(float64(r.clearFor)/float64(timing.RateSearch), 16)
	// A queue that is draining shows that the rate is low enough already.
	r.recent = follow(r.recent, delay, step, timing.DrainQueue)
	draining := delay < r.recent-timing.TargetDelay/2
	if (fault > 0 && !draining) || (fault < 0 && binding) {
		r.steady = max(r.steady*growth(time.Duration(-fault*float64(step)), timing.RateDrift), leastRate)
	}
	r.now = max(r.steady*max(growth(-excess, timing.DrainQueue), deepestCut), leastRate)
}
