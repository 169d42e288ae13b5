package client

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/session"
)

const (
	readBufferBytes = 8 << 10
	// writeBatchBytes is how much a link gathers for one system call.
	writeBatchBytes = 64 << 10
)

// A link is one of the session's connections. The session never waits for it:
// requests are queued, and the link's own goroutine sends them.
type link struct {
	client   *Client
	id       session.LinkID
	cancel   context.CancelCauseFunc
	wake     chan struct{}
	lastByte atomic.Int64 // a time on the session's clock

	mu sync.Mutex // guards the rest
	// Writes may be large and many, so everything else, renewals above all, goes first.
	urgent, writes queue[*api.Request]
	backlog        int // the weight of writes
}

// A slow link can collect writes whose callers have given up and moved on. When it
// holds this many times what can still be pending, it is cheaper to start afresh.
const backlogFactor = 4

var errBacklog = errors.New("the connection can't keep up")

func (c *Client) openLink(id session.LinkID, addr, via string) {
	ctx, cancel := context.WithCancelCause(context.Background())
	l := &link{client: c, id: id, cancel: cancel, wake: make(chan struct{}, 1)}
	c.links[id] = l
	go func() {
		err := l.run(ctx, addr, via)
		c.mu.Lock()
		c.session.Broken(id, err)
		c.dispatch()
	}()
}

func (c *Client) closeLink(id session.LinkID) {
	c.links[id].cancel(ErrClosed)
	delete(c.links, id)
}

// run connects, and receives until the link ends.
func (l *link) run(ctx context.Context, addr, via string) error {
	conn, err := l.client.config.dial(ctx, addr, via) // The session closes every link, broken or not.
	if err != nil {
		return err
	}
	go l.sendQueued(ctx, conn)
	l.cancel(l.receiveAll(bufio.NewReaderSize(&watchedConn{conn, l}, readBufferBytes)))
	return context.Cause(ctx)
}

func (l *link) receiveAll(conn io.Reader) error {
	for {
		payload, err := frame.Read(conn, api.MaxResponseBytes)
		if err != nil {
			return err
		}
		// The payload is this response's alone, so its fields can point into it.
		r := new(api.Response)
		if err := r.Decode(payload); err != nil {
			return err
		}
		l.client.receive(l.id, r)
	}
}

func (l *link) enqueue(r *api.Request) {
	l.mu.Lock()
	if r.Write == nil {
		l.urgent.push(r)
	} else {
		l.writes.push(r)
		l.backlog += weigh(r.Write.Events)
	}
	hopeless := l.backlog/backlogFactor > max(l.client.config.MaxPendingBytes, api.MaxBatchBytes)
	l.mu.Unlock()
	if hopeless {
		l.cancel(errBacklog)
	}
	signal(l.wake)
}

// dequeue returns the request to send next, or nil.
func (l *link) dequeue() *api.Request {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r, ok := l.urgent.pop(); ok {
		return r
	}
	r, ok := l.writes.pop()
	if ok {
		l.backlog -= weigh(r.Write.Events)
	}
	return r
}

// sendQueued writes whatever has gathered, so batches grow with the load.
func (l *link) sendQueued(ctx context.Context, conn net.Conn) {
	for batch := []byte(api.SessionPreamble); ; batch = batch[:0] {
		for len(batch) < writeBatchBytes {
			r := l.dequeue()
			if r == nil {
				break
			}
			batch = frame.AppendMessage(batch, r)
		}
		if len(batch) == 0 {
			select {
			case <-l.wake:
				continue
			case <-ctx.Done():
				return
			}
		}
		if _, err := conn.Write(batch); err != nil {
			l.cancel(err)
			return
		}
		if cap(batch) > 2*writeBatchBytes {
			batch = nil // One huge write shouldn't pin its buffer for good.
		}
	}
}

// A watchedConn notes when bytes last arrived.
type watchedConn struct {
	net.Conn
	link *link
}

func (c *watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.link.lastByte.Store(int64(c.link.client.now()))
	}
	return n, err
}

// signal leaves a token in a channel with room for one, without waiting.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
