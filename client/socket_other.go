//go:build !unix

package client

import "syscall"

// writeNow leaves all writing to the link's goroutine.
func writeNow(syscall.RawConn, []byte) int { return 0 }
