package sim

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// With Config.PacketRate, each node may receive so many packets a second, whatever their size, as
// a cloud's small machines may. The rest wait in one queue, and none is lost unless it is shortened. An envelope is a packet,
// and so is all that a client sends on a link at one moment. So is TCP's acknowledgement of what the
// node sends it at one moment, unless the client delays that, and a request soon carries it.

// ackDelay is how long Linux holds back an acknowledgement.
const ackDelay = 40 * time.Millisecond

// A ration is the queue of one node's incoming packets.
type ration struct {
	// freeAt is when the queue will be empty.
	freeAt time.Duration
	// longest is the wait beyond which packets are dropped, or 0.
	longest time.Duration
}

// ShortenQueue has the node drop the packets that would wait for longer than d. A client's then comes after TCP's
// timeout. An envelope comes with the rest of the queue, since a busy link resends at once. Neither takes room again.
func (n *Node) ShortenQueue(d time.Duration) { n.ration.longest = d }

// packets is what a link knows of its own.
type packets struct {
	// The client's last packet left at sentAt, and passes the queue at passesAt. The node's last came at cameAt.
	sentAt, passesAt, cameAt time.Duration
	delaysAcks               bool
	// ackAt is when an acknowledgement will go alone, or 0.
	ackAt time.Duration
}

// takePacket queues a packet for the node, and returns when it will have passed.
func (n *Node) takePacket() (passesAt time.Duration, dropped bool) {
	c := n.cluster
	n.Packets++
	if n.ration.longest > 0 && n.ration.freeAt-c.Now() > n.ration.longest {
		return n.ration.freeAt, true
	}
	n.ration.freeAt = max(n.ration.freeAt, c.Now()) + time.Second/time.Duration(c.config.PacketRate)
	return n.ration.freeAt, false
}

// takeEnvelope is takePacket for one from another node.
func (n *Node) takeEnvelope(from *Node) (passesAt time.Duration) {
	passesAt, dropped := n.takePacket()
	if dropped {
		from.outflows[n.index].Resent++
	}
	return passesAt
}

// rationRequest calls next when a request that is sent now has passed the node's queue.
func (l *link) rationRequest(next func()) {
	c, p := l.cluster, &l.packets
	if c.config.PacketRate == 0 || l.local {
		next()
		return
	}
	if p.sentAt != c.Now() {
		p.sentAt, p.ackAt = c.Now(), 0
		at, dropped := l.machine.takePacket()
		if dropped {
			at += timing.RetransmissionTimeout
		}
		p.passesAt = max(p.passesAt, at)
	}
	c.time.At(p.passesAt, next)
}

// acknowledge is for a response that the node sends now.
func (l *link) acknowledge() {
	c, p := l.cluster, &l.packets
	if c.config.PacketRate == 0 || l.local || p.cameAt == c.Now() {
		return
	}
	p.cameAt = c.Now()
	if !p.delaysAcks || p.ackAt != 0 { // Every second packet is acknowledged at once.
		p.ackAt = 0
		l.machine.takePacket()
		return
	}
	due := c.Now() + ackDelay
	p.ackAt = due
	c.time.At(due, func() {
		if p.ackAt == due {
			p.ackAt = 0
			l.machine.takePacket()
		}
	})
}

// A hold keeps back one direction of a link, for an exchange.
type hold struct {
	on   bool
	held []func()
}

// pass runs send now, or when the hold ends.
func (h *hold) pass(send func()) {
	if h.on {
		h.held = append(h.held, send)
	} else {
		send()
	}
}

func (h *hold) set(on bool) {
	if h.on = on; on {
		return
	}
	for _, send := range h.held {
		send()
	}
	h.held = nil
}

// Hold implements exchange.Conn.
func (l *link) Hold() { l.responses.set(true) }

// Release implements exchange.Conn.
func (l *link) Release() { l.responses.set(false) }
