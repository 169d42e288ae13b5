//go:build unix

package client

import "syscall"

// writeNow writes what the socket has room for, and never waits. An error is
// left for the next blocking write to find.
func writeNow(socket syscall.RawConn, b []byte) (n int) {
	_ = socket.Write(func(fd uintptr) bool {
		n, _ = syscall.Write(int(fd), b)
		return true
	})
	return max(n, 0)
}
