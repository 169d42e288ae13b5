package poller

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go's scheduler isn't told of the calls here that never block.

// readiness is an epoll set. It is level-triggered, so a connection needn't be read to the end each time.
type readiness struct {
	fd     int
	events [maxEvents]unix.EpollEvent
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

// list appends the connections that are ready.
func (r *readiness) list(events []event) []event {
	for _, e := range r.events[:r.peek(r.events[:])] {
		events = append(events, event{fd: int(e.Fd), writable: e.Events&unix.EPOLLOUT != 0})
	}
	return events
}

// quiet reports whether no connection is ready. Any goroutine may call it.
func (r *readiness) quiet() bool {
	var events [1]unix.EpollEvent
	return r.peek(events[:]) == 0
}

// peek doesn't wait, so no signal can make it fail.
func (r *readiness) peek(events []unix.EpollEvent) int {
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.fd), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(int(n), 0)
}

func (r *readiness) close() { unix.Close(r.fd) }

// A waiter waits for any of several sets. It uses ppoll(2), whose timeout is exact: those
// of epoll and of Go's timers are rounded up to a millisecond.
type waiter struct {
	fds []unix.PollFd
	// keepsProcessor hides short waits from Go's scheduler. See Config.SpareProcessor.
	keepsProcessor bool
}

// longestHiddenWait bounds what a collection could wait, should Go's signal fail to end a hidden wait.
const longestHiddenWait = 20 * time.Millisecond

// wait returns when a set is ready, the bell is pulled or the time is over, and now and then for
// a signal. It says in ready which sets may be ready, and reports whether any is.
func (w *waiter) wait(sets []*set, bell int, limit time.Duration, ready []bool) (any bool) {
	w.fds = w.fds[:0]
	for _, s := range sets {
		w.fds = append(w.fds, unix.PollFd{Fd: int32(s.ready.fd), Events: unix.POLLIN})
	}
	w.fds = append(w.fds, unix.PollFd{Fd: int32(bell), Events: unix.POLLIN})
	timeout := unix.NsecToTimespec(int64(limit))
	var errno unix.Errno
	if limit == 0 || w.keepsProcessor && limit <= longestHiddenWait {
		_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&w.fds[0])), uintptr(len(w.fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	} else {
		_, _, errno = unix.Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&w.fds[0])), uintptr(len(w.fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
	for i := range sets {
		ready[i] = errno != 0 || w.fds[i].Revents != 0
		any = any || ready[i]
	}
	if w.fds[len(sets)].Revents != 0 {
		transfer(unix.SYS_READ, bell)
	}
	return any
}

func newBell() (heard, pulled int, err error) {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	return fd, fd, err
}

func pull(bell int) { transfer(unix.SYS_WRITE, bell) }

// transfer reads or writes a bell's counter.
func transfer(call uintptr, bell int) {
	count := uint64(1)
	_, _, _ = unix.RawSyscall(call, uintptr(bell), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}
