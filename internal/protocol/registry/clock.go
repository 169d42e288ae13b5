package registry

import "time"

const (
	// longestStep is the longest gap between readings that is not taken for a pause.
	longestStep = 300 * time.Millisecond
	// grace is how long holders get to find the writer again after any trouble on its side.
	grace = 3 * time.Second
)

// A leaseClock runs only while renewals could have been acknowledged: it stops
// while the writer is paused, has no quorum, or is cut off with a minority of the
// nodes. It is never faster than the node's own clock.
type leaseClock struct {
	now, lastRead time.Duration
	// stopped is how long it has been stopped for, by the node's clock.
	stopped time.Duration
	// calmAt is when the grace after the last trouble ends.
	calmAt time.Duration
}

// advance moves the clock to the node's time, and reports whether it was running.
func (c *leaseClock) advance(nodeTime time.Duration, inTouch bool) bool {
	step := nodeTime - c.lastRead
	c.lastRead = nodeTime
	if !inTouch || step > longestStep {
		// The moment that a planned handover takes is no trouble, or a deploy would
		// keep the dead alive.
		if c.stopped += step; c.stopped > longestStep {
			c.forgive()
		}
		return false
	}
	c.now, c.stopped = c.now+step, 0
	return true
}

func (c *leaseClock) forgive() { c.calmAt = c.now + grace }
