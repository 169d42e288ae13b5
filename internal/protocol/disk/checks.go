package disk

import (
	"fmt"
	"time"
)

// Checks says how far a disk can tell that it still has what it was given. A device can
// rot just after any read, so the most that can be promised is how soon that is found.
type Checks struct {
	// Doubted counts the files that a start had reason to doubt, and that have yet to be read.
	Doubted int
	// Oldest is the longest that anything has gone since it was written or read from the device.
	Oldest time.Duration
	// Period is how long it may go.
	Period time.Duration
}

// Overdue reports whether damage may have gone unseen for longer than the period.
func (c Checks) Overdue() bool { return c.Oldest > c.Period }

// Problems says why the disk's copies can't be relied on, if they can't.
func (c Checks) Problems() (problems []string) {
	if c.Doubted > 0 {
		problems = append(problems, fmt.Sprintf("restarted, and still checking its log for damage (files left: %d): don't replace another disk yet", c.Doubted))
	}
	if c.Overdue() {
		problems = append(problems, fmt.Sprintf("the scrub is overdue: part of the disk was last checked %.0f s ago, and the period is %v."+
			" Don't replace another disk until it has caught up. If it doesn't, the disk is too slow: raise --scrub-period", c.Oldest.Seconds(), c.Period))
	}
	return problems
}
