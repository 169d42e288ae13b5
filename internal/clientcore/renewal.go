package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A link can look well and still not deliver a renewal in time: a large write may be in its way,
// or its node may be cut off from the new writer. So a renewal that is late is sent a second time,
// on the side link. That is a connection to another node, which carries nothing but renewals.

// A side is the node of the side link. It is not among the session's nodes, so no other work finds it.
type side struct {
	node
	// usedAt is when a renewal was last found late, and owedSince when the first
	// was that has yet to be answered by either way, or Never.
	usedAt, owedSince time.Duration
	turns             int // where the choice of its address goes on
}

// A renewal is a call to the writer, and in time another on the side link. The first result ends both.
type renewal struct {
	s             *Session
	direct, aside *call
	patience      time.Duration
	late          timer
	done          func(Result) // nil once it has ended
}

// Renew renews a lease once. If it succeeds, the lease lasts at least its TTL from
// the result's Sent.
func (s *Session) Renew(r *api.Renew, deadline time.Duration, done func(Result)) Op {
	patience := min(max((deadline-s.world.Now())/2, api.MinTTL/latePart), minRenewalWait)
	return s.renew(r, patience, patience, deadline, done)
}

// renew goes round after first, and by yet another node each time that patience has passed.
func (s *Session) renew(r *api.Renew, first, patience, deadline time.Duration, done func(Result)) *call {
	direct := &call{shard: &s.shards[s.ShardOf(r.Service)], renew: r, done: done}
	if s.isGateway() { // It has no other connection to make. Its node finds the ways.
		s.start(direct, deadline)
		return direct
	}
	rn := &renewal{s: s, direct: direct, patience: patience, done: done}
	direct.done, rn.late.fire = rn.end, rn.goRound
	s.timers.set(&rn.late, s.world.Now()+first)
	s.start(direct, deadline)
	return direct
}

func (rn *renewal) goRound() {
	s, now := rn.s, rn.s.world.Now()
	s.timers.set(&rn.late, now+rn.patience)
	s.widen() // The nodes that we hear from may not know who writes now.
	s.side.usedAt, s.side.owedSince = now, min(s.side.owedSince, now)
	if l := s.side.link; l != nil && l.state != dialling && now-s.side.owedSince >= max(rn.patience, widenInterval) {
		s.side.owedSince = now
		s.hangUp(l, errUnused)
		s.resumeAll()
	}
	if rn.aside == nil {
		rn.aside = &call{shard: rn.direct.shard, renew: rn.direct.renew, aside: true, done: rn.end}
		s.start(rn.aside, Never)
	}
}

func (rn *renewal) end(r Result) {
	done := rn.done
	if done == nil {
		return
	}
	rn.done = nil
	rn.s.timers.stop(&rn.late)
	if rn.aside != nil {
		rn.direct.Cancel(ErrClosed)
		rn.aside.Cancel(ErrClosed)
		if r.Response != nil {
			rn.s.side.owedSince = Never
		}
		if err, failed := r.Err.(*Error); failed && !final(r.Response.GetCode()) {
			err.Outcome = outcome(rn.direct.uncertain || rn.aside.uncertain)
		}
	}
	done(r)
}

// sideLink returns the side link if it is up, and otherwise sees to it that one is dialled.
func (s *Session) sideLink(writer *node) *link {
	if n := &s.side.node; n.link == nil && !n.rest.armed {
		n.addr = s.nextSide(writer).addr
		s.dial(n)
	}
	if l := s.side.link; l.healthy() {
		return l
	}
	return nil
}

// nextSide takes the nodes in turn, and prefers those that answer. Behind a load
// balancer there is only one, and it is the new connection that finds another node.
func (s *Session) nextSide(writer *node) *node {
	others := slices.DeleteFunc(slices.Clone(s.dialable()), func(n *node) bool { return n == writer })
	answering := slices.DeleteFunc(slices.Clone(others), func(n *node) bool { return !n.link.healthy() })
	s.side.turns++
	for _, nodes := range [][]*node{answering, others} {
		if len(nodes) > 0 {
			return nodes[s.side.turns%len(nodes)]
		}
	}
	return writer
}
