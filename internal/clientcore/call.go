package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// Lookup reads live keys of one shard, from any replica if l allows staleness.
func (s *Session) Lookup(shard uint32, l *api.Lookup, deadline time.Duration, done func(Result)) Op {
	if !l.Pages { // A look-up by prefix shares l with requests that are being sent.
		l.Pages = true
	}
	return s.start(&call{shard: &s.shards[shard], choice: readChoice(l.MaxStalenessUs), lookup: l, done: done}, deadline)
}

// Scan reads one page of a shard, from any replica if sc allows staleness.
func (s *Session) Scan(shard uint32, sc *api.Scan, deadline time.Duration, done func(Result)) Op {
	sc.KnowsHeaders = true
	return s.start(&call{shard: &s.shards[shard], choice: readChoice(sc.MaxStalenessUs), scan: sc, done: done}, deadline)
}

// Ping waits for an answer from a shard's writer, by any way.
func (s *Session) Ping(shard uint32, deadline time.Duration, done func(Result)) Op {
	return s.start(&call{shard: &s.shards[shard], ping: true, done: done}, deadline)
}

// Reached is Ping, but waits for an answer whose next is at most api.MarkInterval old. It needs no right.
func (s *Session) Reached(shard uint32, deadline time.Duration, done func(Result)) Op {
	return s.start(&call{shard: &s.shards[shard], ping: true, recent: true, done: done}, deadline)
}

// Admin sends a to one node, which need not have joined a cluster yet. It fails
// before the deadline if that node refuses connections.
func (s *Session) Admin(addr string, a *api.Admin, deadline time.Duration, done func(Result)) Op {
	return s.start(&call{target: s.node(addr), admin: a, done: done}, deadline)
}

// Tokens is Admin for a request about tokens, which no node forwards.
func (s *Session) Tokens(addr string, t *api.Tokens, deadline time.Duration, done func(Result)) Op {
	return s.start(&call{target: s.node(addr), tokens: t, done: done}, deadline)
}

func readChoice(maxStaleness uint64) choice {
	if maxStaleness > 0 {
		return anyReplica
	}
	return writerOnly
}

// A call is a request with one answer, which does no harm if it is repeated.
type call struct {
	attempt
	slot
	s *Session
	// An admin call has a target. The others have a shard.
	target   *node
	shard    *shard
	choice   choice
	rotation int
	aside    bool   // it goes only on the side link; see renewal.go
	lease    *Lease // whose renewal it is, or nil

	// One of these is set.
	renew  *api.Renew
	lookup *api.Lookup
	scan   *api.Scan
	admin  *api.Admin
	tokens *api.Tokens
	ping   bool
	// recent is set for a ping that a node which is behind, or cut off, can't satisfy.
	recent bool

	began     time.Duration
	tries     int
	last      *api.Response // why it was last turned away
	uncertain bool          // an attempt may have taken effect
	dropped   bool          // it is about to end with ErrStalled
	hedge     *callHedge    // nil until it is hedged
	rest      timer
	deadline  timer
	done      func(Result) // nil once it has ended
}

func (s *Session) start(c *call, deadline time.Duration) Op {
	c.s, c.owner, c.deadline.fire = s, c, c.expire
	if c.choice != writerOnly {
		c.rotation = s.world.Rand.IntN(1 << 16)
	}
	s.timers.set(&c.deadline, deadline)
	c.roster().add(c)
	if c.shard != nil {
		c.began = s.watchForStalls()
		s.markActive(c.shard)
		s.admitCall(c)
	}
	c.resume()
	return c
}

func (c *call) roster() *roster[task] {
	if c.shard == nil {
		return &c.s.admin
	}
	return &c.shard.tasks
}

func (c *call) resume() {
	if c.link != nil || c.rest.armed || c.dropped {
		return
	}
	if n, l := c.findWay(); l != nil && (c.hedge == nil || !c.s.adopt(&c.attempt, &c.hedge.attempt, n, l)) {
		c.s.send(&c.attempt, n, l, c.shard, &api.Request{Renew: c.renew, Lookup: c.lookup, Scan: c.scan, Admin: c.admin, Tokens: c.tokens, Ping: c.ping})
	}
	c.sendHedge()
}

func (c *call) findWay() (*node, *link) {
	if c.aside && c.shard.writer() != nil {
		return c.shard.writer(), c.s.sideLink(c.shard.writer())
	}
	if c.shard != nil {
		return c.s.choose(c.shard, c.choice, c.rotation+c.tries)
	}
	n := c.target
	l := c.s.reach(n)
	switch {
	case l != nil && c.tokens == nil:
		return n, l
	case n.link != nil && n.link.state != dialling:
		return n, n.link
	}
	return n, nil
}

func (c *call) waitsFor(n *node) bool {
	if c.shard == nil {
		return n == c.target && c.tokens == nil
	}
	return c.shard.waitsFor(n, &c.attempt, c.choice)
}

func (c *call) onAnswer(r *api.Response) {
	if c.recent && r.Code == api.Code_OK && (r.StalenessUs == 0 || r.StalenessUs > api.Micros(api.MarkInterval)) {
		r = &api.Response{Code: api.Code_RETRY, Message: "the node can't tell how far the shard has got"}
	}
	if c.shard != nil && c.choice == writerOnly && !c.ping && !retryable(r.Code) {
		c.shard.answered(c.link.silentSince)
	}
	c.s.release(&c.attempt)
	switch {
	case r.Code == api.Code_OK:
		if c.shard != nil && c.scan == nil {
			c.shard.known = max(c.shard.known, r.Next)
		}
		c.s.hedges.earn(callCost)
		c.finish(r, nil)
	case retryable(r.Code):
		c.last, c.uncertain = r, c.uncertain || inconclusive(r.Code)
		c.tries++
		if c.shard != nil && c.epoch < c.shard.epoch {
			c.resume()
			return
		}
		// A refusal can take a second, so a call may be over long before it has had triesBeforeWidening.
		if c.shard != nil && r.Code != api.Code_BUSY && c.s.world.Now()-c.began >= stallAfter {
			c.s.widen()
		}
		c.rest.fire = c.resume
		c.s.backOff(&c.rest, r.Code, c.tries)
	default:
		c.uncertain = c.uncertain && !final(r.Code)
		c.fail(r, answerError(r))
	}
}

func (c *call) linkLost(l *link) {
	if c.link == l {
		c.takeBack()
	}
}

func (c *call) redirect() {
	if (c.shard != nil && c.shard.misplaced(&c.attempt, c.choice)) || (c.admin != nil && c.stuck()) {
		c.takeBack()
	}
	c.s.timers.stop(&c.rest)
	c.resume()
}

func (c *call) takeBack() {
	if c.lease != nil && c.link != nil {
		c.lease.keepOverdue(&c.attempt)
	}
	c.uncertain = c.uncertain || c.link != nil
	c.s.release(&c.attempt)
}

func (c *call) expire() { c.end(ErrTimeout) }

// Cancel implements Op.
func (c *call) Cancel(cause error) { c.end(cause) }

func (c *call) end(cause error) {
	if c.done == nil {
		return
	}
	needs := c.target
	if c.shard != nil {
		needs = c.shard.writer()
	}
	c.takeBack()
	c.fail(nil, c.s.giveUp(cause, c.deadline.at, needs, c.last))
}

func (c *call) fail(r *api.Response, err *Error) {
	if c.dropHedge() && !final(r.GetCode()) {
		c.uncertain = true
	}
	if c.renew != nil || c.tokens.GetCreate() != nil && c.uncertain {
		err.Outcome = outcome(c.uncertain)
	}
	c.finish(r, err)
}

func (c *call) finish(r *api.Response, err error) {
	done, result := c.done, Result{Response: r, Sent: c.sent, Err: err}
	if c.shard != nil {
		result.Shard = c.shard.id
	}
	c.done = nil
	c.dropHedge()
	c.s.timers.stop(&c.deadline)
	c.s.timers.stop(&c.rest)
	c.roster().remove(c)
	done(result)
}

// failAdmin ends the admin calls that are waiting for n.
func (s *Session) failAdmin(n *node, cause error) {
	for _, t := range slices.Clone(s.admin.items) {
		if t.(*call).target == n {
			t.end(cause)
		}
	}
}
