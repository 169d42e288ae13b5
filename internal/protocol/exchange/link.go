package exchange

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Conn is a client's connection that can hold its responses back.
type Conn interface {
	Send(*api.Response)
	// Hold keeps back what is sent from now on, in order, until Release.
	Hold()
	Release()
}

// A Link is the node's side of one client's exchanges. The zero Link holds nothing.
type Link struct {
	schedule *Schedule
	conn     Conn
	// told is the spacing that the client knows of.
	told time.Duration
	// askedIn is the schedule's count of flushes at the last request.
	askedIn uint64
	density density

	// awaited has the requests of the present exchange that have had no answer. prompt has those whose answers
	// don't wait: they have missed their exchange, or belong to none. late has a relayed client's that have missed it.
	awaited, late, prompt requests
	// open is set from an exchange's first request until its answers are released, and openedAt is the end of that request's turn.
	open     bool
	openedAt time.Duration

	// holding is set while the connection holds heldBytes, since heldAt. urgent says that they can't wait.
	holding, urgent bool
	heldBytes       int
	heldAt          time.Duration
	// overdue is set while it holds a late answer. That waits only until a spacing after releasedAt, which ended the last packet.
	overdue    bool
	releasedAt time.Duration

	touched bool
	// due is 0 unless the link is in the schedule's heap, at index.
	due   time.Duration
	index int
}

// requests stands for some by their number and their lowest id, since a set would cost each a cache miss.
// A client's ids rise, so any response from that id on is taken for an answer. If it is a new
// subscription's delivery, some response leaves up to a spacing sooner or later than it should.
type requests struct {
	count  int
	lowest uint64
}

func (r *requests) add(more requests) {
	if r.count == 0 || (more.count > 0 && more.lowest < r.lowest) {
		r.lowest = more.lowest
	}
	r.count += more.count
}

// take reports whether id may be one of them, and then counts it as answered.
func (r *requests) take(id uint64) bool {
	if r.count == 0 || id < r.lowest {
		return false
	}
	r.count--
	return true
}

// Join is for a client that has asked to be spaced, in its Hello.
func (l *Link) Join(s *Schedule, conn Conn) { l.schedule, l.conn = s, conn }

// Leave releases what is held, and holds no more.
func (l *Link) Leave() {
	if l.schedule != nil {
		l.release(0)
		l.schedule = nil
	}
}

// Asked must be told of each request, before it is served.
func (l *Link) Asked(r *api.Request) {
	s := l.schedule
	if s == nil {
		return
	}
	if l.askedIn != s.flushes {
		l.askedIn = s.flushes
		s.packets++
	}
	if r.BeginsExchange() {
		l.density.count(s.flushedAt)
	}
	switch {
	case s.spacing == 0:
		return
	case r.Credit > 0: // Deliveries may have been waiting for it. If they were held too, a watch would get only its credit in each T.
		l.urgent = true
		l.touch()
		return
	case r.IsFlowControl(), r.WaitsForExchange() && !r.BeginsExchange(): // Any answer is held as a delivery is.
		return
	}
	if !r.BeginsExchange() {
		l.stopAwaiting() // Its answer could not be told from those of the earlier requests.
		l.prompt.add(requests{1, r.Id})
		return
	}
	l.awaited.add(requests{1, r.Id})
	l.open = true
	l.touch()
}

// IsSpaced reports whether Sending must be called.
func (l *Link) IsSpaced() bool { return l.schedule != nil && (l.schedule.spacing > 0 || l.told > 0) }

// Sending must come just before a response with this id and about this size is sent, if IsSpaced.
func (l *Link) Sending(id uint64, bytes int) {
	spacing := l.spacing()
	if !l.holding {
		l.holding = true
		l.conn.Hold()
	}
	if l.told != spacing {
		l.told = spacing
		l.conn.Send(&api.Response{SpacingUs: new(uint32(spacing.Microseconds()))})
	}
	l.heldBytes += bytes
	l.touch()
	switch {
	case spacing == 0:
		l.awaited, l.late, l.prompt = requests{}, requests{}, requests{}
		l.urgent = true
	case l.awaited.take(id):
	case id == 0 || l.prompt.take(id): // The former is news, such as routes.
		l.urgent = true
	case l.late.take(id):
		l.overdue = true
	}
}

// stopAwaiting ends the exchange. Its remaining answers leave as they come, unless the client is relayed.
// That has so many requests, with so long a way, that most of them may miss their exchange.
func (l *Link) stopAwaiting() {
	if l.density.exempt {
		l.late.add(l.awaited)
	} else {
		l.prompt.add(l.awaited)
	}
	l.awaited, l.open, l.openedAt = requests{}, false, 0
}

func (l *Link) touch() {
	if !l.touched {
		l.touched = true
		l.schedule.touched = append(l.schedule.touched, l)
	}
}

// plan decides when to release, at the end of a turn in which the link was touched.
func (l *Link) plan(now time.Duration) {
	if l.schedule == nil {
		return
	}
	if l.open {
		l.openedAt = cmp.Or(l.openedAt, now)
	}
	if !l.holding {
		return
	}
	l.heldAt = cmp.Or(l.heldAt, now)
	due := l.dueAt()
	if l.overdue {
		due = min(due, l.releasedAt+l.told)
	}
	if due > now {
		l.schedule.holding.set(l, due)
	} else {
		l.release(now)
	}
}

func (l *Link) dueAt() time.Duration {
	spacing := l.spacing()
	switch {
	case l.urgent || l.heldBytes >= api.FullExchangeBytes:
		return 0
	case !l.open:
		return l.heldAt + spacing
	case l.awaited.count > 0: // One of them may be for a dead shard.
		return l.openedAt + spacing
	}
	// If the client's next packet follows the answers soon enough, it carries TCP's acknowledgement of them.
	return l.openedAt + spacing - timing.AckRides
}

// release sends what is held, and ends the exchange.
func (l *Link) release(now time.Duration) {
	l.schedule.holding.remove(l)
	if l.holding {
		l.conn.Release()
		l.releasedAt = now
	}
	l.stopAwaiting()
	l.holding, l.urgent, l.overdue, l.heldBytes, l.heldAt = false, false, false, 0, 0
}
