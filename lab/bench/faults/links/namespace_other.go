//go:build !linux

package links

import (
	"errors"
	"os"
	"syscall"
)

var errNotLinux = errors.New("limited links need Linux")

// NewNamespace fails, since only Linux has network namespaces.
func NewNamespace() (*syscall.SysProcAttr, error) { return nil, errNotLinux }

func openTunnel(string) (*os.File, error) { return nil, errNotLinux }
