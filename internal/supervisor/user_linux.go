package supervisor

import (
	"os"

	"golang.org/x/sys/unix"
)

// keepUser keeps whatever this thread starts from becoming another user, unless this process is root
// and may signal anybody. Neither a supervisor nor a fuse could end such a process, so it would run
// beside the lock's next holder. Setuid programs such as sudo lose their rights, and fail at once.
func keepUser() error {
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var sets [2]unix.CapUserData
	if err := unix.Capget(&header, &sets[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	low := &sets[0]
	if os.Geteuid() == 0 && low.Effective&(1<<unix.CAP_KILL) != 0 {
		return nil
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl", err)
	}
	// A right to change users that this process has already would be inherited all the same.
	const setuid = 1 << unix.CAP_SETUID
	if low.Permitted&setuid == 0 {
		return nil
	}
	low.Effective &^= setuid
	low.Permitted &^= setuid
	low.Inheritable &^= setuid
	return os.NewSyscallError("capset", unix.Capset(&header, &sets[0]))
}
