//go:build !linux

package cli

import (
	"os"
	"syscall"
)

// Outside Linux the supervisor reaches only the command itself, and not its children.

func adoptOrphans() error { return nil }

func dieWithParent() *syscall.SysProcAttr { return nil }

func signalDescendants(sig syscall.Signal, command *os.Process) {
	if command != nil {
		_ = command.Signal(sig) // It may have exited.
	}
}
