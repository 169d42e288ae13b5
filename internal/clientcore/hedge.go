package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// When a shard's writer is silent (silence.go), its writes, renewals and look-ups are also sent to the
// successor that the route names. That node parks them, and serves them the moment that it takes over.
// So the backlog crosses the network while the nodes are still waiting for the writer.
//
//   - A hedge is an attempt like any other. A write's is a stray (stray.go), so the write can't be
//     called refused while the hedge may take effect.
//   - A hedge that is turned away changes nothing: the first attempt is still under way.
//   - When the route names the successor as the writer, the work adopts its hedge instead of being sent again.
//   - A queue's writes are hedged in order, and each names the one that it must follow, as always.
//   - Hedges have a budget, and are sent only while a node has lately said that the cluster has room for them.
//     Work that isn't hedged waits for the new route.

const (
	// Each answer adds one part in hedgeShare of its request's cost to the budget, up to mostHedgeBudget.
	hedgeShare      = 16
	mostHedgeBudget = 1 << 20
	// A client that sends little is topped up to leastHedgeBudget, once in each hedgeTopUp.
	leastHedgeBudget = 32 << 10
	// callCost is what a renewal or a look-up counts as.
	callCost = 256
)

// A hedgeBudget is the cost, as in api.Write.Cost, of the hedges that may be sent.
type hedgeBudget struct {
	left       int
	toppedUpAt time.Duration
	// welcomeUntil is when the last inquiry's answer runs out. Any sign that the cluster is busy ends it.
	welcomeUntil time.Duration
	inquiry      inquiry
	// askAt is the earliest time for the next inquiry.
	askAt time.Duration
	// unheeded counts the inquiries in a row that have had no answer in time, and askAgain fires at askAt after one.
	unheeded int
	askAgain timer
}

// An inquiry is a ping that asks whether the cluster has room for hedges. A late answer counts as no,
// but the session soon asks again: whatever made one node seem silent has often held up the ping too,
// and a client that then stopped hedging for seconds would be the slowest in a real failover.
type inquiry struct{ attempt }

func (in *inquiry) onAnswer(r *api.Response) {
	s, b := in.node.s, &in.node.s.hedges
	s.release(&in.attempt)
	switch {
	case r.Code != api.Code_OK:
		b.askAt = in.sent + hedgePause
		s.timers.stop(&b.askAgain)
	case s.world.Now()-in.sent < s.vigil.patience:
		b.welcomeUntil, b.askAt, b.unheeded = in.sent+hedgeWelcome, in.sent+hedgeWelcome, 0
		s.timers.stop(&b.askAgain)
		s.hedgeAll()
	}
}

// wayForHedge returns the link on which a hedge may now go to n, and charges for it. Otherwise it returns nil.
func (s *Session) wayForHedge(n *node, cost int) *link {
	b, now := &s.hedges, s.world.Now()
	welcome := now < b.welcomeUntil
	if !welcome && now < b.askAt {
		return nil
	}
	l := s.reach(n)
	switch {
	case !l.healthy():
	case !welcome:
		s.release(&b.inquiry.attempt)
		b.inquiry.owner, b.askAt = &b.inquiry, now+min(s.vigil.patience<<min(3*b.unheeded, 9), hedgePause)
		b.unheeded++
		s.timers.set(&b.askAgain, b.askAt)
		s.sendHedge(&b.inquiry.attempt, n, l, nil, &api.Request{Ping: true, RoutesVersion: s.version})
	case b.take(cost, now):
		return l
	}
	return nil
}

// presumeWelcome spares the inquiry after a connection has broken, which no busy cluster explains.
// An earlier inquiry's no still holds.
func (b *hedgeBudget) presumeWelcome(now time.Duration) {
	if b.unheeded == 0 || now >= b.askAt {
		b.welcomeUntil = now + hedgeWelcome
	}
}

func (b *hedgeBudget) earn(cost int) { b.left = min(b.left+cost/hedgeShare, mostHedgeBudget) }

// take reports whether the budget covers a hedge, and charges for it if so.
func (b *hedgeBudget) take(cost int, now time.Duration) bool {
	if b.left < cost && now >= b.toppedUpAt+hedgeTopUp {
		b.left, b.toppedUpAt = max(b.left, leastHedgeBudget), now
	}
	if b.left < cost {
		return false
	}
	b.left -= cost
	return true
}

// hedgeAll sends the hedges that are due.
func (s *Session) hedgeAll() {
	for _, sh := range s.activeShards() {
		sh.eachQueue((*writeQueue).hedge)
		for _, t := range sh.tasks.items {
			switch t := t.(type) {
			case *call:
				t.sendHedge()
			case *part:
				t.hedge()
			}
		}
	}
}

// sendHedge is send for a hedge. The link owes it no answer, since a parked request is no sign of silence.
func (s *Session) sendHedge(a *attempt, n *node, l *link, sh *shard, r *api.Request) {
	r.Hedge = true
	s.begin(a, n, l, sh, r)
	l.send(r)
}

// adopt makes a hedge its work's own attempt, if it is in flight just where that would be sent.
func (s *Session) adopt(a, hedge *attempt, n *node, l *link) bool {
	if hedge.link != l || hedge.node != n {
		return false
	}
	a.pages = hedge.pages
	s.release(hedge)
	a.link, a.node, a.id, a.epoch, a.sent = l, n, hedge.id, hedge.epoch, hedge.sent
	s.attempts.add(a)
	a.await(s.world.Now())
	return true
}

// hedge sends the queue's writes to the successor, if the writer is silent. It stops at the
// first that can't go, since the successor would turn away those behind it.
func (q *writeQueue) hedge() {
	s, writer, successor := q.s, q.shard.writer(), q.shard.successor
	if successor == nil || !writer.silent || q.tries > 0 || s.closed {
		return
	}
	w := q.head
	if q.lastHedged != nil {
		w = q.lastHedged.next
	}
	for ; w != nil && q.isInTurn(w); q.lastHedged, w = w, w.next {
		if w.hedgeAt(successor) != nil {
			continue
		}
		if writer.needsCredit(w) || successor.needsCredit(w) || !successor.hasRoomFor(w) {
			return
		}
		l := s.wayForHedge(successor, w.body.Cost())
		if l == nil {
			return
		}
		w.sendHedge(successor, l)
	}
}

func (w *write) sendHedge(n *node, l *link) {
	q := w.queue
	if w.link == nil {
		w.prepare()
	}
	n.sent += int64(w.body.Cost())
	st := w.addStray()
	st.hedge, st.sentThrough = true, n.sent
	q.s.sendHedge(&st.attempt, n, l, q.shard, &api.Request{Write: w.body})
	w.noteSent(st.sent)
}

// hedgeAt returns w's hedge that n has yet to answer, or nil.
func (w *write) hedgeAt(n *node) *stray {
	for _, st := range w.strays {
		if st.hedge && st.node == n && st.link.state != closed {
			return st
		}
	}
	return nil
}

// adoptHedge reports whether w needn't be sent to the writer on l, because its hedge is there.
func (w *write) adoptHedge(l *link) bool {
	writer := w.queue.shard.writer()
	st := w.hedgeAt(writer)
	if st == nil || !w.queue.s.adopt(&w.attempt, &st.attempt, writer, l) {
		return false
	}
	w.removeStray(st)
	w.sentThrough, w.offered, w.invited = st.sentThrough, false, false
	return true
}

// awaitsHedge reports whether w outwaits a refusal that doesn't bind its hedge. The
// successor soon turns that away, and w then ends as refused instead of unknown.
func (w *write) awaitsHedge(r *api.Response) bool {
	return !numbered(r.Code) && w.mayBeCleared() && slices.ContainsFunc(w.strays, func(st *stray) bool { return st.hedge })
}

// A part of a watch by prefix has no standby. So it leaves a writer that the nodes have missed, and waits at the successor.

// mayHedge is false once the part has been turned away, since the writer may then be alive.
func (p *part) mayHedge() bool {
	writer, successor := p.shard.writer(), p.shard.successor
	return p.u.choice == writerOnly && p.tries == 0 && successor != nil && writer.isShunned() && successor.link.healthy()
}

func (p *part) hedge() {
	if p.bundle != nil && p.bundle.node == p.shard.writer() && p.mayHedge() {
		p.move()
	}
}

// A callHedge is the second attempt at a renewal or a look-up.
type callHedge struct {
	attempt
	call *call
}

// sendHedge hedges a call whose node is silent, once. A look-up that waits at a follower goes to the writer.
func (c *call) sendHedge() {
	if (c.renew == nil && c.lookup == nil) || c.shard.successor == nil || c.hedge != nil || c.aside || c.dropped || c.tries > 0 {
		return
	}
	s, from, to := c.s, c.shard.writer(), c.shard.successor
	if c.link != nil && c.node != from {
		from, to = c.node, from
	}
	if !from.silent {
		return
	}
	if l := s.wayForHedge(to, callCost); l != nil {
		c.hedge = &callHedge{call: c}
		c.hedge.owner = c.hedge
		s.sendHedge(&c.hedge.attempt, to, l, c.shard, &api.Request{Renew: c.renew, Lookup: c.lookup})
	}
}

func (h *callHedge) onAnswer(r *api.Response) {
	c := h.call
	if r.Code != api.Code_OK && !final(r.Code) {
		c.s.release(&h.attempt)
		c.uncertain = c.uncertain || inconclusive(r.Code)
		return
	}
	c.takeBack()
	c.s.adopt(&c.attempt, &h.attempt, h.node, h.link)
	c.onAnswer(r)
}

// dropHedge forgets the call's hedge, and reports whether that was still in flight.
func (c *call) dropHedge() bool {
	inFlight := c.hedge != nil && c.hedge.link != nil
	if inFlight {
		c.s.release(&c.hedge.attempt)
	}
	return inFlight
}
