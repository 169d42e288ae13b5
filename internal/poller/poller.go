// Package poller reads and writes frames on thousands of connections with a few
// goroutines.
//
// Each client sends little, so its messages can't be batched. With a goroutine
// for each connection, every message then costs a wake-up, a read, and another
// read to learn that there is no more. Here one goroutine reads whichever
// connections are ready, once each. When they are busy it does so in rounds, a
// little apart, and everything downstream is batched by those rounds: the node's
// turns, its messages to other nodes, and its syncs.
//
// Writes are gathered in the same way. Send only queues, Flush starts a writer
// for all the connections that were sent to, and a connection that can't take
// more costs nothing until it can.
package poller

import (
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Rounds are roundGap apart while there are more than busyReads in each
	// busyWindow. Below that a request waits for nothing.
	roundGap   = 500 * time.Microsecond
	busyWindow = 10 * time.Millisecond
	busyReads  = 40
	// idleWait is how long the reader sleeps before it checks for Close.
	idleWait = 100 * time.Millisecond
	// A writer takes connsPerTake at a time, and another starts for each connsPerWriter waiting.
	connsPerTake   = 8
	connsPerWriter = 48
)

// A Handler takes what happens to one connection. Its methods must not block.
type Handler interface {
	// Frame may not keep the payload. An error closes the connection.
	Frame(payload []byte) error
	// Receiving is called when bytes have arrived that complete no frame.
	Receiving()
	// Closed is called once. A Frame that is under way may outlast it.
	Closed()
}

// A Poller serves the connections that it has adopted.
type Poller struct {
	maxFrame int
	endRound func(paced bool)
	ready    *readiness
	reading  sync.WaitGroup
	// sent has the connections sent to since the last Flush. It belongs to its caller.
	sent []*Conn

	mu         sync.Mutex // guards the rest
	conns      map[int]*Conn
	closed     bool
	unwritten  []*Conn
	writers    int
	maxWriters int
}

// New returns a poller for frames of at most maxFrame bytes. It calls endRound
// after each batch of them. If paced, it will call it again within about a
// round, whether or not anything arrives.
func New(maxFrame int, endRound func(paced bool)) (*Poller, error) {
	ready, err := newReadiness()
	if err != nil {
		return nil, fmt.Errorf("starting the poller: %w", err)
	}
	p := &Poller{maxFrame: maxFrame, endRound: endRound, ready: ready, conns: map[int]*Conn{}, maxWriters: min(max(runtime.GOMAXPROCS(0)/2, 1), 4)}
	p.reading.Go(p.read)
	return p, nil
}

// Adopt takes over a connection, which is a *Socket or leads to one through
// NetConn methods. From then on only the poller may close it.
func (p *Poller) Adopt(conn net.Conn, handler func(*Conn) Handler) error {
	socket, err := socketUnder(conn)
	if err == nil {
		err = socket.detach()
	}
	if err != nil {
		return err
	}
	c := &Conn{poller: p, socket: socket, stream: conn, blocked: true}
	c.handler = handler(c)
	p.mu.Lock()
	defer p.mu.Unlock()
	// Waiting for room brings a first event at once, in which the stream can
	// give up whatever it has buffered already.
	if err = net.ErrClosed; !p.closed {
		err = p.ready.add(socket.fd)
	}
	if err != nil {
		unix.Close(socket.fd)
		return err
	}
	p.conns[socket.fd] = c
	return nil
}

func (p *Poller) read() {
	var (
		buffer   = make([]byte, 64<<10)
		events   []event
		windowAt time.Time
		reads    int
		paced    bool
	)
	for {
		limit := idleWait
		if paced {
			limit = 0
		}
		events = p.ready.wait(events[:0], limit)
		began := time.Now()
		p.mu.Lock()
		for i := range events {
			events[i].conn = p.conns[events[i].fd]
		}
		closed := p.closed
		p.mu.Unlock()
		if closed {
			return
		}
		for _, e := range events {
			if e.conn != nil {
				e.conn.onReady(e, buffer)
			}
		}

		wasPaced := paced
		if elapsed := began.Sub(windowAt); elapsed > busyWindow {
			windowAt, reads, paced = began, 0, reads > int(busyReads*elapsed/busyWindow)
		}
		if reads += len(events); len(events) > 0 || paced || wasPaced {
			p.endRound(paced)
		}
		if paced {
			sleep(roundGap - time.Since(began))
		}
	}
}

// Flush starts writing what was sent since the last call. Only one goroutine
// may call Send and Flush.
func (p *Poller) Flush() {
	if len(p.sent) > 0 {
		p.schedule(p.sent...)
		clear(p.sent)
		p.sent = p.sent[:0]
	}
}

func (p *Poller) schedule(conns ...*Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unwritten = append(p.unwritten, conns...)
	for p.writers < p.maxWriters && len(p.unwritten) > p.writers*connsPerWriter {
		p.writers++
		go p.write()
	}
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

func (p *Poller) write() {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	var taken [connsPerTake]*Conn
	for {
		p.mu.Lock()
		n := copy(taken[:], p.unwritten)
		if p.unwritten = p.unwritten[n:]; n == 0 {
			p.writers--
		}
		p.mu.Unlock()
		if n == 0 {
			return
		}
		for _, c := range taken[:n] {
			c.write(buffer)
		}
	}
}

// Close gives the writers at most grace to finish, and closes every connection.
func (p *Poller) Close(grace time.Duration) {
	p.mu.Lock()
	p.closed = true
	for end := time.Now().Add(grace); p.writers > 0 && time.Now().Before(end); p.mu.Lock() {
		p.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
	conns := p.conns
	p.conns = nil
	p.mu.Unlock()
	for _, c := range conns {
		c.Close()
	}
	p.reading.Wait()
	p.ready.close()
}
