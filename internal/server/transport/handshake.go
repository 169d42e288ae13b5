package transport

import (
	"net"
	"os"
	"time"

	"github.com/harborline/tideline/internal/socketio"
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
	tokens  *turnstile
	holding bool
	// answered is set once the node has done the costly part, and sent its half.
	answered bool
	turns    int
	// heat is its address's class.
	heat    rank
	timeout *time.Timer
	// dropped is closed if the node has hung up to make room. Without it, a flood would leave
	// any number of handshakes waiting for a token.
	dropped <-chan struct{}
}

func newPacedConn(conn net.Conn, tokens *turnstile) *pacedConn {
	c := &pacedConn{Conn: conn, tokens: tokens, heat: tokens.sources.note(conn.RemoteAddr()), timeout: time.NewTimer(OpeningTimeout)}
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
	if err := c.acquire(); err != nil {
		return 0, err
	}
	// One that has been answered may have sent all that it had, and closed its side.
	if !c.answered && socketio.HungUp(c.Conn) {
		return 0, net.ErrClosed
	}
	return n, nil
}

func (c *pacedConn) rank() rank {
	switch {
	case c.turns > usualTurns:
		return dragging
	case c.answered:
		return begun
	}
	return fresh + c.heat
}

func (c *pacedConn) acquire() (err error) {
	c.turns++
	turn, leave := c.tokens.join(c.rank())
	select {
	case <-turn:
		c.holding = true
		return nil
	case <-c.dropped:
		err = net.ErrClosed
	case <-c.timeout.C:
		err = os.ErrDeadlineExceeded
	}
	leave()
	return err
}

func (c *pacedConn) Write(p []byte) (int, error) {
	if c.tokens != nil {
		c.release()
		c.answered = true
	}
	return c.Conn.Write(p)
}

func (c *pacedConn) release() {
	if c.holding {
		c.holding = false
		c.tokens.release()
	}
}

// finish says that the handshake is over.
func (c *pacedConn) finish() {
	c.release()
	c.timeout.Stop()
	c.tokens = nil
}
