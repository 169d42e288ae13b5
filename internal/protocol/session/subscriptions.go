package session

import (
	"container/list"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

const (
	// marksTogether is how many of one session's progress marks are sent in one go. They share
	// packets, and are far too few to make the connection congested.
	marksTogether = 512
	// cancelsPerTurn bounds the work of ending closed sessions' subscriptions. It is more
	// than a turn can start.
	cancelsPerTurn = 4096
)

// A subscription is one that a session has asked for.
type subscription struct {
	id uint64
	// filter is its request's. By that pointer it is told from an earlier one with the same id.
	filter *api.Filter
	// started is nil until it starts.
	started feed
	// bundle is started again, if it has parts. Those give back their shares of the budget themselves.
	bundle *bundle
	// standby is set while it is one.
	standby *Standby
}

// A feed is a subscription that has started.
type feed interface {
	Credit(bytes int)
	Mark()
	Cancel()
}

// subscriptions are those of one session.
type subscriptions struct {
	byID map[uint64]*list.Element
	// line has each *subscription, in the order in which they get their next marks.
	line list.List
	// parts counts those of its bundles.
	parts int
}

// find returns nil if there is no such subscription.
func (s *subscriptions) find(id uint64) *subscription {
	if place := s.byID[id]; place != nil {
		return place.Value.(*subscription)
	}
	return nil
}

// markedTogether is marksTogether, less what the parts of bundles add to the work.
func (s *subscriptions) markedTogether() int {
	const partsPerMark = 16
	count := s.line.Len() + 1
	return max(marksTogether*count/(count+s.parts/partsPerMark), 1)
}

// marking is where a node is in its round of progress marks.
type marking struct {
	// line has every session, in the order of their next visits, so that none is passed over as others come and go.
	// The one that is visited has left marks to come.
	line    list.List
	visited *Session
	left    int
	// stops is the length of a round: one for each session, and one for each subscription.
	// owed is how many are due.
	stops int
	owed  float64
}

// subscribe takes a subscription that has been checked.
func (s *Session) subscribe(r *api.Request) {
	s.cancel(r.Id)
	if r.Subscribe.Standby {
		s.standBy(r)
		return
	}
	if !s.takeSubscriptions(r.Subscribe.Shards()) {
		s.Fail(r, api.Code_DENIED, tooManyWatches)
		return
	}
	sub := &subscription{id: r.Id, filter: r.Subscribe.Filter}
	s.addSubscription(sub)
	if r.Subscribe.Filter.GetKind() == api.Filter_GROUP {
		s.seat(r, sub)
		return
	}
	if len(r.Subscribe.Parts) == 0 {
		s.set.shards.Serve(s, r)
		return
	}
	sub.bundle = s.startBundle(r)
	sub.started = sub.bundle
	s.subscriptions.parts += sub.bundle.Len()
}

func (s *Session) addSubscription(sub *subscription) {
	s.subscriptions.byID[sub.id] = s.subscriptions.line.PushBack(sub)
	s.set.marking.stops++
}

func (s *Session) watchConn() watch.Conn {
	if s.HasToken() {
		return tokensWatch{s}
	}
	return s
}

// Awaiting returns where the answers to a subscription to one shard go, or nil if it has been cancelled.
func (s *Session) Awaiting(r *api.Request) watch.Conn {
	switch sub := s.subscriptions.find(r.Id); {
	case s.closed || sub == nil || sub.standby != nil || sub.filter != r.Subscribe.Filter:
	case sub.started == nil:
		return s.watchConn()
	case sub.bundle != nil && !sub.bundle.partFor(r).Ended():
		return sub.bundle.partFor(r)
	}
	return nil
}

// Subscribed takes the subscription that a shard has started on the connection from Awaiting.
func (s *Session) Subscribed(id uint64, started *watch.Subscription) {
	if sub := s.subscriptions.find(id); sub.bundle == nil {
		sub.started = started
	}
}

// failSubscription turns away a subscription that has not started, or only that part of its bundle.
func (s *Session) failSubscription(r *api.Request, answer *api.Response) {
	if sub := s.subscriptions.find(r.Id); sub != nil && sub.bundle != nil && sub.filter == r.Subscribe.Filter {
		sub.bundle.partFor(r).Send(answer)
		return
	}
	s.cancel(r.Id)
	s.Send(answer)
}

func (s *Session) credit(id uint64, bytes int) {
	if sub := s.subscriptions.find(id); sub != nil && sub.started != nil {
		sub.started.Credit(bytes)
	}
}

func (s *Session) cancel(id uint64) {
	sub := s.subscriptions.find(id)
	if sub == nil {
		return
	}
	if sub.started != nil {
		sub.started.Cancel()
	}
	switch {
	case sub.standby != nil:
		s.set.standbys.remove(sub.standby)
	case sub.bundle != nil:
		s.subscriptions.parts -= sub.bundle.Len()
	default:
		s.giveSubscriptions(1)
	}
	s.subscriptions.line.Remove(s.subscriptions.byID[id])
	delete(s.subscriptions.byID, id)
	s.set.marking.dropStop()
}

// dropStop shortens the round. Marks go in bursts, on credit, and the debt is paid at the pace
// of the round. So a stop takes its part with it, or the few that are left would pay for long.
func (m *marking) dropStop() {
	m.stops--
	if m.owed < 0 {
		m.owed = min(m.owed+1, 0)
	}
}

// cancelAbandoned ends some of the subscriptions that closed sessions have left.
func (set *Set) cancelAbandoned() {
	for cancels := 0; cancels < cancelsPerTurn && len(set.closing) > 0; {
		s := set.closing[0]
		if first := s.subscriptions.line.Front(); first != nil {
			s.cancel(first.Value.(*subscription).id)
			cancels++
		} else {
			set.closing[0], set.closing = nil, set.closing[1:]
		}
	}
}

// MarkProgress goes round all subscriptions once in a ProgressInterval, at an even pace,
// and session by session.
func (set *Set) MarkProgress(elapsed time.Duration) {
	m := &set.marking
	m.owed += float64(m.stops) * float64(min(elapsed, timing.LongestTick)) / float64(api.ProgressInterval)
	for m.owed >= 1 && len(set.sessions) > 0 {
		if m.left == 0 || m.visited.closed {
			m.visited = m.line.Front().Value.(*Session)
			m.line.MoveToBack(m.line.Front())
			m.left = m.visited.subscriptions.line.Len()
			m.owed--
			m.visited.refreshRoutes()
		}
		// Its subscriptions may have ended, and marks that are charged must be real.
		m.left = min(m.left, m.visited.subscriptions.line.Len())
		marks := min(m.left, m.visited.subscriptions.markedTogether())
		m.visited.mark(marks)
		m.left -= marks
		m.owed -= float64(marks)
	}
}

// mark sends marks to the subscriptions that have waited longest for one. Those that a
// congested connection has no room for stay first in line.
func (s *Session) mark(count int) {
	line := &s.subscriptions.line
	for range min(count, line.Len()) {
		if s.Congested() || s.TokenIsStale() {
			return
		}
		sub := line.Front().Value.(*subscription)
		line.MoveToBack(line.Front())
		switch single, _ := sub.started.(interface{ Ended() bool }); {
		case sub.started == nil:
		case single != nil && single.Ended():
			s.cancel(sub.id)
		default:
			sub.started.Mark()
		}
	}
}

// A tokensWatch is the connection of a token's subscription.
type tokensWatch struct{ *Session }

// Suspended implements watch.Suspender.
func (w tokensWatch) Suspended() bool { return w.TokenIsStale() }
