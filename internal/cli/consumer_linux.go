package cli

import (
	"os"
	"os/exec"
	"runtime"
	"syscall"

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

// runTied runs a program that is killed if this process dies, so that it doesn't work beside the next run's.
func runTied(child *exec.Cmd) error {
	runtime.LockOSThread() // Linux sends the signal when the thread that forked exits.
	defer runtime.UnlockOSThread()
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return child.Run()
}
