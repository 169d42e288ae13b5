//go:build !linux

package supervisor

import (
	"os"
	"syscall"
)

// Outside Linux the supervisor reaches only the command itself, and not its children.

func adoptOrphans() error { return nil }

func dieWithParent() *syscall.SysProcAttr { return new(syscall.SysProcAttr) }

func orphanKiller(bool) func() { return func() {} }

func outweighDescendants() {}

func keepUser() error { return nil }

func removeKillingCgroup() {}

func terminateDescendants(command *os.Process) {
	_ = command.Signal(syscall.SIGTERM) // It may have exited.
}

func terminateOthers(*os.Process) {}

func killDescendants(command *os.Process) {
	if command != nil {
		_ = command.Kill()
	}
}
