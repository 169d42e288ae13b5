package transport

import (
	"net"
	"os"
	"time"
)

// A pacedConn lies under TLS, and lets its handshake compute only while it has one of a few
// tokens. Go's scheduler has no priorities, so a crowd of handshakes would otherwise keep
// heartbeats waiting for a thread, and the node would be taken for silent.
//
// A handshake computes between its reads. It has no token while it waits for the network,
// so a slow client holds up nobody.
type pacedConn struct {
	net.Conn
	// tokens is nil once the handshake is over.
	tokens  chan struct{}
	holding bool
	timeout *time.Timer
	// dropped is closed if the node has hung up to make room. Without it, a flood would leave
	// any number of handshakes waiting for a token.
	dropped <-chan struct{}
}

func newPacedConn(conn net.Conn, tokens chan struct{}) *pacedConn {
	c := &pacedConn{Conn: conn, tokens: tokens, timeout: time.NewTimer(OpeningTimeout)}
	if guarded, ok := conn.(interface{ Dropped() <-chan struct{} }); ok {
		c.dropped = guarded.Dropped()
	}
	return c
}

// NetConn returns the connection underneath, as a tls.Conn does.
func (c *pacedConn) NetConn() net.Conn { return c.Conn }

func (c *pacedConn) Read(p []byte) (int, error) {
	c.release()
	n, err := c.Conn.Read(p)
	if c.tokens == nil || err != nil {
		return n, err
	}
	select {
	case c.tokens <- struct{}{}:
		c.holding = true
		return n, nil
	case <-c.dropped:
		return 0, net.ErrClosed
	case <-c.timeout.C:
		return 0, os.ErrDeadlineExceeded
	}
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.release()
	return c.Conn.Write(p)
}

func (c *pacedConn) release() {
	if c.holding {
		c.holding = false
		<-c.tokens
	}
}

// finish says that the handshake is over.
func (c *pacedConn) finish() {
	c.release()
	c.timeout.Stop()
	c.tokens = nil
}
