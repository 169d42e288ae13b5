package relay

import (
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

// hasTurn gives every step to writes, which have the longest way to go within an exchange, and every second one to the rest.
func (c *channel) hasTurn(step uint64) bool { return c.lane == peer.ForwardedWrites || step%2 == 0 }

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
		if step == 0 || c.due || c.hurried || c.queued >= fullBatchBytes || stepping && c.hasTurn(cs.steps) {
			c.flush()
		} else if c.queue.count > 0 {
			next = cs.steppedAt + step
		}
	}
	return next
}
