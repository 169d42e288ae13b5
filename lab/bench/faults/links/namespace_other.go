//go:build !linux

package links

import (
	"errors"
	"syscall"
)

// NewNamespace fails, since only Linux has network namespaces.
func NewNamespace() (*syscall.SysProcAttr, error) { return nil, errors.New("limited links need Linux") }
