package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/socketio"
)

const (
	// What one hold of the client's lock sends is written when it ends, by the same goroutine, which
	// spares a wake-up. If it follows the last write within gatherWithin, another goroutine
	// sends it, with up to writeBatchBytes of whatever has gathered behind it.
	gatherWithin    = 100 * time.Microsecond
	writeBatchBytes = 64 << 10
	// A slow link can collect writes whose callers have given up and moved on. When it
	// holds this many times what can still be pending, it is cheaper to start afresh.
	backlogFactor = 4
	// answersAtOnce is how many answers of one read share a hold of the client's lock.
	answersAtOnce = 32
)

var errBacklog = errors.New("the connection can't keep up")

// A link is one of the session's connections. The session never waits for it.
type link struct {
	client *Client
	id     clientcore.LinkID
	addr   string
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
	// unflushed is set while the link is in Client.unflushed.
	unflushed bool
	// held is set while the session keeps the queued requests back.
	held   bool
	sentAt time.Duration
	// Writes may be large and many, so everything else, renewals above all, goes first.
	others, writes queue[*batch]
	backlog        int // the bytes in both
}

// link returns an open link. There are few, so a list is quicker than a map.
func (c *Client) link(id clientcore.LinkID) *link {
	return c.links[slices.Index(c.linkIDs, id)]
}

func (c *Client) openLink(id clientcore.LinkID, addr string) {
	if addr == anyNode {
		addr = c.drawNode()
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	l := &link{client: c, id: id, addr: addr, cancel: cancel}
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
func (l *link) run(ctx context.Context, addr string) (err error) {
	if l.conn, err = l.client.config.dial(ctx, addr); err != nil { // The session closes every link, broken or not.
		return err
	}
	l.conn.Send([]byte(api.SessionPreamble))
	go l.sendQueued()
	l.cancel(l.conn.ReadAll(l.receive))
	return context.Cause(ctx)
}

func (l *link) receive(b []byte) error {
	var answers [answersAtOnce]*api.Response
	count := 0
	err := l.frames.Feed(b, api.MaxResponseBytes, func(payload []byte, own bool) (err error) {
		if !own {
			payload = bytes.Clone(payload) // The response's fields point into it.
		}
		r := responses.Get()
		if err := r.Decode(payload); err != nil {
			return err
		}
		if answers[count], count = r, count+1; count == len(answers) {
			count, err = 0, l.client.receive(l, answers[:])
		}
		return err
	})
	if l.frames.Partial() > 0 {
		l.lastByte.Store(int64(l.client.now()))
	}
	if count > 0 {
		err = cmp.Or(l.client.receive(l, answers[:count]), err)
	}
	return err
}

// send encodes r, so the link keeps nothing of it.
func (l *link) send(r *api.Request) {
	if l.closed {
		return
	}
	lane := &l.others
	if r.IsOrderedWithWrites() {
		lane = &l.writes
	}
	if l.enqueue(lane, r); l.backlog/backlogFactor > max(l.client.config.MaxPendingBytes, api.MaxBatchBytes) {
		l.close(errBacklog)
	}
	l.flushSoon()
}

// hold implements clientcore.World.Hold.
func (l *link) hold(hold bool) {
	l.held = hold
	l.flushSoon()
}

func (l *link) flushSoon() {
	if l.idle && !l.unflushed && !l.held && l.backlog > 0 {
		l.unflushed, l.client.unflushed = true, append(l.client.unflushed, l)
	}
}

// flush must end each hold of the lock in which the session may have sent something. Requests that
// have one cause, such as renewals that fall due or work that a new route moves, then share a packet.
func (c *Client) flush() {
	for _, l := range c.unflushed {
		now := c.now()
		lone := now-l.sentAt > gatherWithin && l.backlog < writeBatchBytes
		if l.unflushed, l.sentAt = false, now; !l.closed && (!lone || !l.sendAll()) {
			l.idle = false
			go l.sendQueued()
		}
	}
	clear(c.unflushed)
	c.unflushed = c.unflushed[:0]
}

// sendAll writes all that is queued without waiting, and reports whether the socket had room for it.
func (l *link) sendAll() bool {
	all := l.pop()
	for b := l.pop(); b != nil; b = l.pop() {
		*all = append(*all, *b...)
		b.recycle()
	}
	defer all.recycle()
	return l.conn.Send(*all)
}

func (l *link) enqueue(lane *queue[*batch], r *api.Request) {
	b, ok := lane.last()
	if !ok || len(*b) >= writeBatchBytes {
		b = batches.Get()
		lane.push(b)
	}
	before := len(*b)
	*b = frame.AppendMessage(*b, r)
	l.backlog += len(*b) - before
}

// sendQueued writes whatever has gathered, until nothing has.
func (l *link) sendQueued() {
	err := l.conn.Flush()
	for err == nil {
		b := l.dequeue()
		if b == nil {
			return
		}
		err = l.conn.Write(*b)
		b.recycle()
	}
	l.cancel(err)
}

// dequeue returns the batch to send next. If there is none, the link is idle.
func (l *link) dequeue() *batch {
	l.client.mu.Lock()
	defer l.client.mu.Unlock()
	b := l.pop()
	if l.idle = b == nil; !l.idle {
		l.sentAt = l.client.now()
	}
	return b
}

// pop returns the batch to send next, or nil.
func (l *link) pop() *batch {
	if l.backlog == 0 {
		return nil
	}
	b, ok := l.others.pop()
	if !ok {
		b, _ = l.writes.pop()
	}
	l.backlog -= len(*b)
	return b
}
