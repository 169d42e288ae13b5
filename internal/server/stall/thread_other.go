//go:build !linux

package stall

import (
	"time"

	"golang.org/x/sys/unix"
)

func threadTime(int) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // Without it, work passes for a pause.
	return time.Duration(t.Nano())
}

func threadID() int { return 0 }

func threadQueued(int) time.Duration { return 0 }
