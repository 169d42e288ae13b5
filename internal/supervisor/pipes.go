package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// The command inherits the descriptors that the holder did. So a supervisor's
// two pipes get the first two numbers in a row that are not among those.

const (
	firstExtraFD = 3
	// pipesVariable tells the supervisor the first of the two.
	pipesVariable = "_TIDELINE_PIPES"
)

// startWithPipes starts a supervisor, which calls takePipes.
func startWithPipes(child *exec.Cmd, deadlines, failure *os.File) error {
	fd := uintptr(firstExtraFD)
	for ; isInherited(fd) || isInherited(fd+1); fd++ {
		var kept *os.File
		if isInherited(fd) {
			duplicate, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, int(fd))
			if err != nil {
				return os.NewSyscallError("fcntl", err)
			}
			kept = os.NewFile(uintptr(duplicate), "inherited")
			defer kept.Close()
		}
		child.ExtraFiles = append(child.ExtraFiles, kept)
	}
	child.ExtraFiles = append(child.ExtraFiles, deadlines, failure)
	child.Env = append(child.Environ(), fmt.Sprint(pipesVariable, "=", fd))
	return child.Start()
}

// isInherited relies on Go, which opens all of its own descriptors to be closed on exec.
func isInherited(fd uintptr) bool {
	flags, err := unix.FcntlInt(fd, unix.F_GETFD, 0)
	return err == nil && flags&unix.FD_CLOEXEC == 0
}

// takePipes returns a supervisor's pipes, and hides them from its command.
func takePipes() (deadlines, failure *os.File) {
	fd, err := strconv.Atoi(os.Getenv(pipesVariable))
	if err != nil {
		fd = firstExtraFD
	}
	_ = os.Unsetenv(pipesVariable) // It can't fail.
	syscall.CloseOnExec(fd)
	syscall.CloseOnExec(fd + 1)
	return os.NewFile(uintptr(fd), "deadlines"), os.NewFile(uintptr(fd+1), "failure")
}
