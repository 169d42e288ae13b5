//go:build !linux

package cli

import (
	"os"
	"syscall"
)

// Outside Linux only the supervisor stops the command.
type fuses struct{}

func newFuses(*syscall.SysProcAttr) *fuses  { return nil }
func (*fuses) follow(*os.Process, deadline) {}
func (*fuses) moveTo(deadline)              {}
func (*fuses) putOut()                      {}
