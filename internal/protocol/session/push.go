package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file decides when a session hears of new routes. Telling all at once costs as much as many
// thousand appends, on both sides, just when there is least to spare. So as a rule routes go with a
// session's progress marks, or follow an answer that shows that the client's are old.
//
// They are pushed only when work may be waiting on a writer that can't answer. A push has only the shards
// whose writer has changed, and goes at a pace. Each client ranks its nodes: the first that is alive
// tells it at once, and the second a little later, in case the first couldn't.

const (
	// pushesPerStep is how many sessions are told in each timing.RoutePushStep. That takes about half a core.
	pushesPerStep = 64
	// maxInformants bounds what a client may rank before this node.
	maxInformants = 8
)

// pushes is the node's side.
type pushes struct {
	// misled has the sessions that have just asked the wrong node. Their routes
	// follow the answers: a client that learns of a move first must give up on
	// the attempts in flight, and can't then say that they were refused.
	misled []*Session
	// answered has those that have just had their first answer since a hedge of theirs was served.
	answered []*Session
	// eager has the few that hear of each route at once, and some that have closed.
	eager []*Session
	// rounds tell the sessions that rank this node first, and second.
	rounds [2]pushRound
	// covered is the routes' movedAt that a push has been planned for, and
	// eagerHave the changedAt that the eager sessions have been told of.
	covered, eagerHave stamp
	alarm              alarm
}

// A pushRound visits the sessions from the last to the first, so that it misses none when some close.
type pushRound struct {
	// beginAt is when it begins afresh, or 0.
	beginAt time.Duration
	// left is how many sessions it has yet to visit, from stepAt on.
	left   int
	stepAt time.Duration
}

// informing is a session's side.
type informing struct {
	// quiet is set if the client hears of new routes from other nodes, and eager if it hears of each at once.
	quiet, eager bool
	// ranked is set once the client has said which nodes it would rather hear from, and behind has those.
	ranked bool
	behind []shardmap.NodeID
	// hedgeServed is set from when this node serves a hedge until the session's next answer.
	hedgeServed bool
	// alarmed is the number of the last alarm that it was told of.
	alarmed uint32
}

// PushRoutesAtOnce has the session hear of every new route in the turn that brings it. That
// is for a client in the node's own process, which costs no packet and hears from no other node.
func (s *Session) PushRoutesAtOnce() {
	p := &s.set.pushes
	s.eager, p.eager = true, append(slices.DeleteFunc(p.eager, (*Session).isClosed), s)
}

func (s *Session) isClosed() bool { return s.closed }

func (s *Session) rankBehind(informants *api.Informants) {
	if informants == nil || s.routed == 0 {
		return
	}
	s.ranked, s.behind = true, s.behind[:0]
	for _, addr := range informants.Before[:min(len(informants.Before), maxInformants)] {
		if member, ok := s.set.host.Map.MemberAt(addr); ok {
			s.behind = append(s.behind, member.ID)
		}
	}
}

// rank returns how many nodes in reach the client would rather hear from.
// One that hasn't said is told first by the nodes that have taken over.
func (s *Session) rank() (rank int) {
	if !s.ranked && s.set.routes.tookOverAt <= max(s.routed, s.toldOfWriters) {
		return 1
	}
	for _, id := range s.behind {
		if s.set.detector.View().Reachable(id) {
			rank++
		}
	}
	return rank
}

// NoteServedHedge has the writers that have changed follow the session's next answer.
func (s *Session) NoteServedHedge() { s.hedgeServed = true }

// noteAnswer has routes follow an answer, in the same packet, if the client's are old.
func (s *Session) noteAnswer(code api.Code) {
	p := &s.set.pushes
	if s.owesAlarm() {
		p.alarm.answered = append(p.alarm.answered, s)
	}
	switch {
	case code == api.Code_MOVED || code == api.Code_INTERRUPTED:
		p.misled = append(p.misled, s)
	case s.hedgeServed:
		s.hedgeServed, p.answered = false, append(p.answered, s)
	}
}

// refreshRoutes goes with a session's progress marks. One node is enough for changes that move no writer.
func (s *Session) refreshRoutes() {
	switch {
	case s.quiet || s.routed >= s.set.routes.changedAt:
	case !s.ranked || s.rank() == 0:
		s.UpdateRoutes()
	default:
		s.updateWriters()
	}
}

// planPush has every client told of the writers that have changed, from a time on.
func (set *Set) planPush(at time.Duration) {
	set.pushes.covered = set.routes.movedAt
	for rank := range set.pushes.rounds {
		round, due := &set.pushes.rounds[rank], at+time.Duration(rank)*timing.OthersPushAfter
		round.beginAt = min(cmp.Or(round.beginAt, due), due)
	}
}

// PushRoutes tells the sessions that are due for it. It returns when it has more to do, or 0.
func (set *Set) PushRoutes(now time.Duration) (next time.Duration) {
	p := &set.pushes
	next = set.soundAlarm(now)
	for _, s := range p.misled {
		s.UpdateRoutes()
	}
	for _, s := range p.answered {
		s.updateWriters()
	}
	p.misled, p.answered = nil, nil
	if p.eagerHave < set.routes.changedAt {
		p.eagerHave = set.routes.changedAt
		p.eager = slices.DeleteFunc(p.eager, (*Session).isClosed)
		slices.SortFunc(p.eager, func(a, b *Session) int { return a.index - b.index })
		for _, s := range p.eager {
			s.UpdateRoutes()
		}
	}
	switch {
	case p.covered == set.routes.movedAt && p.rounds == [2]pushRound{}:
		return next
	case set.store.Retiring(): // The process is about to exit, so there is no time for a pace.
		p.covered, p.rounds = set.routes.movedAt, [2]pushRound{}
		set.updateSessions(func(s *Session) bool { return !s.quiet })
	case p.covered < set.routes.movedAt && set.detector.View().Any(func(m *health.Member) bool { return !m.Reachable }):
		set.planPush(now + timing.OthersPushAfter) // A writer that handed over in good health may have failed since.
	}
	for rank := range p.rounds {
		tell := func(s *Session) bool { return !s.quiet && s.rank() <= rank && s.updateWriters() }
		if due := set.continueRound(&p.rounds[rank], now, tell); due != 0 {
			next = min(cmp.Or(next, due), due)
		}
	}
	return next
}

// continueRound takes a round's next step, if that is due. It returns when the one after is, or 0. tell reports whether it has sent anything.
func (set *Set) continueRound(round *pushRound, now time.Duration, tell func(*Session) bool) time.Duration {
	if round.beginAt != 0 && now >= round.beginAt {
		round.beginAt, round.left = 0, len(set.sessions)
	}
	if round.left = min(round.left, len(set.sessions)); round.left > 0 && now >= round.stepAt {
		round.stepAt = now + timing.RoutePushStep
		for told := 0; round.left > 0 && told < pushesPerStep; round.left-- {
			if tell(set.sessions[round.left-1]) {
				told++
			}
		}
	}
	if round.left == 0 {
		round.stepAt = 0
	}
	return cmp.Or(round.stepAt, round.beginAt)
}

func (set *Set) updateSessions(due func(*Session) bool) {
	for _, s := range set.sessions {
		if due(s) {
			s.UpdateRoutes()
		}
	}
}

// IsTooBusyForHedges reports whether clients should stop hedging. A cluster that is short of
// CPU or bandwidth answers late, which they would take for silence, and add to its load.
func (set *Set) IsTooBusyForHedges() bool {
	return set.routes.noted != nil && set.detector.View().Saturated()
}
