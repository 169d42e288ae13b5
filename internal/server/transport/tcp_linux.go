package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged makes the kernel fail a socket once data has waited for limit.
func limitUnacknowledged(fd int, limit time.Duration) {
	// Without the option, TCP's own limits do the same job more slowly.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
}
