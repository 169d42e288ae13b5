package main

import "syscall"

// nodeAttributes gives a node a process group of its own. The audit's group is hung up on if its
// shell exits while a member is frozen, which kills that member. A node still ends with the audit.
func nodeAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
