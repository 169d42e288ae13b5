//go:build !linux

package load

import "time"

// A timer sleeps for short times, as precisely as Go can.
type timer struct{}

func newTimer() timer { return timer{} }

func (timer) sleep(d time.Duration) { time.Sleep(d) }

func (timer) close() {}
