package socketio

import (
	"crypto/tls"
	"net"
	"sync"
	"syscall"
)

// A Conn is a connection that can be written without waiting, and that holds no
// buffer while it waits to read. Both need plain TCP. Over anything else, such as
// TLS, TryWrite writes nothing and ReadAll keeps a small buffer.
type Conn struct {
	net.Conn
	raw syscall.RawConn // or nil

	// These are TryWrite's, kept here so that it allocates nothing.
	try     func(fd uintptr)
	unsent  []byte
	written int
}

// New wraps conn.
func New(conn net.Conn) *Conn {
	c := &Conn{Conn: conn}
	if tcp, ok := conn.(*net.TCPConn); ok && supported {
		c.raw, _ = tcp.SyscallConn() // It fails only for a nil connection.
	}
	c.try = func(fd uintptr) { c.written, _ = Write(fd, c.unsent) }
	return c
}

// TryWrite writes as much of p as it can without waiting. An error is left for
// the Write of the rest to find. Calls must not overlap, with Write either.
func (c *Conn) TryWrite(p []byte) int {
	if c.written = 0; c.raw != nil {
		c.unsent = p
		_ = c.raw.Control(c.try)
		c.unsent = nil
	}
	return c.written
}

// Resending reports whether TCP is resending on the socket beneath c: see SendState.
func (c *Conn) Resending() (resending bool) {
	conn := c.Conn
	if secured, ok := conn.(*tls.Conn); ok {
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
func (c *Conn) ReadAll(take func([]byte) error) (err error) {
	if c.raw == nil {
		return c.readBuffered(take)
	}
	closed := c.raw.Read(func(fd uintptr) (done bool) {
		buffer := buffers.Get().(*[bufferBytes]byte)
		defer buffers.Put(buffer)
		for n := 0; err == nil; err = take(buffer[:n]) {
			if n, err = Read(fd, buffer[:]); n == 0 {
				break
			}
		}
		return err != nil
	})
	if closed != nil {
		return closed
	}
	return err
}

func (c *Conn) readBuffered(take func([]byte) error) error {
	for buffer := make([]byte, 16<<10); ; {
		n, err := c.Read(buffer)
		if n > 0 {
			if err := take(buffer[:n]); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}
