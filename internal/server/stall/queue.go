package stall

import "time"

// A QueueMeter measures how long one goroutine is ready to run while the kernel runs others.
// It follows the goroutine from thread to thread, if it is asked soon after each move.
type QueueMeter struct {
	thread int
	queued time.Duration
}

// Moved reports whether the calling goroutine is on another thread than at the last Take. It is cheap.
func (m *QueueMeter) Moved() bool { return threadID() != m.thread }

// Take returns the wait since its last call, or 0 if the kernel doesn't say. It reads a file or two.
func (m *QueueMeter) Take() (waited time.Duration) {
	if m.thread != 0 {
		before := m.queued
		m.queued = threadQueued(m.thread)
		waited = max(m.queued-before, 0)
	}
	if m.Moved() {
		m.thread = threadID()
		m.queued = threadQueued(m.thread)
	}
	return waited
}
