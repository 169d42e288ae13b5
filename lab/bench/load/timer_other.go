//go:build !linux

package load

import "time"

// A Timer sleeps for short times, as precisely as Go can.
type Timer struct{}

// NewTimer returns a timer for one goroutine.
func NewTimer() Timer { return Timer{} }

// Sleep waits for d, which must be positive.
func (Timer) Sleep(d time.Duration) { time.Sleep(d) }

// Close frees the timer.
func (Timer) Close() {}
