// Package netloop reads and writes the frames of many TCP connections from one goroutine, with
// no goroutine, lock or read buffer for each. The thin clients and the floor are built on it.
//
// Nothing here waits: the owner calls Read and Flush at a pace of its own. It needs Linux.
// It is not the server's poller, since a yardstick must not change with what it measures.
package netloop

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/socketio"
)

const (
	bufferBytes = 1 << 20
	// maxReads bounds what one connection gets of a Read, so that it can't starve the others.
	maxReads = 16
)

// A Handler hears what happens on one connection.
type Handler interface {
	// OnFrame must not keep the payload. An error closes the connection.
	OnFrame(payload []byte) error
	// OnClose is called once, when the connection has failed or OnFrame has.
	OnClose(error)
}

// A Loop is a set of connections. It is not safe for concurrent use.
type Loop struct {
	readiness *readiness
	conns     map[int32]*Conn // By descriptor.
	unsent    []*Conn         // Those with something in out.
	buffer    []byte
}

// A Conn is a connection in a Loop.
type Conn struct {
	loop    *Loop
	fd      int // -1 once it is closed.
	handler Handler
	in      frame.Splitter
	out     []byte
}

// New returns an empty loop.
func New() (*Loop, error) {
	r, err := newReadiness()
	if err != nil {
		return nil, err
	}
	return &Loop{readiness: r, conns: map[int32]*Conn{}, buffer: make([]byte, bufferBytes)}, nil
}

// Adopt takes a TCP connection away from Go's poller, which would wake a thread for
// every packet. It closes conn, also when it fails.
func (l *Loop) Adopt(conn net.Conn, h Handler) (*Conn, error) {
	defer conn.Close()
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &Conn{loop: l, handler: h}
	var dupErr error
	err = raw.Control(func(fd uintptr) { c.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(err, dupErr); err != nil {
		return nil, err
	}
	if err := l.readiness.add(c.fd); err != nil {
		return nil, errors.Join(err, unix.Close(c.fd))
	}
	l.conns[int32(c.fd)] = c
	return c, nil
}

// Read gives the handlers the frames that have arrived.
func (l *Loop) Read() {
	for fd := range l.readiness.ready {
		if c := l.conns[fd]; c != nil { // A handler may have closed it meanwhile.
			c.failIf(c.read())
		}
	}
}

func (c *Conn) read() error {
	buffer := c.loop.buffer
	for range maxReads {
		n, err := socketio.Read(uintptr(c.fd), buffer)
		if err == nil {
			err = c.in.Feed(buffer[:n], api.MaxResponseBytes, c.take)
		}
		if err != nil || n < len(buffer) {
			return err
		}
	}
	return nil
}

func (c *Conn) take(payload []byte, _ bool) error {
	if c.Closed() {
		return net.ErrClosed
	}
	return c.handler.OnFrame(payload)
}

// Flush writes what has been sent, with one system call for each connection. What a
// socket has no room for waits for the next Flush, without limit.
func (l *Loop) Flush() {
	waiting := 0
	for i := 0; i < len(l.unsent); i++ { // A handler that hears of a failure may send more.
		c := l.unsent[i]
		if c.Closed() {
			continue
		}
		n, err := socketio.Write(uintptr(c.fd), c.out)
		if n > 0 {
			c.out = c.out[:copy(c.out, c.out[n:])]
		}
		if c.failIf(err); len(c.out) > 0 {
			l.unsent[waiting] = c
			waiting++
		}
	}
	l.unsent = l.unsent[:waiting]
}

// Close closes every connection, and tells no handler.
func (l *Loop) Close() {
	for _, c := range l.conns {
		c.Close()
	}
	l.readiness.close()
}

// Send queues a frame of whatever encode appends. It does nothing once c is closed.
func (c *Conn) Send(encode func([]byte) []byte) {
	if c.Closed() {
		return
	}
	if len(c.out) == 0 {
		c.loop.unsent = append(c.loop.unsent, c)
	}
	c.out = frame.Append(c.out, encode)
}

// SendMessage queues a frame of m, followed by fields of the same type that are already encoded.
func (c *Conn) SendMessage(m frame.Message, fields ...byte) {
	c.Send(func(b []byte) []byte { return append(frame.Marshal(b, m), fields...) })
}

// Closed reports whether c has failed or been closed.
func (c *Conn) Closed() bool { return c.fd < 0 }

// Close drops what is unsent, and doesn't tell the handler.
func (c *Conn) Close() {
	if !c.Closed() {
		delete(c.loop.conns, int32(c.fd))
		c.loop.readiness.remove(c.fd)
		_ = unix.Close(c.fd) // The descriptor is gone whatever it returns.
		c.fd, c.out = -1, nil
	}
}

func (c *Conn) failIf(err error) {
	if err != nil && !c.Closed() {
		c.Close()
		c.handler.OnClose(err)
	}
}
