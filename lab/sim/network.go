package sim

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Message is an envelope on its way between two nodes.
type Message struct {
	From, To *Node
	Lane     peer.Lane
	*peer.Envelope
}

// notePiece tells the receiver that part of the message has come.
func (m Message) notePiece() {
	if p := m.To.process; p != nil {
		p.inflow(m.From, m.Lane).Pieces++
	}
}

// Cut loses all messages between two nodes.
func (c *Cluster) Cut(a, b *Node) {
	c.CutOneWay(a, b)
	c.CutOneWay(b, a)
}

// CutOneWay loses all messages from one node to another.
func (c *Cluster) CutOneWay(from, to *Node) {
	c.Tracef("%v can't reach %v", from, to)
	c.disturb()
	c.cuts[[2]*Node{from, to}] = true
}

// Isolate cuts these nodes from the others. Clients still reach them.
func (c *Cluster) Isolate(side ...*Node) {
	for _, other := range c.Others(side...) {
		for _, n := range side {
			c.Cut(n, other)
		}
	}
}

// Unplug cuts these nodes, as one rack, from the others and from every client. It
// is the cluster's fault, so no holder may lose its lease to it. With no nodes, it
// plugs the last rack in again.
func (c *Cluster) Unplug(rack ...*Node) {
	c.Tracef("unplugged: %v", rack)
	c.disturb()
	c.unplugged = rack
	c.pumpLinks()
}

// Unplugged reports whether a node is in the rack that was last given to Unplug.
func (c *Cluster) Unplugged(n *Node) bool { return slices.Contains(c.unplugged, n) }

// Mend undoes the cuts between two nodes.
func (c *Cluster) Mend(a, b *Node) {
	c.Tracef("%v and %v can reach each other", a, b)
	delete(c.cuts, [2]*Node{a, b})
	delete(c.cuts, [2]*Node{b, a})
	c.pumpLinks()
}

// Heal undoes every cut, and releases every Rule.
func (c *Cluster) Heal() {
	c.Tracef("the network heals")
	clear(c.cuts)
	c.unplugged = nil
	for len(c.rules) > 0 {
		c.rules[0].Release()
	}
	c.pumpLinks()
}

func (c *Cluster) cut(from, to *Node) bool {
	return len(c.cuts) > 0 && c.cuts[[2]*Node{from, to}] || c.Unplugged(from) != c.Unplugged(to)
}

// A Rule catches messages as they are sent. An envelope carries all that one
// node had for another on a lane, so more may be caught than was asked for.
type Rule struct {
	// Caught is every message that matched so far.
	Caught []Message

	cluster *Cluster
	match   func(Message) bool
	hold    bool
}

// Hold keeps matching messages back until the rule is released.
func (c *Cluster) Hold(match func(Message) bool) *Rule {
	r := c.Drop(match)
	r.hold = true
	return r
}

// Drop loses matching messages until the rule is released. match sees every
// message that is sent, and may use After to act on one.
func (c *Cluster) Drop(match func(Message) bool) *Rule {
	r := &Rule{cluster: c, match: match}
	c.rules = append(c.rules, r)
	c.disturb()
	return r
}

// Wait runs until the rule has caught a message.
func (r *Rule) Wait() {
	r.cluster.t.Helper()
	r.cluster.RunUntil(Patience, func() bool { return len(r.Caught) > 0 })
}

// Release ends the rule. What it holds goes on its way.
func (r *Rule) Release() {
	hold := r.hold
	r.Discard()
	if hold {
		for _, m := range r.Caught {
			r.cluster.Deliver(m)
		}
	}
}

// Discard ends the rule. What it holds is lost, unless it is passed to Deliver.
func (r *Rule) Discard() {
	r.hold = false
	r.cluster.rules = slices.DeleteFunc(slices.Clone(r.cluster.rules), func(other *Rule) bool { return other == r })
}

// Deliver hands a message to whichever process its receiver runs now, past every
// cut and rule.
func (c *Cluster) Deliver(m Message) { c.After(0, func() { c.arrive(m) }) }

// Throttle passes the messages that match one after another, at so many bytes a second.
func (c *Cluster) Throttle(match func(Message) bool, bytesPerSecond int) *Rule {
	const pieceGap = 50 * time.Millisecond
	var free time.Duration
	return c.Drop(func(m Message) bool {
		if !match(m) {
			return false
		}
		begins := max(free, c.Now())
		free = begins + time.Duration(m.Weight())*time.Second/time.Duration(bytesPerSecond)
		for at := begins + pieceGap; at < free; at += pieceGap {
			c.time.At(at, m.notePiece)
		}
		c.time.At(free, func() { c.arrive(m) })
		return true
	})
}

// Seal has a shard's writer seal its open epoch, as any node may at any time. The
// replicas then close that epoch, though nothing is wrong with it.
func (c *Cluster) Seal(shard record.ShardID) {
	writer, open := c.Writer(shard), c.newest.Shards[shard].Open()
	sender := peer.Sender{Cluster: c.newest.Cluster, Node: open.Writer().Node, Boot: open.Writer().Boot, Addr: writer.Addr}
	c.Deliver(Message{writer, writer, peer.Control, &peer.Envelope{From: sender, ShardMessages: peer.ShardMessages{Seals: []peer.At{{Shard: shard, Epoch: open.Epoch}}}}})
}

func (c *Cluster) send(from *Node, addr string, lane peer.Lane, e *peer.Envelope) {
	if c.config.Tamper != nil {
		e = c.config.Tamper(e)
	}
	m, w := Message{from, c.nodeAt(addr), lane, e}, c.Weather
	if m.To == nil {
		return
	}
	outflow := &from.outflows[m.To.index]
	outflow.Sent++
	// A rule that holds up a whole connection stands for TCP's resending. One that picks messages lets others pass.
	stalled := &from.held[m.To.index][lane]
	wasStalled := *stalled
	*stalled = false
	for _, r := range c.rules {
		if r.match(m) {
			if *stalled = r.hold; r.hold && wasStalled {
				outflow.Resent++
			}
			c.traceMessage("caught", m)
			r.Caught = append(r.Caught, m)
			return
		}
	}
	if c.cut(from, m.To) || c.Chance(w.Lost) {
		c.traceMessage("lost", m)
		return
	}
	if c.Chance(w.Encoded) {
		var err error
		if m.Envelope, err = peer.Decode(e.Encode(nil)); err != nil {
			c.Failf("%v sent what can't be decoded: %v", from, err)
		}
	}
	arrive := func() { c.arrive(m) }
	if c.Chance(w.Repeated) {
		c.After(c.Between(0, w.Lateness), arrive)
	}
	if c.Chance(w.Late) {
		c.After(c.Between(0, w.Lateness), arrive)
		return
	}
	// Otherwise a lane is a connection, and keeps its order.
	c.carry(m, func() {
		last := &from.lastArrival[m.To.index][lane]
		way := c.latency()
		if c.Distance != nil {
			way += c.Distance(from, m.To)
		}
		*last = max(*last, c.Now()+way)
		c.time.At(*last, arrive)
	})
}

func (c *Cluster) latency() time.Duration {
	return c.Between(50*time.Microsecond, 500*time.Microsecond)
}

func (c *Cluster) arrive(m Message) {
	if p := m.To.process; p != nil {
		c.traceMessage("gets", m)
		if len(m.ReadIndexAcks) > 0 {
			p.confirmed = c.Now()
		}
		p.receive(m)
	} else if m.To.powered && m.Lane == peer.Control {
		c.refuse(m.To, m.From)
	}
}

// refuse tells a node that a machine has closed or refused its connection.
func (c *Cluster) refuse(by, to *Node) {
	if p := to.process; p != nil && !c.cut(by, to) {
		c.After(c.latency(), func() { p.input(func() { p.node.Disconnected(by.Addr) }) })
	}
}
