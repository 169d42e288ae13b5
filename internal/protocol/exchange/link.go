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

	// owed has the requests that have had no answer, each with the number of its exchange, or with atOnce.
	owed map[uint64]uint64
	// ended counts the exchanges before this one, which has awaited requests left.
	ended   uint64
	awaited int
	// open is set from an exchange's first request until its answers are released, and openedAt is the end of that request's turn.
	open     bool
	openedAt time.Duration

	// holding is set while the connection holds heldBytes, since heldAt. urgent says that they can't wait.
	holding, urgent bool
	heldBytes       int
	heldAt          time.Duration

	touched bool
	// due is 0 unless the link is in the schedule's heap, at index.
	due   time.Duration
	index int
}

// atOnce is the number of no exchange.
const atOnce = 0

// Join is for a client that has asked to be spaced, in its Hello.
func (l *Link) Join(s *Schedule, conn Conn) { l.schedule, l.conn = s, conn }

// Leave releases what is held, and holds no more.
func (l *Link) Leave() {
	if l.schedule != nil {
		l.release()
		l.schedule = nil
	}
}

func (l *Link) current() uint64 { return l.ended + 1 }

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
	if l.owed == nil {
		l.owed = map[uint64]uint64{}
	}
	if !r.BeginsExchange() {
		l.owed[r.Id] = atOnce
		return
	}
	l.owed[r.Id] = l.current()
	l.awaited++
	l.open = true
	l.touch()
}

// IsSpaced reports whether Sending must be called.
func (l *Link) IsSpaced() bool { return l.schedule != nil && (l.schedule.spacing > 0 || l.told > 0) }

// Sending must come just before a response with this id and about this size is sent, if IsSpaced.
func (l *Link) Sending(id uint64, bytes int) {
	spacing := l.schedule.spacing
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
	if spacing == 0 {
		l.owed, l.urgent = nil, true
		return
	}
	exchange, isAnswer := l.owed[id]
	delete(l.owed, id)
	switch {
	case exchange == l.current():
		l.awaited--
	case isAnswer, id == 0: // It has missed its exchange or has none, or is news such as routes.
		l.urgent = true
	}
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
	if due := l.dueAt(); due > now {
		l.schedule.holding.set(l, due)
	} else {
		l.release()
	}
}

func (l *Link) dueAt() time.Duration {
	spacing := l.schedule.spacing
	switch {
	case l.urgent || l.heldBytes >= api.FullExchangeBytes:
		return 0
	case !l.open:
		return l.heldAt + spacing
	case l.awaited > 0: // One of them may be for a dead shard.
		return l.openedAt + spacing
	}
	// If the client's next packet follows the answers soon enough, it carries TCP's acknowledgement of them.
	return l.openedAt + spacing - timing.AckRides
}

// release sends what is held, and ends the exchange.
func (l *Link) release() {
	l.schedule.holding.remove(l)
	if l.holding {
		l.conn.Release()
	}
	l.ended++
	l.awaited, l.open, l.openedAt = 0, false, 0
	l.holding, l.urgent, l.heldBytes, l.heldAt = false, false, 0, 0
}
