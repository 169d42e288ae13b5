package history

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// ClockError bounds how far the Clocks of two processes on one machine differ.
const ClockError = 100 * time.Microsecond

// An Origin is the start of a run, as a reading of the machine's monotonic
// clock. Unlike a time.Time, it means the same in every process.
type Origin time.Duration

// OriginAt returns the Origin for a run that starts at t.
func OriginAt(t time.Time) Origin {
	now, monotonic := pairClocks()
	return Origin(monotonic + t.Sub(now))
}

// A Clock tells the time since an Origin. Before it, the time is negative.
type Clock struct{ start time.Time }

// NewClock returns the clock that starts at origin.
func NewClock(origin Origin) Clock {
	now, monotonic := pairClocks()
	return Clock{now.Add(time.Duration(origin) - monotonic)}
}

// Now reads the clock.
func (c Clock) Now() time.Duration { return time.Since(c.start) }

// At converts a time that this process took with time.Now.
func (c Clock) At(t time.Time) time.Duration { return t.Sub(c.start) }

// Time is the inverse of At.
func (c Clock) Time(at time.Duration) time.Time { return c.start.Add(at) }

// SleepUntil reports whether the time came before ctx ended.
func (c Clock) SleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-time.After(at - c.Now()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// pairClocks reads Go's clock and the machine's at the same moment. Go keeps
// its monotonic reading to itself, and is much cheaper to ask.
func pairClocks() (now time.Time, monotonic time.Duration) {
	closest := Never
	for range 100 { // Some try will escape preemption.
		var ts unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts); err != nil {
			panic("no monotonic clock: " + err.Error())
		}
		if took := time.Since(before); took < closest {
			closest, now, monotonic = took, before.Add(took/2), time.Duration(ts.Nano())
		}
	}
	return now, monotonic
}
