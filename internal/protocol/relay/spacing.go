package relay

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// While packets or CPU are scarce, the node has a spacing, T (package exchange). The relay then holds each
// client's answers for its exchange, as the node does with its own, and sends its batches further apart.

// batchesPerSpacing is how many batches of writes or reads a channel sends in each T. Renewals never wait.
const batchesPerSpacing = 6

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

// flushChannels returns when it will send what it has held back, or 0.
func (r *Relay) flushChannels(now time.Duration) (next time.Duration) {
	due := r.batchedAt + r.outlook.Spacing/batchesPerSpacing
	if now >= due {
		r.batchedAt = now
		r.flush()
		return 0
	}
	for _, c := range r.all {
		switch {
		case c.closed:
		case c.kind() == peer.ForwardedRenewals:
			c.flush()
		case c.queue.count > 0:
			next = due
		}
	}
	return next
}
