//go:build !linux

package localcluster

import "syscall"

// childAttributes leaves the node in the terminal's process group, which is all
// that ends it here if the parent is killed.
func childAttributes() *syscall.SysProcAttr { return nil }
