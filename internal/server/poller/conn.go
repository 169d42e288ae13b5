package poller

import (
	"bytes"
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
	readBytes     = 256 << 10
	peerReadBytes = 2 << 20
	// inputBytes is the most that one read takes.
	inputBytes = 64 << 10
	// freezeBytes is the size below which a message that must wait is encoded at once.
	freezeBytes = 64 << 10
)

var errAbandoned = errors.New("too much is unsent")

// A Message appends itself to dst, as the payload of a frame.
type Message interface{ Encode(dst []byte) []byte }

// A Sharing message points into buffers that may be far larger than it is, whatever its own size.
type Sharing interface{ SharesMemory() }

// A frozen message has been encoded already.
type frozen []byte

func (f frozen) Encode(dst []byte) []byte { return append(dst, f...) }

// A Conn is an adopted connection.
type Conn struct {
	set *set
	// unsent is the size of all that has been sent and not yet given to the socket.
	unsent atomic.Int64
	// abandoned is set once a message has been dropped. None may follow it.
	abandoned atomic.Bool
	// holding is set from Hold to Release. It belongs to the owner's turns, which touch only the fields so far.
	holding bool

	handler Handler
	options Options
	// layers is for prefetching.
	layers [4]any

	// These belong to the thread that serves the set.
	frames frame.Splitter
	// countedIn is the last window of the pace in which the connection was counted.
	countedIn uint64
	// ways takes its place once the client has named another node.
	ways *ways
	// behind is set while the connection is in set.behindSince. listedAt is that of the last listing that had it.
	behind   bool
	listedAt time.Duration
	// outbox waits to be encoded. Its first settled messages have been through freeze.
	outbox  []outgoing
	settled int
	// held has what was sent while holding, and goes to the outbox when that ends.
	held []outgoing
	// listed is set while the connection is in set.writable.
	listed bool

	// io guards the rest, and keeps the descriptor from being closed while in use.
	io     sync.Mutex
	socket *Socket
	stream net.Conn
	// unread is the sum of what Options.Unread has been told.
	unread int
	// blocked is set while the connection waits for room in the socket.
	blocked, closed bool
}

type outgoing struct {
	message Message
	size    int64
}

// Set returns the number of an ordinary connection's set, which is less than MaxSets. The
// handlers of one set, and Config.Read for it, are never called at once, except for Closed.
func (c *Conn) Set() int { return c.set.number }

// Send queues a message of about size bytes, which must not change afterwards.
// It is for the owner's turns, and the message leaves when the turn has ended.
func (c *Conn) Send(m Message, size int) {
	l := c.letter(m, size)
	if c.holding && l.message != nil {
		l.kind = toHold
	}
	c.set.send(l)
}

// Hold keeps back what Send is given, until Release. It counts as unsent meanwhile. Both are for the owner's turns.
func (c *Conn) Hold() { c.holding = true }

// Release lets what was held leave when the turn has ended, in one write if it fits.
func (c *Conn) Release() {
	c.holding = false
	c.set.send(letter{to: c, kind: releasing})
}

// SendNow is Send for any goroutine.
func (c *Conn) SendNow(m Message, size int) { c.set.postNow(c.letter(m, size)) }

// Interject writes a small message from the caller's goroutine, ahead of any that are queued.
// It drops the message if the socket has no room.
func (c *Conn) Interject(m Message) {
	var err error
	c.io.Lock()
	if !c.closed && !c.socket.full() {
		if _, err = c.stream.Write(frame.Append(nil, m.Encode)); err == nil && c.socket.full() {
			err = c.awaitRoom(true)
		}
	}
	c.io.Unlock()
	if err != nil {
		c.Close(err)
	}
}

// letter counts a message as unsent, or drops it if too much is. The empty letter then closes the connection.
func (c *Conn) letter(m Message, bytes int) letter {
	// Only the backlog counts, so that one answer of any size gets through.
	if c.abandoned.Load() || c.unsent.Load() > abandonBytes {
		c.abandoned.Store(true)
		return letter{to: c}
	}
	size := int64(bytes) + messageOverhead
	c.unsent.Add(size)
	return letter{to: c, outgoing: outgoing{m, size}}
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

// write writes the outbox, as far as the socket has room and the thread has time.
func (c *Conn) write(t *thread) (done bool) {
	c.io.Lock()
	err := errAbandoned
	if !c.abandoned.Load() {
		err = c.writeOut(t)
		c.reportUnread()
	}
	full := c.socket.full()
	c.io.Unlock()
	switch {
	case err != nil:
		c.outbox, c.held, c.settled = nil, nil, 0
		c.Close(err)
	case full && c.options.Class == Ordinary:
		c.freeze(t)
	}
	return full || len(c.outbox) == 0
}

// freeze encodes the small and the Sharing messages that must wait for room. Each may point into a
// large buffer, so a client that doesn't read would hold far more than it is charged for.
func (c *Conn) freeze(t *thread) {
	for ; c.settled < len(c.outbox); c.settled++ {
		o := &c.outbox[c.settled]
		if _, shares := o.message.(Sharing); shares || o.size < freezeBytes {
			t.encoded = o.message.Encode(t.encoded[:0])
			o.message = frozen(bytes.Clone(t.encoded))
		}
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

// writeOut needs c.io.
func (c *Conn) writeOut(t *thread) error {
	done := 0
	err := c.socket.drain()
	for late := false; err == nil && !late && !c.socket.full() && done < len(c.outbox); {
		batch, size := t.encoded[:0], int64(0)
		for ; done < len(c.outbox) && len(batch) < writeBatchBytes; done++ {
			batch, size = frame.Append(batch, c.outbox[done].message.Encode), size+c.outbox[done].size
		}
		err = c.socket.gather(c.stream, batch, &t.gathered)
		c.unsent.Add(-size)
		if cap(batch) <= 16*writeBatchBytes {
			t.encoded = batch
		}
		late = c.count(t, len(batch))
	}
	clear(c.outbox[:done])
	c.settled = max(c.settled-done, 0)
	if done == len(c.outbox) {
		c.outbox = c.outbox[:0]
	} else {
		c.outbox = c.outbox[done:]
	}
	if err != nil {
		return err
	}
	return c.awaitRoom(c.socket.full())
}

// count charges a read or a write to the thread's slice, and reports whether that is over. A Shared connection
// is never cut short by it, and the other classes have none.
func (c *Conn) count(t *thread, bytes int) (late bool) {
	if c.options.Class != Ordinary {
		return false
	}
	t.slice.count(bytes)
	return t.slice.over && !c.options.Shared
}

// awaitRoom says whether the set is to report room in the socket. It needs c.io.
func (c *Conn) awaitRoom(blocked bool) error {
	if c.closed || c.blocked == blocked {
		return nil
	}
	c.blocked = blocked
	return c.set.ready.awaitRoom(c.socket.fd, blocked)
}

// readFrames reads the connection until it has nothing more, or has had its allowance.
func (c *Conn) readFrames(t *thread) {
	allowance := readBytes
	if c.options.Class != Ordinary || c.options.Shared {
		allowance = peerReadBytes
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
			n, err = c.read(t.input)
		}
		c.io.Unlock()
		if n > 0 {
			err = cmp.Or(c.cutFrames(t.input[:n]), err)
			late = c.count(t, n)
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
	if c.options.Class == Ordinary && c.ways == nil {
		c.set.load.countClient(&c.countedIn, c.set.poller.pace.window.Load())
	}
	frames := &c.set.load.frames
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
	c.io.Lock()
	already := c.closed
	if !already {
		if c.abandoned.Swap(true) {
			why = errAbandoned
		}
		// The bytes are dropped now, since queues may point to a closed Conn for a while.
		c.closed, c.socket.unwritten = true, nil
		c.set.remove(c)
		unix.Close(c.socket.fd)
	}
	c.io.Unlock()
	if !already {
		c.set.postNow(letter{to: c}) // Its thread drops the outbox.
		c.handler.Closed(cmp.Or(why, net.ErrClosed))
	}
}
