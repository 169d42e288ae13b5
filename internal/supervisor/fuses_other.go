//go:build !linux

package supervisor

import (
	"os"
	"syscall"
)

// Outside Linux only the supervisor stops the command.
type fuses struct{}

func newFuses(*syscall.SysProcAttr, deadline) (*fuses, error) { return nil, nil }
func (*fuses) follow(*os.Process)                             {}
func (*fuses) moveTo(deadline) error                          { return nil }
func (*fuses) putOut()                                        {}
