package transport

import (
	"net"
	"slices"
)

// A Conn is a connection that a Mux has accepted, inside its TLS if it has any.
type Conn struct {
	net.Conn
	// Trusted is set if the caller showed a node's certificate, or if there is no
	// TLS, and so no way to tell.
	Trusted bool

	socket  net.Conn
	unread  []byte
	release func()
	kept    bool
}

// Unread puts bytes back, to be read next.
func (c *Conn) Unread(b []byte) { c.unread = slices.Concat(b, c.unread) }

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// Keep stops the Mux from closing the connection when its handler returns. Whoever
// closes the socket then calls release.
func (c *Conn) Keep() (release func()) {
	c.kept = true
	return c.release
}

// Close implements net.Conn. It skips TLS's goodbye, which could wait for room, and
// which no protocol here needs.
func (c *Conn) Close() error {
	defer c.release()
	return c.socket.Close()
}

// NetConn returns the connection underneath, as a tls.Conn does.
func (c *Conn) NetConn() net.Conn { return c.Conn }
