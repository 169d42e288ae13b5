package faults

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// useEveryPort lets a socket take any local port. Linux otherwise tries all the even ones first, so from about 14,000
// connections to one address each dial costs over a millisecond of CPU. Any range turns that off, and this one excludes no port.
func useEveryPort(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, 1) // An older kernel is only slower.
	})
}
