package socketio

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"
)

// Resending reports whether TCP has timed out on bytes that are still not
// acknowledged. That tells lost packets from a peer that is slow or frozen,
// whose kernel goes on acknowledging.
func (c *Conn) Resending() (resending bool) {
	conn := c.Conn
	for secured, ok := conn.(*tls.Conn); ok; secured, ok = conn.(*tls.Conn) {
		conn = secured.NetConn() // A tunnel has two layers.
	}
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		// Not Retransmits: a late acknowledgement can clear that, and leave the timer backed off.
		resending = err == nil && info.Backoff > 0 && info.Unacked > 0
	})
	return resending
}
