package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

// readiness is an epoll set. It is level-triggered, so a connection needn't be
// read to the end each time.
type readiness struct {
	fd     int
	events [1024]unix.EpollEvent
}

func newReadiness() (*readiness, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &readiness{fd: fd}, err
}

func (r *readiness) add(fd int) error { return r.control(unix.EPOLL_CTL_ADD, fd, true) }

func (r *readiness) awaitRoom(fd int, room bool) error {
	return r.control(unix.EPOLL_CTL_MOD, fd, room)
}

func (r *readiness) remove(fd int) { _ = r.control(unix.EPOLL_CTL_DEL, fd, false) }

func (r *readiness) control(op, fd int, room bool) error {
	e := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}
	if room {
		e.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(r.fd, op, fd, &e)
}

func (r *readiness) wait(events []event, limit time.Duration) []event {
	n, _ := unix.EpollWait(r.fd, r.events[:], milliseconds(limit)) // Only a signal makes it fail.
	for _, e := range r.events[:max(n, 0)] {
		events = append(events, event{fd: int(e.Fd), writable: e.Events&unix.EPOLLOUT != 0})
	}
	return events
}

func (r *readiness) close() { unix.Close(r.fd) }

// sleep goes to the kernel, since Go's timers round an idle wait up to a millisecond.
func sleep(d time.Duration) {
	if d > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil)
	}
}
