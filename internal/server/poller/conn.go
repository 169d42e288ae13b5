package poller

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/frame"
)

const (
	// backloggedBytes unsent make a connection Backlogged, and congestedBytes Congested.
	// abandonBytes close it: its other end doesn't read.
	backloggedBytes = 192 << 10
	congestedBytes  = 2 << 20
	abandonBytes    = 64 << 20
	// messageOverhead is added to a message's size, so that small ones are bounded too.
	messageOverhead = 256
	writeBatchBytes = 256 << 10
	// A round reads only so much from one connection, so that it can't starve the others.
	readBytes       = 256 << 10
	urgentReadBytes = 2 << 20
)

var errAbandoned = errors.New("too much is unsent")

// A Message appends itself to dst, as the payload of a frame.
type Message interface{ Encode(dst []byte) []byte }

// A Conn is an adopted connection.
type Conn struct {
	poller  *Poller
	handler Handler
	options Options
	// frames and countedIn belong to the round that is reading. countedIn is the
	// last window of the pace in which the connection was counted.
	frames    frame.Splitter
	countedIn uint64
	// behind belongs to that round too, and is set while the connection is in poller.behindSince.
	// listedAt is that of the last listing that had it.
	behind   bool
	listedAt time.Duration
	// unsent is the size of the outbox.
	unsent atomic.Int64

	mu        sync.Mutex // guards outbox, scheduled and abandoned
	outbox    []outgoing
	scheduled bool
	// abandoned is why a message has been dropped. None may follow it.
	abandoned error

	// io guards the rest, and keeps the descriptor from being closed while in use.
	io      sync.Mutex
	socket  *Socket
	stream  net.Conn
	writing []outgoing
	// unread is the sum of what Options.Unread has been told.
	unread int
	// blocked is set while the connection waits for room in the socket.
	blocked, closed bool
}

type outgoing struct {
	message Message
	size    int64
}

// Send queues a message of about size bytes, which must not change afterwards,
// and puts the connection in the next Batch. It is for the owner's turns.
func (c *Conn) Send(m Message, size int) {
	switch b := c.poller.sent; {
	case !c.queue(m, size):
	case c.options.Urgent:
		b.urgent = append(b.urgent, c)
	default:
		b.others = append(b.others, c)
	}
}

// SendNow is Send for any goroutine, and needs no Batch.
func (c *Conn) SendNow(m Message, size int) {
	if c.queue(m, size) {
		c.poller.schedule(c)
	}
}

// queue reports whether the caller must have the connection written.
func (c *Conn) queue(m Message, bytes int) (schedule bool) {
	size := int64(bytes) + messageOverhead
	c.mu.Lock()
	defer c.mu.Unlock()
	// Only the backlog counts, so that one answer of any size gets through.
	if c.abandoned == nil && c.unsent.Load() > abandonBytes {
		c.abandoned = errAbandoned
	}
	if c.abandoned == nil {
		c.unsent.Add(size)
		c.outbox = append(c.outbox, outgoing{m, size})
	}
	schedule, c.scheduled = !c.scheduled, true
	return schedule
}

// Backlogged reports whether so much is unsent that a page of history would only stand in the way.
func (c *Conn) Backlogged() bool { return c.unsent.Load() > backloggedBytes }

// Congested reports whether so much is unsent that what can wait should.
func (c *Conn) Congested() bool { return c.unsent.Load() > congestedBytes }

// Backlog returns about how many bytes are queued.
func (c *Conn) Backlog() int { return int(c.unsent.Load()) }

// Drained reports whether the system has taken all that was sent.
func (c *Conn) Drained() bool {
	c.io.Lock()
	defer c.io.Unlock()
	return c.closed || c.unsent.Load() == 0 && !c.socket.full()
}

// Control calls f with the socket's descriptor, unless that is closed.
func (c *Conn) Control(f func(fd int)) {
	c.io.Lock()
	defer c.io.Unlock()
	if !c.closed {
		f(c.socket.fd)
	}
}

// Partial returns how much of an unfinished frame is held. It is for Handler.Receiving.
func (c *Conn) Partial() int { return c.frames.Partial() }

func (c *Conn) write(buffer *[]byte) {
	c.io.Lock()
	c.mu.Lock()
	c.writing = append(c.writing, c.outbox...)
	clear(c.outbox)
	c.outbox, c.scheduled = c.outbox[:0], false
	err := c.abandoned
	c.mu.Unlock()
	if err == nil {
		err = c.writeOut(buffer)
		c.reportUnread()
	}
	c.io.Unlock()
	if err != nil {
		c.Close(err)
	}
}

// reportUnread needs c.io. It costs nothing while the other end keeps up.
func (c *Conn) reportUnread() {
	unread := 0
	if c.socket.full() {
		unread = int(c.unsent.Load()) + len(c.socket.unwritten)
	}
	if unread != c.unread && c.options.Unread != nil {
		c.options.Unread(unread - c.unread)
		c.unread = unread
	}
}

// writeOut writes until nothing is left or the socket is full.
func (c *Conn) writeOut(buffer *[]byte) error {
	done := 0
	err := c.socket.drain()
	for err == nil && !c.socket.full() && done < len(c.writing) {
		batch, size := (*buffer)[:0], int64(0)
		for ; done < len(c.writing) && len(batch) < writeBatchBytes; done++ {
			batch, size = frame.Append(batch, c.writing[done].message.Encode), size+c.writing[done].size
		}
		_, err = c.stream.Write(batch)
		c.unsent.Add(-size)
		if cap(batch) <= 16*writeBatchBytes {
			*buffer = batch
		}
	}
	clear(c.writing[:done])
	if done == len(c.writing) {
		c.writing = c.writing[:0]
	} else {
		c.writing = c.writing[done:]
	}
	if err != nil {
		return err
	}
	return c.awaitRoom(c.socket.full())
}

// awaitRoom says whether the poller is to report room in the socket. It needs c.io.
func (c *Conn) awaitRoom(blocked bool) error {
	if c.closed || c.blocked == blocked {
		return nil
	}
	c.blocked = blocked
	return c.poller.ready.awaitRoom(c.socket.fd, c.options.Urgent, blocked)
}

// onRoom leaves the connection to a courier. Until that has run, the same news
// would keep the rounds spinning, and on one core they would keep it from running.
func (c *Conn) onRoom() {
	c.io.Lock()
	err := c.awaitRoom(false)
	c.io.Unlock()
	if err != nil {
		c.Close(err)
		return
	}
	c.poller.schedule(c)
}

// onReady reads the connection until it has nothing more, or has had its allowance.
func (c *Conn) onReady(e event, buffer []byte) {
	if e.writable {
		c.onRoom()
	}
	allowance := readBytes
	if c.options.Urgent {
		allowance = urgentReadBytes
	}
	for fresh, late := true, false; ; fresh = false {
		c.io.Lock()
		n, err := 0, net.ErrClosed
		if !c.closed {
			if fresh {
				c.socket.allowance = allowance
			}
			if late {
				// The loop goes on, because TLS may have buffered bytes that no event would announce.
				c.socket.allowance = 0
			}
			n, err = c.read(buffer)
		}
		c.io.Unlock()
		if n > 0 {
			err = cmp.Or(c.cutFrames(buffer[:n]), err)
			late = !c.options.Urgent && c.poller.countRead(n)
		}
		if err != nil {
			if !errors.Is(err, errLater) {
				c.Close(err)
			}
			return
		}
	}
}

// read needs c.io. TLS answers a key update by itself, past the outbox and its bound.
func (c *Conn) read(buffer []byte) (int, error) {
	before := len(c.socket.unwritten)
	n, err := c.stream.Read(buffer)
	if len(c.socket.unwritten) > before {
		c.reportUnread()
	}
	if len(c.socket.unwritten) > max(before, abandonBytes) {
		return 0, errAbandoned
	}
	return n, err
}

// cutFrames hands the frames that b completes to the handler, and counts them for the pace.
func (c *Conn) cutFrames(b []byte) error {
	if !c.options.Urgent {
		c.poller.pace.countClient(c)
	}
	frames := &c.poller.pace.frames
	before, continued := *frames, c.Partial() > 0
	err := c.frames.Feed(b, c.options.MaxFrame, func(payload []byte, _ bool) error {
		*frames++
		return c.handler.Frame(payload)
	})
	if err == nil && continued && *frames == before {
		c.handler.Receiving()
	}
	return err
}

// Close drops what is unsent and closes the connection. The first reason counts.
func (c *Conn) Close(why error) {
	c.mu.Lock()
	why = cmp.Or(c.abandoned, why, net.ErrClosed)
	c.abandoned, c.outbox = why, nil
	c.mu.Unlock()

	c.io.Lock()
	already := c.closed
	if !already {
		// The bytes are dropped now, since queues may point to a closed Conn for a while.
		c.closed, c.writing, c.socket.unwritten = true, nil, nil
		p := c.poller
		p.mu.Lock()
		if p.conns != nil {
			p.conns[c.socket.fd] = nil
		}
		p.ready.remove(c.socket.fd, c.options.Urgent)
		p.mu.Unlock()
		unix.Close(c.socket.fd)
	}
	c.io.Unlock()
	if !already {
		c.handler.Closed(why)
	}
}
