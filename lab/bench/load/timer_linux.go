package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A Timer sleeps for short times precisely. An idle Go process rounds
// time.Sleep up to a whole millisecond, which would be added to every wait.
type Timer struct {
	fd   int
	file *os.File // nil if the kernel gave no timerfd.
}

// NewTimer returns a timer for one goroutine.
func NewTimer() Timer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return Timer{}
	}
	return Timer{fd, os.NewFile(uintptr(fd), "timerfd")}
}

// Sleep waits for d, which must be positive.
func (t Timer) Sleep(d time.Duration) {
	if t.file != nil && unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		var expirations [8]byte
		if _, err := t.file.Read(expirations[:]); err == nil {
			return
		}
	}
	time.Sleep(d)
}

// Close frees the timer.
func (t Timer) Close() { t.file.Close() }
