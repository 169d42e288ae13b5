package stall

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// mostOpen bounds the descriptors that one QueueMeter keeps.
const mostOpen = 32

// A QueueMeter measures how long one goroutine is ready to run while the kernel runs others.
// It follows the goroutine from thread to thread, if it is asked soon after each move.
type QueueMeter struct {
	thread int
	queued time.Duration
	// open has the descriptor of each thread's schedstat, or -1. Opening it for each reading took 3% of a lightly loaded node's CPU.
	open map[int]int
	text [64]byte
}

// Moved reports whether the calling goroutine is on another thread than at the last Take. It is cheap.
func (m *QueueMeter) Moved() bool { return threadID() != m.thread }

// Take returns the wait since its last call, or 0 if the kernel doesn't say.
func (m *QueueMeter) Take() (waited time.Duration) {
	if m.thread != 0 {
		before := m.queued
		m.queued = m.read()
		waited = max(m.queued-before, 0)
	}
	if m.Moved() {
		m.thread = threadID()
		m.queued = m.read()
	}
	return waited
}

// Close frees the descriptors. The meter can be used again.
func (m *QueueMeter) Close() {
	for _, fd := range m.open {
		_ = unix.Close(fd) // It was only read.
	}
	m.open = nil
}

func (m *QueueMeter) read() time.Duration {
	fd, known := m.open[m.thread]
	if !known {
		if m.open == nil || len(m.open) == mostOpen {
			m.Close()
			m.open = map[int]int{}
		}
		fd, _ = unix.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", m.thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		m.open[m.thread] = fd
	}
	n, _ := unix.Pread(fd, m.text[:], 0)
	_, rest, _ := bytes.Cut(m.text[:max(n, 0)], []byte(" "))
	second, _, _ := bytes.Cut(rest, []byte(" "))
	queued, _ := strconv.ParseInt(string(second), 10, 64)
	return time.Duration(queued)
}
