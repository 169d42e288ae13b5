package load

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A timer sleeps for short times precisely. An idle Go process rounds
// time.Sleep up to a whole millisecond, which would be added to every wait.
type timer struct {
	fd   int
	file *os.File // nil if the kernel gave no timerfd.
}

func newTimer() timer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return timer{}
	}
	return timer{fd, os.NewFile(uintptr(fd), "timerfd")}
}

func (t timer) sleep(d time.Duration) {
	if t.file != nil && unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
		var expirations [8]byte
		if _, err := t.file.Read(expirations[:]); err == nil {
			return
		}
	}
	time.Sleep(d)
}

func (t timer) close() { t.file.Close() }
