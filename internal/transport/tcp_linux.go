package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitUnacknowledged makes the kernel fail conn once data has waited for limit.
func limitUnacknowledged(conn net.Conn, limit time.Duration) {
	withSocket(conn, func(fd int) {
		// Without the option, the write timeout does the same job more slowly.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

// sendState reports whether conn has data in flight, and whether TCP has timed
// out on that data and is backing off.
func sendState(conn net.Conn) (inFlight, backingOff bool) {
	withSocket(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			inFlight, backingOff = info.Unacked > 0, info.Retransmits > 0
		}
	})
	return inFlight, backingOff
}

func withSocket(conn net.Conn, f func(fd int)) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
