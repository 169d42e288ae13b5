package sim

import "time"

// With Config.LinkRate, each node has a link that carries so many bytes a second each way. It
// stands for TCP over a switch's queue: every connection with something to send gets an equal
// share, so a hundred clients can starve the two connections that replicate, and even a
// heartbeat waits for the queue. Nothing is lost, and a socket holds any amount.

const (
	// segmentBytes is what a connection sends in its turn, and headerBytes what each segment costs besides.
	segmentBytes = 4 << 10
	headerBytes  = 80
	// wireQueue is the most that the switch holds.
	wireQueue = 50 * time.Millisecond
)

// A wire is one direction of a node's link.
type wire struct {
	cluster *Cluster
	rate    int // 0 is no limit.
	// turns has the connections that have something to send, the next first.
	turns []*flow
	// freeAt is when the switch's queue will be empty.
	freeAt time.Duration
}

// A flow is what one connection has waiting for a wire.
type flow []segment

type segment struct {
	bytes  int
	passed func()
}

// A path is a connection from one node to another: it crosses the links of both.
type path struct{ out, in flow }

// SetLinkRate changes the bytes a second that the node's link carries each way.
func (n *Node) SetLinkRate(rate int) {
	n.in.cluster, n.in.rate = n.cluster, rate
	n.out.cluster, n.out.rate = n.cluster, rate
}

// carry takes a message across its sender's link and its receiver's, and then calls done.
func (c *Cluster) carry(m Message, done func()) {
	if c.config.PacketRate > 0 {
		passed := done
		done = func() { c.time.At(m.To.takeEnvelope(m.From), passed) }
	}
	if c.config.LinkRate == 0 {
		done()
		return
	}
	p, size := &m.From.lanes[m.To.index][m.Lane], len(m.Encode(nil))
	c.LaneBytes[m.Lane] += size
	cut(size, func(bytes int, last bool) {
		passed := m.notePiece
		if last {
			passed = done
		}
		m.From.out.send(&p.out, bytes, func() { m.To.in.send(&p.in, bytes, passed) })
	})
}

// cut calls send for each segment of a message.
func cut(size int, send func(bytes int, last bool)) {
	for ; size > segmentBytes; size -= segmentBytes {
		send(segmentBytes, false)
	}
	send(size, true)
}

func (w *wire) send(f *flow, bytes int, passed func()) {
	if len(*f) == 0 {
		w.turns = append(w.turns, f)
	}
	*f = append(*f, segment{bytes + headerBytes, passed})
	w.fill()
}

// fill moves segments from the connections into the switch's queue, while that has room.
func (w *wire) fill() {
	c := w.cluster
	for len(w.turns) > 0 && w.freeAt-c.Now() < wireQueue {
		f := w.turns[0]
		next := (*f)[0]
		if w.turns, *f = w.turns[1:], (*f)[1:]; len(*f) > 0 {
			w.turns = append(w.turns, f)
		}
		w.freeAt = max(w.freeAt, c.Now()) + time.Duration(next.bytes)*time.Second/time.Duration(w.rate)
		c.time.At(w.freeAt, func() {
			w.fill()
			next.passed()
		})
	}
}
