//go:build !linux

package faults

import "syscall"

func useEveryPort(syscall.RawConn) {}
