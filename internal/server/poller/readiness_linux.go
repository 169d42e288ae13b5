package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

// readiness is two epoll sets, the urgent one nested in the other so that it can
// be asked by itself. They are level-triggered, so a connection needn't be read
// to the end each time.
type readiness struct {
	all, inner int
	events     [maxEvents]unix.EpollEvent
}

func newReadiness() (r *readiness, err error) {
	r = new(readiness)
	if r.all, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if r.inner, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		unix.Close(r.all)
		return nil, err
	}
	return r, r.control(unix.EPOLL_CTL_ADD, r.inner, false, false)
}

func (r *readiness) add(fd int, urgent bool) error {
	return r.control(unix.EPOLL_CTL_ADD, fd, urgent, true)
}

func (r *readiness) awaitRoom(fd int, urgent, room bool) error {
	return r.control(unix.EPOLL_CTL_MOD, fd, urgent, room)
}

func (r *readiness) remove(fd int, urgent bool) { _ = r.control(unix.EPOLL_CTL_DEL, fd, urgent, false) }

func (r *readiness) control(op, fd int, urgent, room bool) error {
	set, e := r.all, unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}
	if urgent {
		set = r.inner
	}
	if room {
		e.Events |= unix.EPOLLOUT
	}
	return unix.EpollCtl(set, op, fd, &e)
}

// wait lists the ordinary connections that are ready. It also returns for an urgent one.
func (r *readiness) wait(events []event, limit time.Duration) []event {
	return r.collect(events, r.all, limit)
}

// urgent lists the urgent connections that are ready.
func (r *readiness) urgent(events []event) []event { return r.collect(events, r.inner, 0) }

// quiet reports whether no connection is ready. It may be called during a wait.
func (r *readiness) quiet() bool {
	var events [1]unix.EpollEvent
	n, err := unix.EpollWait(r.all, events[:], 0)
	return n == 0 && err == nil
}

func (r *readiness) collect(events []event, set int, limit time.Duration) []event {
	n, _ := unix.EpollWait(set, r.events[:], milliseconds(limit)) // Only a signal makes it fail.
	for _, e := range r.events[:max(n, 0)] {
		events = append(events, event{fd: int(e.Fd), writable: e.Events&unix.EPOLLOUT != 0})
	}
	return events
}

func (r *readiness) close() {
	unix.Close(r.inner)
	unix.Close(r.all)
}

// sleep goes to the kernel, since Go's timers round an idle wait up to a millisecond.
func sleep(d time.Duration) {
	if d > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil)
	}
}
