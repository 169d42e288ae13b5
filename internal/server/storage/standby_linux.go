package storage

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// standbyFor is less than the 10 ms after which Go takes a processor from a thread in a system call.
const standbyFor = 5 * time.Millisecond

// These are futex(2)'s operations within one process.
const futexWait, futexWake = 128, 129

// A standby lets a goroutine wait for a signal in the kernel for a while. Waking it there takes
// one context switch. Through Go's scheduler it takes about four, which adds 0.1 ms to a lone append.
type standby struct{ waiting atomic.Uint32 }

// await returns once s has been notified, or after standbyFor. It leaves the notification in s.
func (b *standby) await(s signal) {
	b.waiting.Store(1)
	defer b.waiting.Store(0)
	if len(s) == 0 {
		limit := unix.NsecToTimespec(int64(standbyFor))
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.waiting)), futexWait, 1, uintptr(unsafe.Pointer(&limit)), 0, 0)
	}
}

// notify notifies s, and ends an await.
func (b *standby) notify(s signal) {
	s.notify()
	if b.waiting.Swap(0) == 1 {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&b.waiting)), futexWake, 1)
	}
}
