package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// unnamedFile returns an empty file that is kept in memory.
func unnamedFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("batch", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), "batch"), nil
}
