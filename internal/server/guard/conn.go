package guard

import (
	"container/list"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// freeBytes of a partial request, and as many of unread answers, count as part of the
// connection itself. Ordinary traffic stays below that, and so takes no shared lock.
const freeBytes = 32 << 10

const writePieceBytes = 256 << 10

// ErrTooManyConnections means that a caller's account has no room for one more.
var ErrTooManyConnections = errors.New("the token has too many connections to this node")

// Listen returns a listener whose connections are *Conns.
func (g *Guard) Listen(inner net.Listener) net.Listener { return listener{inner, g} }

type listener struct {
	net.Listener
	guard *Guard
}

// Accept makes room for each connection before it takes the next, so that no flood
// can get ahead of the evictions.
func (l listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.guard.FitDescriptors()
		c := &Conn{Conn: socket, dropped: make(chan struct{})}
		c.mu.Lock()
		ok := c.chargeTo(l.guard.strangers, c.hangUp)
		c.mu.Unlock()
		if ok {
			return c, nil
		}
		socket.Close()
	}
}

// A Conn is an accepted connection. It is charged to the strangers' account until it is
// claimed, and from then on to the first caller that showed a token on it.
type Conn struct {
	net.Conn
	// These spare the lock to calls, reads and writes that don't need it.
	claimed, expecting, hasUnread atomic.Bool
	dropped                       chan struct{}
	dropOnce                      sync.Once

	mu     sync.Mutex // guards the rest
	closed bool
	// seat is the connection's hold on its account's Connections.
	seat                         *Reservation
	partial, unread, undelivered meter
	// received counts the bytes that were read while a request was expected, and
	// requests has the count at which each expected request began, oldest first.
	received int
	requests list.List
}

// ConnUnder returns the Conn that conn leads to through NetConn methods, or nil if there is none.
func ConnUnder(conn net.Conn) *Conn {
	for {
		switch c := conn.(type) {
		case *Conn:
			return c
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return nil
		}
	}
}

// NetConn returns the connection underneath, as a tls.Conn does.
func (c *Conn) NetConn() net.Conn { return c.Conn }

// Claim moves a stranger's connection to an account.
// If another caller needs the room, evict is called, and must close the connection
// without blocking. Claiming a connection again does nothing.
func (c *Conn) Claim(a *Account, evict func()) error {
	if c.claimed.Load() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	if !c.claimed.Load() && !c.chargeTo(a, evict) {
		return ErrTooManyConnections
	}
	c.claimed.Store(true)
	return nil
}

func (c *Conn) chargeTo(a *Account, evict func()) bool {
	seat := a.acquire(Connections, 1, evict)
	if seat == nil {
		return false
	}
	c.release()
	c.seat = seat
	c.partial.hold, c.unread.hold = a.NewWaitingReservation(Requests, evict), a.NewWaitingReservation(Answers, evict)
	c.undelivered.hold = a.NewWaitingReservation(Deliveries, evict)
	return true
}

func (c *Conn) release() {
	if c.seat != nil {
		c.seat.Close()
		c.partial.hold.Close()
		c.unread.hold.Close()
		c.undelivered.hold.Close()
	}
}

// hangUp closes the socket. The server that reads it then fails, and calls Close.
func (c *Conn) hangUp() {
	c.Conn.Close()
	c.dropOnce.Do(func() { close(c.dropped) })
}

// Dropped is closed once the guard has hung up to make room.
func (c *Conn) Dropped() <-chan struct{} { return c.dropped }

// Close closes the socket, and gives back all that the connection was charged.
func (c *Conn) Close() error {
	err := c.Conn.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	c.release()
	return err
}

// ExpectRequest charges what is read from now on as a partial request, until arrived is
// called. That returns how many bytes it was, and may be called again.
//
// gRPC doesn't say how much it has buffered for each call. But unfinished calls can't
// hold more than the connection has received since the oldest of them began.
func (c *Conn) ExpectRequest() (arrived func() int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	began := c.received
	request := c.requests.PushBack(began)
	c.expecting.Store(true)
	return func() int {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.requests.Remove(request)
		c.expecting.Store(c.requests.Len() > 0)
		c.chargePartial()
		return c.received - began
	}
}

// Read implements net.Conn.
func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.receive(n)
	return n, err
}

// receive charges n bytes to the requests that are expected.
func (c *Conn) receive(n int) {
	if c.expecting.Load() {
		c.mu.Lock()
		c.received += n
		c.chargePartial()
		c.partial.moved()
		c.mu.Unlock()
	}
}

// Write implements net.Conn. It goes in pieces, to tell a slow reader from one that has stalled.
func (c *Conn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, writePieceBytes) {
		n, err := c.Conn.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
		if c.hasUnread.Load() {
			c.mu.Lock()
			c.unread.moved()
			c.undelivered.moved()
			c.mu.Unlock()
		}
	}
	return written, nil
}

func (c *Conn) chargePartial() {
	bytes := 0
	if oldest := c.requests.Front(); oldest != nil {
		bytes = c.received - oldest.Value.(int)
	}
	c.partial.set(bytes)
}

// AddUnread charges n bytes as unread answers, or gives them back if n is negative.
// If there is no room, the connection is closed.
func (c *Conn) AddUnread(n int) { c.add(&c.unread, n) }

// AddUndelivered is AddUnread for Deliveries.
func (c *Conn) AddUndelivered(n int) { c.add(&c.undelivered, n) }

func (c *Conn) adderFor(delivery bool) func(n int) {
	if delivery {
		return c.AddUndelivered
	}
	return c.AddUnread
}

func (c *Conn) add(m *meter, n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m.set(m.bytes + n)
	c.hasUnread.Store(max(c.unread.bytes, c.undelivered.bytes) > freeBytes)
	if n < 0 {
		c.unread.moved()
		c.undelivered.moved()
	}
}

// A meter charges a hold for a connection's bytes beyond freeBytes.
type meter struct {
	hold  *Reservation
	bytes int
}

func (m *meter) moved() {
	if m.bytes > freeBytes {
		m.hold.Moved()
	}
}

// set evicts the meter's own connection if there is no room.
func (m *meter) set(bytes int) {
	charged := max(m.bytes, bytes) > freeBytes
	m.bytes = bytes
	if charged && !m.hold.Resize(max(bytes-freeBytes, 0)) {
		m.hold.evict()
	}
}
