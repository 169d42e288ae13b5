//go:build !linux

package poller

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// noticeChanges is how long a change to a set can go unnoticed.
const noticeChanges = 5 * time.Millisecond

// readiness is poll(2), which is enough for development.
type readiness struct {
	mu     sync.Mutex
	wanted map[int]int16
}

func newReadiness() (*readiness, error) { return &readiness{wanted: map[int]int16{}}, nil }

func (r *readiness) add(fd int) error { return r.awaitRoom(fd, true) }

func (r *readiness) awaitRoom(fd int, room bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wanted[fd] = unix.POLLIN; room {
		r.wanted[fd] |= unix.POLLOUT
	}
	return nil
}

func (r *readiness) remove(fd int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.wanted, fd)
}

func (r *readiness) appendWanted(fds []unix.PollFd) []unix.PollFd {
	r.mu.Lock()
	defer r.mu.Unlock()
	for fd, wanted := range r.wanted {
		fds = append(fds, unix.PollFd{Fd: int32(fd), Events: wanted})
	}
	return fds
}

func (r *readiness) list(events []event) []event {
	fds := r.appendWanted(nil)
	_, _ = unix.Poll(fds, 0) // Only a signal makes it fail.
	for _, fd := range fds {
		if fd.Revents != 0 {
			events = append(events, event{fd: int(fd.Fd), writable: fd.Revents&unix.POLLOUT != 0})
		}
	}
	return events
}

func (r *readiness) quiet() bool { return len(r.list(nil)) == 0 }

func (r *readiness) close() {}

type waiter struct{ keepsProcessor bool }

func (waiter) wait(sets []*set, bell int, limit time.Duration, ready []bool) (any bool) {
	fds := []unix.PollFd{{Fd: int32(bell), Events: unix.POLLIN}}
	for _, s := range sets {
		fds, limit = s.ready.appendWanted(fds), min(limit, noticeChanges)
	}
	_, _ = unix.Poll(fds, int((limit+time.Millisecond-1)/time.Millisecond)) // Only a signal makes it fail.
	if fds[0].Revents != 0 {
		_, _ = unix.Read(bell, make([]byte, 64))
	}
	for i, s := range sets {
		ready[i] = !s.ready.quiet()
		any = any || ready[i]
	}
	return any
}

func newBell() (heard, pulled int, err error) {
	var ends [2]int
	if err := unix.Pipe(ends[:]); err != nil {
		return 0, 0, err
	}
	for _, fd := range ends {
		unix.CloseOnExec(fd)
		err = errors.Join(err, unix.SetNonblock(fd, true))
	}
	return ends[0], ends[1], err
}

func pull(bell int) { _, _ = unix.Write(bell, []byte{1}) } // A full pipe is as good.
