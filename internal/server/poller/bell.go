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

// These are the bits of a bell's state. Its thread sets awaited and dozing, and others set rung and hurried.
const (
	// rung ends an await.
	rung int32 = 1 << iota
	awaited
	// hurried ends a doze.
	hurried
	dozing
)

func (b *bell) ring() { b.sound(rung) }

// hurry is ring, and also ends a doze.
func (b *bell) hurry() { b.sound(rung | hurried) }

func (b *bell) sound(bits int32) {
	if b.state.Load()&bits == bits {
		return
	}
	before := b.state.Or(bits)
	news := bits &^ before
	endsAwait := before&awaited != 0 && news&rung != 0
	endsDoze := before&dozing != 0 && news&hurried != 0
	if !endsAwait && !endsDoze {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.closed {
		pull(b.pulled)
	}
}

// await reports whether the thread may wait, which it may not once the bell has rung.
func (b *bell) await() bool { return b.state.CompareAndSwap(0, awaited) }

// doze is await for a wait that only hurry ends.
func (b *bell) doze() bool { return b.state.Or(dozing)&hurried == 0 }

// silence reports whether the bell has rung. It must come before the thread looks for what the bell was rung for.
func (b *bell) silence() bool { return b.state.Swap(0)&rung != 0 }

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
