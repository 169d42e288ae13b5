package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// While packets or CPU are scarce, the node has a spacing, T (package exchange). The relay then holds each
// client's answers for its exchange, as the node does with its own, and both ends of its channels send their batches
// further apart. In a large cluster those would be most of a node's packets, since it has six ends for each other member.

const (
	// A channel sends a batch at the steps of T that are its turn, or once it has fullBatchBytes.
	stepsPerSpacing = 6
	fullBatchBytes  = 64 << 10
)

// A heldConn is the exchange.Conn of a caller.
type heldConn struct {
	caller  *Caller
	holding bool
	held    []*Answer
}

func (h *heldConn) Send(r *api.Response) { h.pass(encode(r)) }

func (h *heldConn) Hold() { h.holding = true }

func (h *heldConn) Release() {
	for _, a := range h.held {
		h.caller.client.SendRelayed(a)
	}
	clear(h.held)
	h.held, h.holding = h.held[:0], false
}

func (h *heldConn) pass(answer Answer) {
	if a := h.caller.relay.answers.New(answer); h.holding {
		h.held = append(h.held, a)
	} else {
		h.caller.client.SendRelayed(a)
	}
}

// send gives the client an answer to the request with this id, now or at the end of its exchange.
func (c *Caller) send(id uint64, a Answer) {
	if c.exchanges.IsSpaced() {
		c.exchanges.Sending(id, a.Size())
		if c.ShareLink != nil && c.relay.outlook.Spacing > timing.SparseSpacing {
			c.ShareLink()
			c.ShareLink = nil
		}
	}
	c.conn.pass(a)
}

// noteAppend tells the caller's exchanges of an append, by a request that stands for it.
func (c *Caller) noteAppend(a *Append) {
	r := &c.relay.someAppend
	r.Id, r.Hedge = a.id, a.hedge
	c.exchanges.Asked(r)
}

// stepsPerBatch is least for writes, which have the longest way to go within an exchange.
func (c *channel) stepsPerBatch() uint64 {
	if c.lane == peer.ForwardedWrites {
		return 1
	}
	return 2
}

// hurry has the channel's next batch leave at once, if m is about a failure or may be holding up a watch.
func (c *channel) hurry(m *peer.Forwarded) {
	r := m.Request
	c.hurried = c.hurried || r != nil && (r.Ping || r.Hedge || r.Credit > 0)
}

// flush puts a batch in the host's outbox for each channel whose turn it is.
// It returns when it may send what it has held back, or 0.
func (cs *channels) flush(spacing time.Duration) (next time.Duration) {
	now, step := cs.host.Now(), spacing/stepsPerSpacing
	stepping := now >= cs.steppedAt+step
	if stepping {
		cs.steppedAt, cs.steps = now, cs.steps+1
	}
	cs.all = slices.DeleteFunc(cs.all, func(c *channel) bool { return c.closed })
	for _, c := range cs.all {
		// The other end may be the only node that is short of packets.
		welcomeAt := c.flushedAt + c.peerSpacing/stepsPerSpacing*time.Duration(c.stepsPerBatch())
		hasTurn := step == 0 || stepping && cs.steps%c.stepsPerBatch() == 0
		if c.due || c.hurried || c.queued >= fullBatchBytes || hasTurn && now >= welcomeAt {
			c.flush(spacing)
		} else if due := max(cs.steppedAt+step, welcomeAt); c.queue.count > 0 {
			next = min(cmp.Or(next, due), due)
		}
	}
	return next
}

// A message for noStream states its sender's spacing, as a Read of 1 more than its microseconds. Release 0.4.0 ignores it.
const noStream = 0

// stateSpacing adds to a batch that leaves anyway.
func (c *channel) stateSpacing(messages []peer.Forwarded, spacing time.Duration) []peer.Forwarded {
	if spacing == c.statedSpacing || c.peerID == 0 {
		return messages
	}
	m := peer.Forwarded{Stream: noStream, Read: int(spacing.Microseconds()) + 1}
	c.statedSpacing, c.sent = spacing, c.sent+uint64(m.Weight())
	return append(messages, m)
}

func (c *channel) noteSpacing(m *peer.Forwarded) {
	if m.Stream == noStream && m.Read > 0 {
		c.peerSpacing = time.Duration(min(int64(m.Read-1), timing.LongestSpacing.Microseconds())) * time.Microsecond
	}
}
