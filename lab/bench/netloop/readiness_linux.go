package netloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleep waits for d, or until a signal comes. It doesn't tell Go's scheduler, which would wake other
// threads each time. So the goroutine keeps its processor, and GOMAXPROCS must leave some for the rest.
func Sleep(d time.Duration) {
	if t := unix.NsecToTimespec(int64(d)); d > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0)
	}
}

// readiness is a level-triggered epoll set.
type readiness struct {
	epoll  int
	events [4096]unix.EpollEvent
}

func newReadiness() (*readiness, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &readiness{epoll: epoll}, err
}

func (r *readiness) add(fd int) error {
	return unix.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (r *readiness) remove(fd int) { _ = unix.EpollCtl(r.epoll, unix.EPOLL_CTL_DEL, fd, nil) }

// ready yields the descriptors that have bytes or an error, without waiting.
func (r *readiness) ready(yield func(fd int32) bool) {
	// The call never blocks, so Go's scheduler isn't told of it. Only a signal makes it fail.
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(r.epoll), uintptr(unsafe.Pointer(&r.events)), uintptr(len(r.events)), 0, 0, 0)
	for _, e := range r.events[:max(int(n), 0)] {
		if !yield(e.Fd) {
			return
		}
	}
}

func (r *readiness) close() { unix.Close(r.epoll) }
