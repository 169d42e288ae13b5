package floor

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls block without telling Go's scheduler, which would wake other threads at every
// sync. That is a cost of Go and not of the job (journal/thin-clients-and-the-floor.md).
// Like netloop.Sleep, each keeps its processor meanwhile, so a node needs a GOMAXPROCS of Procs.

// FileLog returns the Log that appends to f, which must stay open.
func FileLog(f *os.File) Log { return rawFile(f.Fd()) }

type rawFile uintptr

func (f rawFile) Write(p []byte) (written int, err error) {
	for written < len(p) {
		n, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(f), uintptr(unsafe.Pointer(&p[written])), uintptr(len(p)-written))
		if errno != 0 {
			return written, os.NewSyscallError("write", errno)
		}
		written += int(n)
	}
	return written, nil
}

func (f rawFile) Sync() error {
	if _, _, errno := unix.RawSyscall(unix.SYS_FDATASYNC, uintptr(f), 0, 0); errno != 0 {
		return os.NewSyscallError("fdatasync", errno)
	}
	return nil
}
