package groups

import (
	"testing"
	"time"
)

// The next writer counts a retry's delay from FailedAt, so an earlier event's time would cut that short.
func TestAFailureKeepsItsTimeOnlyWhileItIsOfTheSameEvent(t *testing.T) {
	const then, now = time.Second, time.Minute
	p := &Progress{Backlogs: map[string]Backlog{"s": {Stream: "s", From: 1, End: 9, Failures: 1, FailedAt: then}}}
	c := &Change{Backlogs: []Backlog{{Stream: "s", From: 1, End: 10, Failures: 1}, {Stream: "s", From: 2, End: 10, Failures: 1}}}
	p.dateFailures(c, now)
	if same, next := c.Backlogs[0].FailedAt, c.Backlogs[1].FailedAt; same != then || next != now {
		t.Errorf("the same event failed at %v and the next at %v, want %v and %v", same, next, then, now)
	}
}
