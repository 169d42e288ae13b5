package poller

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A bell wakes a thread that waits for its sockets. Ringing it costs a system
// call only if the thread really is waiting.
type bell struct {
	state atomic.Int32
	// heard becomes readable when pulled is written.
	heard, pulled int

	mu     sync.Mutex // keeps the descriptors from being closed while in use
	closed bool
}

// The states of a bell.
const (
	silent int32 = iota
	rung
	awaited
)

func (b *bell) ring() {
	if b.state.Load() == rung || b.state.Swap(rung) != awaited {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.closed {
		pull(b.pulled)
	}
}

// await reports whether the thread may wait, which it may not once the bell has rung.
func (b *bell) await() bool { return b.state.CompareAndSwap(silent, awaited) }

// silence reports whether the bell has rung. It must come before the thread looks for what the bell was rung for.
func (b *bell) silence() bool { return b.state.Swap(silent) == rung }

func (b *bell) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closed = true
	unix.Close(b.heard)
	if b.pulled != b.heard {
		unix.Close(b.pulled)
	}
}

// noBell is a descriptor that the kernel ignores, for a wait that no bell may end.
const noBell = -1
