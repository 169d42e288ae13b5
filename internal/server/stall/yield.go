package stall

import (
	"time"
	_ "unsafe" // For go:linkname.
)

// yieldEvery leaves room for a round or a sync before Go's limit of 10 ms.
const yieldEvery = 5 * time.Millisecond

// A Yielder is for a goroutine that waits only in system calls, and so never passes through Go's scheduler.
//
// After 10 ms Go's monitor thread takes such a goroutine for one that hogs its processor. It interrupts it, takes
// the processor away in every system call from then on, and after each success looks again every 20 µs.
// That cost a busy node a twentieth of its CPU (journal/go-scheduler.md). The zero Yielder is ready.
type Yielder struct{ last time.Duration }

var started = time.Now()

// YieldIfDue passes through the scheduler if it hasn't lately. Call it when nobody waits for the goroutine.
func (y *Yielder) YieldIfDue() {
	if now := time.Since(started); now-y.last >= yieldEvery {
		y.last = now
		goyield()
	}
}

// goyield is runtime.Gosched, except that the goroutine stays with its processor, and no other thread is woken
// to compete for it. Go keeps it for the programs that name it so (go.dev/issue/67401).
//
//go:linkname goyield runtime.goyield
func goyield()
