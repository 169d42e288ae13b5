package stall

import (
	"runtime"
	"time"
)

// yieldEvery leaves room for a round or a sync before Go's limit of 10 ms.
const yieldEvery = 6 * time.Millisecond

// A Yielder is for a goroutine that waits only in system calls, and so never passes through Go's scheduler.
//
// After 10 ms Go's monitor thread takes such a goroutine for one that hogs its processor. It takes
// the processor away in every system call from then on, and after each success looks again every 20 µs.
// That cost a busy node a twentieth of its CPU (journal/go-scheduler.md). The zero Yielder is ready.
type Yielder struct{ last time.Duration }

var started = time.Now()

// YieldIfDue passes through the scheduler if it hasn't lately. Call it when nobody waits for the goroutine.
func (y *Yielder) YieldIfDue() {
	if now := time.Since(started); now-y.last >= yieldEvery {
		y.last = now
		runtime.Gosched()
	}
}
