//go:build !linux

package poller

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// noticeChanges is how long a change to the set can go unnoticed.
const noticeChanges = 5 * time.Millisecond

// readiness is poll(2), which is enough for development. It treats no
// connection as urgent.
type readiness struct {
	mu     sync.Mutex
	wanted map[int]int16
}

func newReadiness() (*readiness, error) { return &readiness{wanted: map[int]int16{}}, nil }

func (r *readiness) add(fd int, urgent bool) error { return r.awaitRoom(fd, urgent, true) }

func (r *readiness) awaitRoom(fd int, _, room bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.wanted[fd] = unix.POLLIN; room {
		r.wanted[fd] |= unix.POLLOUT
	}
	return nil
}

func (r *readiness) remove(fd int, _ bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.wanted, fd)
}

func (r *readiness) wait(events []event, limit time.Duration) []event {
	var fds []unix.PollFd
	r.mu.Lock()
	for fd, wanted := range r.wanted {
		fds = append(fds, unix.PollFd{Fd: int32(fd), Events: wanted})
	}
	r.mu.Unlock()
	_, _ = unix.Poll(fds, milliseconds(min(limit, noticeChanges))) // Only a signal makes it fail.
	for _, fd := range fds {
		if fd.Revents != 0 {
			events = append(events, event{fd: int(fd.Fd), writable: fd.Revents&unix.POLLOUT != 0})
		}
	}
	return events
}

func (r *readiness) urgent(events []event) []event { return events }

func (r *readiness) quiet() bool { return len(r.wait(nil, 0)) == 0 }

func (r *readiness) close() {}

func sleep(d time.Duration) { time.Sleep(d) }
