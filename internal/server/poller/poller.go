// Package poller, in this commit only, is a control experiment: the same frames and the
// same interface, with a reading and a writing goroutine for each connection on Go's own
// network poller. It keeps no account of unread bytes or of lag, so it is not for use.
package poller

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborline/tideline/internal/frame"
)

const (
	// Above lightFrames in a countWindow, turns are turnGap apart, as the real poller's are.
	countWindow = 10 * time.Millisecond
	lightFrames = 80
	turnGap     = 2 * time.Millisecond

	backloggedBytes = 192 << 10
	congestedBytes  = 2 << 20
	abandonBytes    = 64 << 20
	messageOverhead = 256
	readBytes       = 4 << 10
	urgentReadBytes = 256 << 10
)

// A Handler takes what happens to one connection.
type Handler interface {
	Frame(payload []byte) error
	Receiving()
	Closed(why error)
}

// A Message appends itself to dst, as the payload of a frame.
type Message interface{ Encode(dst []byte) []byte }

// Options describe a connection.
type Options struct {
	MaxFrame int
	Urgent   bool
	Unread   func(change int)
}

// A Socket is an ordinary connection.
type Socket struct{ net.Conn }

// Listener makes Sockets of the connections that it accepts.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Socket{conn}, nil
}

// A Batch is the connections that one turn has sent to.
type Batch []*Conn

// A Poller calls for turns.
type Poller struct {
	arrived       chan struct{}
	frames        atomic.Int64
	paced, closed atomic.Bool
	sent          Batch
}

// New returns a poller that calls turn when frames have arrived.
func New(turn func()) (*Poller, error) {
	p := &Poller{arrived: make(chan struct{}, 1)}
	go p.run(turn)
	return p, nil
}

func (p *Poller) run(turn func()) {
	var began time.Time
	for windowAt := time.Now(); !p.closed.Load(); {
		if p.Paced() {
			time.Sleep(turnGap - time.Since(began))
		} else {
			<-p.arrived
		}
		began = time.Now()
		if elapsed := began.Sub(windowAt); elapsed > countWindow {
			p.paced.Store(time.Duration(p.frames.Swap(0))*countWindow/elapsed > lightFrames)
			windowAt = began
		}
		turn()
	}
}

// Paced reports whether a turn is coming soon, even if nothing arrives.
func (p *Poller) Paced() bool { return p.paced.Load() }

// Lag is not measured.
func (p *Poller) Lag() time.Duration { return 0 }

// Close stops the turns.
func (p *Poller) Close(time.Duration) { p.closed.Store(true) }

// Sent returns the connections that Send has been called on since the last call.
func (p *Poller) Sent() (b Batch) {
	b, p.sent = p.sent, nil
	return b
}

// Write wakes the batch's writers.
func (p *Poller) Write(b Batch) {
	for _, c := range b {
		signal(c.wake)
	}
}

// Adopt starts a connection's goroutines.
func (p *Poller) Adopt(conn net.Conn, o Options, handler func(*Conn) Handler) error {
	c := &Conn{poller: p, options: o, stream: conn, wake: make(chan struct{}, 1)}
	c.handler = handler(c)
	go c.read()
	go c.write()
	return nil
}

// A Conn is an adopted connection.
type Conn struct {
	poller  *Poller
	options Options
	stream  net.Conn
	handler Handler
	frames  frame.Splitter
	wake    chan struct{}
	unsent  atomic.Int64
	closed  atomic.Bool

	mu     sync.Mutex
	outbox []Message
	queued int64
}

func (c *Conn) read() {
	buffer := make([]byte, readBytes)
	if c.options.Urgent {
		buffer = make([]byte, urgentReadBytes)
	}
	for {
		n, err := c.stream.Read(buffer)
		if err == nil {
			err = c.frames.Feed(buffer[:n], c.options.MaxFrame, func(payload []byte, _ bool) error {
				c.poller.frames.Add(1)
				return c.handler.Frame(payload)
			})
		}
		if err != nil {
			c.Close(err)
			return
		}
		signal(c.poller.arrived)
	}
}

func (c *Conn) write() {
	var messages []Message
	var buffer []byte
	for !c.closed.Load() {
		<-c.wake
		c.mu.Lock()
		size := c.queued
		messages, c.outbox, c.queued = c.outbox, messages[:0], 0
		c.mu.Unlock()
		buffer = buffer[:0]
		for _, m := range messages {
			buffer = frame.Append(buffer, m.Encode)
		}
		clear(messages)
		if _, err := c.stream.Write(buffer); err != nil {
			c.Close(err)
		}
		c.unsent.Add(-size)
	}
}

// queue reports whether the outbox was empty.
func (c *Conn) queue(m Message, size int) bool {
	if c.unsent.Add(int64(size)+messageOverhead) > abandonBytes {
		go c.Close(errors.New("too much is unsent"))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbox, c.queued = append(c.outbox, m), c.queued+int64(size)+messageOverhead
	return len(c.outbox) == 1
}

// Send queues a message until the end of the turn.
func (c *Conn) Send(m Message, size int) {
	if c.queue(m, size) {
		c.poller.sent = append(c.poller.sent, c)
	}
}

// SendNow is Send for any goroutine.
func (c *Conn) SendNow(m Message, size int) {
	c.queue(m, size)
	signal(c.wake)
}

// Backlogged reports whether a page or so is unsent.
func (c *Conn) Backlogged() bool { return c.unsent.Load() > backloggedBytes }

// Congested reports whether much is unsent.
func (c *Conn) Congested() bool { return c.unsent.Load() > congestedBytes }

// Backlog returns about how many bytes are queued.
func (c *Conn) Backlog() int { return int(c.unsent.Load()) }

// Drained reports whether the system has taken all that was sent.
func (c *Conn) Drained() bool { return c.closed.Load() || c.unsent.Load() == 0 }

// Partial returns how much of an unfinished frame is held.
func (c *Conn) Partial() int { return c.frames.Partial() }

// Control calls f with the descriptor of a connection that this node has dialled without TLS.
func (c *Conn) Control(f func(fd int)) {
	if socket, ok := c.stream.(*Socket); ok {
		if raw, err := socket.Conn.(syscall.Conn).SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

// Close closes the connection. The first reason counts.
func (c *Conn) Close(why error) {
	if !c.closed.Swap(true) {
		c.stream.Close()
		signal(c.wake)
		c.handler.Closed(why)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
