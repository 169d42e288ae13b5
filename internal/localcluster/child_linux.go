package localcluster

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from the node, so that the parent
// decides how it ends, and has the kernel kill it if the parent can't.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
