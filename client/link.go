package client

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/socketio"
)

const (
	// A request is written at once by whoever makes it, which spares a wake-up,
	// unless it follows another within gatherWithin. Then a goroutine sends it,
	// with up to writeBatchBytes of whatever has gathered behind it.
	gatherWithin    = 100 * time.Microsecond
	writeBatchBytes = 64 << 10
	// A slow link can collect writes whose callers have given up and moved on. When it
	// holds this many times what can still be pending, it is cheaper to start afresh.
	backlogFactor = 4
)

var errBacklog = errors.New("the connection can't keep up")

// A link is one of the session's connections. The session never waits for it.
type link struct {
	client *Client
	id     clientcore.LinkID
	cancel context.CancelCauseFunc
	// conn is set before anything is sent, and then never changes.
	conn *socketio.Conn
	// frames belongs to the goroutine that reads.
	frames frame.Splitter
	// lastByte is when part of a response last came, on the session's clock.
	lastByte atomic.Int64

	// The rest is guarded by the client's lock.

	// idle is set while there is a connection and no goroutine sends on it.
	idle, closed bool
	sentAt       time.Duration
	// Writes may be large and many, so everything else, renewals above all, goes first.
	others, writes queue[*api.Request]
	backlog        int // the weight of writes
}

// link returns an open link. There are few, so a list is quicker than a map.
func (c *Client) link(id clientcore.LinkID) *link {
	return c.links[slices.Index(c.linkIDs, id)]
}

func (c *Client) openLink(id clientcore.LinkID, addr string) {
	ctx, cancel := context.WithCancelCause(context.Background())
	l := &link{client: c, id: id, cancel: cancel}
	c.links, c.linkIDs = append(c.links, l), append(c.linkIDs, id)
	go func() {
		err := l.run(ctx, addr)
		c.mu.Lock()
		c.session.Broken(id, err)
		c.dispatch()
	}()
}

func (c *Client) closeLink(id clientcore.LinkID) {
	i := slices.Index(c.linkIDs, id)
	c.links[i].close(ErrClosed)
	c.links, c.linkIDs = slices.Delete(c.links, i, i+1), slices.Delete(c.linkIDs, i, i+1)
}

func (l *link) close(why error) {
	l.closed = true
	l.cancel(why)
}

// run connects, and receives until the link ends.
func (l *link) run(ctx context.Context, addr string) error {
	conn, err := l.client.config.dial(ctx, addr) // The session closes every link, broken or not.
	if err != nil {
		return err
	}
	l.conn = socketio.New(conn)
	go l.sendQueued([]byte(api.SessionPreamble))
	l.cancel(l.conn.ReadAll(l.receive))
	return context.Cause(ctx)
}

func (l *link) receive(b []byte) error {
	err := l.frames.Feed(b, api.MaxResponseBytes, func(payload []byte, own bool) error {
		if !own {
			payload = bytes.Clone(payload) // The response's fields point into it.
		}
		r := new(api.Response)
		if err := r.Decode(payload); err != nil {
			return err
		}
		return l.client.receive(l, r)
	})
	if l.frames.Partial() > 0 {
		l.lastByte.Store(int64(l.client.now()))
	}
	return err
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

func (l *link) send(r *api.Request) {
	weight, now := 0, l.client.now()
	if r.IsOrderedWithWrites() {
		weight = weigh(r.Write.GetEvents(), r.Write.GetHeaders())
	}
	// Renewals fall due in batches. The goroutine that sends them waits for the client's lock, so it gets them all.
	lone := l.idle && now-l.sentAt > gatherWithin && weight < writeBatchBytes && r.Renew == nil
	l.sentAt = now
	if lone {
		l.sendAtOnce(r)
		return
	}
	if r.IsOrderedWithWrites() {
		l.writes.push(r)
	} else {
		l.others.push(r)
	}
	if l.backlog += weight; l.backlog/backlogFactor > max(l.client.config.MaxPendingBytes, api.MaxBatchBytes) {
		l.close(errBacklog)
	}
	if l.idle {
		l.idle = false
		go l.sendQueued(nil)
	}
}

func (l *link) sendAtOnce(r *api.Request) {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	*buffer = frame.AppendMessage((*buffer)[:0], r)
	if n := l.conn.TryWrite(*buffer); n < len(*buffer) {
		l.idle = false
		go l.sendQueued(bytes.Clone((*buffer)[n:]))
	}
}

// sendQueued writes the bytes in first, and then whatever has gathered, until nothing has.
func (l *link) sendQueued(first []byte) {
	var requests []*api.Request
	for batch := first; ; batch = batch[:0] {
		if requests = l.dequeue(requests[:0], len(batch) > 0); len(requests) == 0 && len(batch) == 0 {
			return
		}
		for _, r := range requests {
			batch = frame.AppendMessage(batch, r)
		}
		if _, err := l.conn.Write(batch); err != nil {
			l.cancel(err)
			return
		}
	}
}

// dequeue appends the requests to send next. If there are none, and the caller
// has nothing unsent either, the link is idle.
func (l *link) dequeue(requests []*api.Request, unsent bool) []*api.Request {
	l.client.mu.Lock()
	defer l.client.mu.Unlock()
	for r, ok := l.others.pop(); ok; r, ok = l.others.pop() {
		requests = append(requests, r)
	}
	for until := l.backlog - writeBatchBytes; l.backlog > max(until, 0); {
		r, _ := l.writes.pop()
		requests, l.backlog = append(requests, r), l.backlog-weigh(r.Write.GetEvents(), r.Write.GetHeaders())
	}
	l.idle = len(requests) == 0 && !unsent
	return requests
}
