//go:build !linux

package main

import "syscall"

// nodeAttributes leaves a node in the terminal's process group, which is all
// that ends it here if the audit is killed.
func nodeAttributes() *syscall.SysProcAttr { return nil }
