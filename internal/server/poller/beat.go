package poller

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// gRPC reads each connection on a goroutine of its own, so every packet of a crowd would wake a thread or
// two on cold caches. While rounds are paced for a crowd, those readers are therefore woken together, once
// in a round, and only if they have something to read. See journal/grpc-batches.md.

// longestBeating is how long a reader waits so. It then waits as any other, so idle connections cost nothing.
// That also bounds how late it learns of a deadline, or that its connection is closed.
const longestBeating = 50 * time.Millisecond

// A beat wakes readers together.
type beat struct {
	poller *Poller

	mu      sync.Mutex // guards the rest
	arrived []*beatConn
	running bool
}

// A beatConn is an ordinary connection until paced is set.
type beatConn struct {
	*net.TCPConn
	beat  *beat
	paced atomic.Bool

	// The rest belongs to its reader, or to the beat while that waits.
	fd    int
	until time.Duration
	woken chan struct{}
	// hasMore is set if the last read filled its buffer.
	hasMore bool
}

type beatListener struct {
	net.Listener
	beat *beat
}

// Beating returns a listener whose connections can be given to PaceReads.
func (p *Poller) Beating(l net.Listener) net.Listener { return beatListener{l, &beat{poller: p}} }

func (l beatListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &beatConn{TCPConn: tcp, beat: l.beat}, nil
	}
	return conn, err
}

// PacedListener has the reads of its connections keep the beat, if they came through Beating.
type PacedListener struct{ net.Listener }

// Accept implements net.Listener.
func (l PacedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if socket, err := socketUnder(conn); err == nil {
		if c, ok := socket.Conn.(*beatConn); ok {
			c.paced.Store(true)
		}
	}
	return conn, nil
}

func (c *beatConn) Read(p []byte) (int, error) {
	if c.paced.Load() && !c.hasMore && c.beat.poller.pace.crowded.Load() && c.prepare() {
		c.beat.await(c)
	}
	n, err := c.TCPConn.Read(p)
	c.hasMore = n == len(p)
	return n, err
}

// prepare reports false if the connection is closed. If it closes later, its descriptor may come to be
// another's. The beat only looks at that, so the reader is then at worst woken late.
func (c *beatConn) prepare() bool {
	if c.woken != nil {
		return true
	}
	raw, err := c.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { c.fd = int(fd) }) != nil {
		return false
	}
	c.woken = make(chan struct{}, 1)
	return true
}

func (b *beat) await(c *beatConn) {
	c.until = b.poller.now() + longestBeating
	b.mu.Lock()
	b.arrived = append(b.arrived, c)
	if !b.running {
		b.running = true
		go b.run()
	}
	b.mu.Unlock()
	<-c.woken
}

// run returns once no reader waits.
func (b *beat) run() {
	var waiting []*beatConn
	var polled []unix.PollFd
	for {
		time.Sleep(time.Duration(b.poller.pace.gap.Load()))
		b.mu.Lock()
		waiting = append(waiting, b.arrived...)
		clear(b.arrived)
		b.arrived, b.running = b.arrived[:0], len(waiting) > 0
		b.mu.Unlock()
		if len(waiting) == 0 {
			return
		}
		polled = polled[:0]
		for _, c := range waiting {
			polled = append(polled, unix.PollFd{Fd: int32(c.fd), Events: unix.POLLIN})
		}
		_, err := unix.Poll(polled, 0)
		isOver := (err != nil && err != unix.EINTR) || !b.poller.pace.crowded.Load()
		now, left := b.poller.now(), waiting[:0]
		for i, c := range waiting {
			if isOver || polled[i].Revents != 0 || now > c.until {
				c.woken <- struct{}{}
			} else {
				left = append(left, c)
			}
		}
		clear(waiting[len(left):])
		waiting = left
	}
}
