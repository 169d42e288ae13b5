package socketio

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

// A Conn is a client's connection, with or without TLS. It can be written without
// waiting, and holds no read buffer while it is idle. Both need a TCP socket: over
// any other net.Conn, Send leaves everything for Flush, and ReadAll keeps a small buffer.
//
// Calls of Send, Flush and Write must not overlap. ReadAll may run beside them.
type Conn struct {
	socket  socket
	secured *tls.Conn // or nil
}

// New wraps conn. Closing conn ends every call.
func New(conn net.Conn) *Conn {
	c := new(Conn)
	c.socket.init(conn)
	return c
}

// Secure makes a TLS handshake. It must come before any other call.
func (c *Conn) Secure(config *tls.Config) error {
	c.secured, c.socket.handshaking = tls.Client(&c.socket, config), true
	defer func() { c.socket.handshaking = false }()
	return c.secured.Handshake()
}

// Send takes all of p without waiting. It reports whether the socket has it all.
// If not, the caller must Flush, which also returns any error.
func (c *Conn) Send(p []byte) (sent bool) {
	if c.secured == nil {
		_, _ = c.socket.Write(p) // It keeps what it can't write.
	} else if _, err := c.secured.Write(p); err != nil {
		c.socket.fail(err)
	}
	return c.socket.isFlushed()
}

// Flush waits until the socket has all that Send took.
func (c *Conn) Flush() error { return c.socket.flush() }

// Write sends p, and waits until the socket has it. Send copies what doesn't fit, so it gets p in pieces.
func (c *Conn) Write(p []byte) error {
	for piece := range slices.Chunk(p, bufferBytes) {
		if c.Send(piece) {
			continue
		}
		if err := c.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// DelayAcks says whether TCP's acknowledgements should wait for a write to carry them. That saves
// a packet for most reads, and costs a system call for each. Any goroutine may call it.
func (c *Conn) DelayAcks(delay bool) { c.socket.delaysAcks.Store(delay) }

// Resending reports whether TCP is resending on the socket beneath c: see SendState.
func (c *Conn) Resending() (resending bool) {
	conn := c.socket.Conn
	if secured, ok := conn.(*tls.Conn); ok { // The caller's own dialer made it.
		conn = secured.NetConn()
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
		_ = raw.Control(func(fd uintptr) { _, resending = SendState(fd) })
	}
	return resending
}

// DropUnsentOnClose is for a connection that carries renewals. Otherwise the kernel
// goes on resending after it is closed, and when the network heals, a renewal that
// is many seconds old gives a dead holder's lease another term.
func DropUnsentOnClose(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // It fails only if the connection has ended.
	}
}

const bufferBytes = 256 << 10

// buffers are shared, so the one that a read gets is probably in the cache.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// ReadAll gives take all that arrives, until either fails. take may not keep the bytes.
func (c *Conn) ReadAll(take func([]byte) error) error {
	if c.secured == nil {
		return c.socket.readAll(take)
	}
	// The handshake may have read records beyond its own.
	if err := c.decrypt(nil, take); err != nil {
		return err
	}
	return c.socket.readAll(func(b []byte) error { return c.decrypt(b, take) })
}

// decrypt gives take the text of each TLS record that arrived completes.
func (c *Conn) decrypt(arrived []byte, take func([]byte) error) error {
	text := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(text)
	for c.socket.arrived = arrived; ; {
		n, err := c.secured.Read(text[:])
		if n > 0 {
			if err := take(text[:n]); err != nil {
				return err
			}
		}
		if err == errDrained {
			return nil
		} else if err != nil {
			return err
		}
	}
}
