// Package forward passes a client's requests from the node that it is connected to, the
// forwarder, to the member that they name, the target, and brings the answers back.
//
//	client --session--> forwarder ==channel==> target
//	                     Caller      stream     a session of the target's own
//
// All clients of a forwarder share its channels to a target, and all that a channel has
// in one turn leaves in one batch. Renewals, writes and reads have a channel each, on
// separate lanes, so that none waits behind another kind.
//
// Envelopes may be lost, repeated or overtaken, but a session must be none of these. So a
// channel delivers its messages once and in order, or else it breaks (channel.go). It never
// resends: the forwarder answers UNREACHABLE to whatever was under way, which says nothing
// of the outcome, and the client sends another attempt as it would after any broken connection.
//
// A forwarder that is cut off from the target sends by way of a member that isn't, which forwards in its turn (ways.go).
// Requests can overtake each other when the way changes, as they can when a client changes its own.
//
// The forwarder checks the client's rights and charges its budgets (caller.go). The target
// learns which token each request came with, and serves it as if it had come directly, under
// that token's budget there (target.go).
package forward

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Channels is all of a node's channels, as a forwarder and as a target.
type Channels struct {
	host   *host.Host
	accept Accept
	inflow Inflow

	all  []*channel
	byID map[uint64]*channel
	// clock stops while the node doesn't run, since it hears nobody then.
	clock, lastTick time.Duration
	lastStream      uint64
	// lastFlush is on the node's own clock.
	lastFlush time.Duration
	// unread has the streams whose targets wait to hear that the client has read their answers.
	unread []*stream
	// failedAt has the ways that have failed lately. See ways.go.
	failedAt map[Way]time.Duration
	// bypassedAt has the members whose lane of renewals has, by address.
	bypassedAt map[string]time.Duration
	// losses has the targets for which renewals have lately been lost on the way.
	losses map[string]losses
	// droppedAt has those for which renewals have just been ended unanswered, and none has been answered since.
	droppedAt map[string]time.Duration
}

// New returns a node's channels, of which there are none yet.
func New(h *host.Host, accept Accept, inflow Inflow) *Channels {
	return &Channels{
		host: h, accept: accept, inflow: inflow, byID: map[uint64]*channel{},
		failedAt: map[Way]time.Duration{}, bypassedAt: map[string]time.Duration{}, losses: map[string]losses{},
		droppedAt: map[string]time.Duration{}, lastTick: h.Now(), lastFlush: h.Now(),
	}
}

// Receive takes a batch from the member at addr.
func (cs *Channels) Receive(addr string, b *peer.Batch) {
	if len(b.Messages) > 0 {
		cs.hearLane(addr, b.Lane)
	}
	c := cs.byID[b.To]
	known := c != nil && c.addr == addr && (c.peerID == b.From || c.peerID == 0)
	switch {
	case (b.Lane < peer.ForwardedRenewals && b.Lane != standIn) || b.Lane >= peer.Lanes:
	case b.To == 0 && !b.Reset:
		// This end's id is new, so a request to open that is repeated can't repeat any message.
		c = cs.add(addr, b.Lane, &targetEnd{accept: cs.accept, streams: map[uint64]*remoteStream{}})
		c.peerID, c.peerClock = b.From, b.SentAt
	case known && b.Reset:
		c.lose("it has closed the channel")
	case known:
		c.receive(b)
	case !b.Reset:
		e := cs.host.To(addr, b.Lane)
		e.Batches = append(e.Batches, peer.Batch{Lane: b.Lane, From: b.To, To: b.From, Reset: true})
	}
}

func (cs *Channels) add(addr string, lane peer.Lane, e end) *channel {
	c := &channel{channels: cs, id: cs.host.Rand.Uint64() | 1, addr: addr, lane: lane, end: e, due: true}
	c.heardAt, c.movedAt, c.batchAt, c.pieces = cs.clock, cs.clock, cs.clock, cs.inflow(addr, lane).Pieces
	cs.all, cs.byID[c.id] = append(cs.all, c), c
	return c
}

// Disconnected breaks the channels to a process that has closed or refused a connection.
func (cs *Channels) Disconnected(addr string) {
	for _, c := range cs.all {
		if c.addr == addr {
			c.fail("it has closed its connections")
		}
	}
}

// Tick keeps the channels alive, and ends those that are silent or unused.
func (cs *Channels) Tick() {
	now := cs.host.Now()
	cs.clock, cs.lastTick = cs.clock+min(now-cs.lastTick, timing.LongestTick), now
	for _, c := range cs.all {
		c.tick()
	}
	cs.forgetFailures()
}

// Flush puts a batch for each channel that has something to say in the host's outbox.
func (cs *Channels) Flush() {
	cs.dropFrozenWrites()
	cs.unread = slices.DeleteFunc(cs.unread, (*stream).reportRead)
	cs.all = slices.DeleteFunc(cs.all, func(c *channel) bool { return c.closed })
	for _, c := range cs.all {
		c.flush()
	}
}

// dropFrozenWrites ends those that have waited out a long freeze in a channel, as for it to open.
// Their callers may have repeated them elsewhere, under keys that have expired since.
func (cs *Channels) dropFrozenWrites() {
	now := cs.host.Now()
	frozen := now-cs.lastFlush >= timing.LongFreeze
	if cs.lastFlush = now; !frozen {
		return
	}
	for _, c := range cs.all {
		if _, forwards := c.end.(*forwarderEnd); forwards && c.lane == peer.ForwardedWrites {
			c.fail("this node was frozen")
		}
	}
}
