package socketio

import (
	"net"
	"syscall"
)

// HungUp reports whether the other end has closed the socket under conn, though
// what it sent before may be unread. It is false where the system doesn't tell.
func HungUp(conn net.Conn) (gone bool) {
	switch c := conn.(type) {
	case interface{ NetConn() net.Conn }:
		return HungUp(c.NetConn())
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { gone = hungUp(fd) }) // It fails only if conn is closed.
		}
	}
	return gone
}
