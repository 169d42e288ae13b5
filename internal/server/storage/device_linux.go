package storage

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirect turns direct I/O on or off for a file that is open for reading, and reports whether it could.
func setDirect(f vfs.File, on bool) bool {
	if f.Fd() == vfs.InvalidFd {
		return false
	}
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	return err == nil
}

// uncache drops a file's pages from the page cache, unless they are dirty or mapped.
func uncache(f vfs.File) {
	if f.Fd() != vfs.InvalidFd {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only for what is no file.
	}
}
