package stall

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadID returns the kernel's number for the calling thread.
func threadID() int { return unix.Gettid() }

// threadTime returns how long a thread has run.
func threadTime(thread int) time.Duration {
	const ofThread, exact = 4, 2 // This is the clock that pthread_getcpuclockid(3) would return.
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(^thread<<3|ofThread|exact), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// threadQueued returns how long a thread has waited for a CPU, or 0 if the kernel doesn't say.
func threadQueued(thread int) time.Duration {
	var ran, queued int64
	text, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
	_, _ = fmt.Sscan(string(text), &ran, &queued)
	return time.Duration(queued)
}
