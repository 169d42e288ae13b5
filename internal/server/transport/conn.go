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

	socket net.Conn
	unread []byte
	kept   bool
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

// Keep stops the Mux from closing the connection when its handler returns. The
// handler must see to it that Close is called later.
func (c *Conn) Keep() { c.kept = true }

// Close implements net.Conn. It skips TLS's goodbye, which could wait for room, and
// which no protocol here needs.
func (c *Conn) Close() error { return c.socket.Close() }

// NetConn returns the connection underneath, as a tls.Conn does.
func (c *Conn) NetConn() net.Conn { return c.Conn }
