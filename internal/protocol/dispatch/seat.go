package dispatch

import (
	"maps"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/watch"
)

const resumedElsewhere = "the member has been resumed by a later call"

// A Seat is a member's subscription at this node.
type Seat struct {
	group *group
	conn  watch.Conn
	id    uint64
	ref   *api.GroupRef
	// member is nil until the node knows of it, and again once the seat has ended.
	member *member
	ended  bool

	// window is the credit that it began with.
	credit, window int
	// runs has the streams that it holds.
	runs map[uint64]*stream
	// waiting has the streams that wait for credit, or for room in the connection.
	waiting []*stream
	// blocked is set while it is in Groups.blocked.
	blocked bool
	// leaving is set once it wants no more. unsaved then counts the dispatchers that have yet to save its acknowledgements.
	leaving bool
	unsaved int
	slots
}

// Seat starts a member's subscription, in place of any other that it has here. It returns nil if the node is too busy.
func (gs *Groups) Seat(tenant access.Tenant, conn watch.Conn, id uint64, m *api.Subscribe) *Seat {
	g := gs.groupFor(tenant, m.Filter.Name)
	if g == nil {
		return nil
	}
	s := &Seat{group: g, conn: conn, id: id, ref: m.Group, credit: int(m.Credit), window: int(m.Credit), runs: map[uint64]*stream{}}
	if old := g.seats[s.ref.Incarnation]; old != nil && old.ref.Term > s.ref.Term {
		s.ended = true
		conn.Send(&api.Response{Id: id, Code: api.Code_NO_LEASE, Message: resumedElsewhere})
		return s
	} else if old != nil {
		old.end(api.Code_RETRY, "the member has subscribed again")
	}
	g.seats[s.ref.Incarnation] = s
	s.Mark()
	s.check()
	return s
}

// check joins the seat to its member, or ends it, if the node knows enough.
func (s *Seat) check() {
	g := s.group
	switch m := g.roster.find(s.ref.Incarnation); {
	case g.definitions.next < s.ref.Generation:
	case g.definition.GetGeneration() != s.ref.Generation || g.definition.Streams != s.ref.Streams:
		s.end(api.Code_CONFLICT, "the group has been reset or deleted")
	case g.registry.next < s.ref.Incarnation:
	case m == nil:
		s.end(api.Code_NO_LEASE, "")
	case m.term > s.ref.Term: // It doesn't know what the member has in hand.
		s.end(api.Code_NO_LEASE, resumedElsewhere)
	case s.member == nil && m.term == s.ref.Term:
		s.member, m.seat = m, s
		s.reviewRoom()
		g.wakeAll()
	}
}

func (s *Seat) end(code api.Code, message string) {
	s.Cancel()
	s.conn.Send(&api.Response{Id: s.id, Code: code, Message: message})
}

// Ended reports whether the subscription is over.
func (s *Seat) Ended() bool { return s.ended }

// Cancel ends the subscription without a word. The member may still be handling its streams, so it remains their holder.
func (s *Seat) Cancel() {
	if s.ended {
		return
	}
	if s.member != nil {
		s.member.seat = nil
	}
	s.member, s.ended = nil, true
	delete(s.group.seats, s.ref.Incarnation)
	s.reviewRoom()
	for _, id := range slices.Sorted(maps.Keys(s.runs)) {
		s.runs[id].endRun()
	}
	s.wake()
}

// Mark sends a sign of life.
func (s *Seat) Mark() { s.conn.Send(&api.Response{Id: s.id}) }

// Credit lets the seat be sent more.
func (s *Seat) Credit(bytes int) {
	s.credit += bytes
	s.reviewRoom()
	s.wake()
}

func (s *Seat) full() bool {
	suspender, _ := s.conn.(watch.Suspender)
	return s.conn.Congested() || suspender != nil && suspender.Suspended()
}

// unblock reports whether the seat no longer waits for its connection.
func (s *Seat) unblock() bool {
	if s.blocked = !s.ended && s.full(); !s.blocked {
		s.wake()
	}
	return !s.blocked
}

func (s *Seat) wake() {
	for len(s.waiting) > 0 {
		st := shift(&s.waiting)
		st.waitsAt = nil
		st.wake()
	}
}

// admits reports whether the seat can be sent events now. If not, the stream is woken when that may have changed.
func (s *Seat) admits(st *stream) bool {
	full := s.full()
	if !full && s.credit > 0 && !s.leaving && !s.draining {
		return true
	}
	if full && !s.blocked {
		gs := s.group.groups
		if len(gs.blocked) == 0 {
			gs.unblockAt = gs.Now() + timing.CongestionCheck
		}
		s.blocked, gs.blocked = true, append(gs.blocked, s)
	}
	if st.waitsAt != s {
		st.waitsAt, s.waiting = s, append(s.waiting, st)
	}
	return false
}

func (s *Seat) send(run *api.Run, entries []*api.Entry) {
	s.credit -= costOf(entries)
	s.reviewRoom()
	s.conn.Send(&api.Response{Id: s.id, Run: run, Entries: entries})
}

// Acknowledge takes what the member says of its runs. A seat that has ended has none, which
// is what keeps a member that has been replaced from moving the group's progress.
func (s *Seat) Acknowledge(acks []*api.RunAck) {
	var committed []*api.RunAck
	for _, ack := range acks {
		switch ack.Kind {
		case api.RunAck_RECAP, api.RunAck_RECAP_PARKED:
			for _, d := range s.group.dispatchers {
				if uint32(d.shard.id) == ack.Shard && s.member != nil && d.recap(s.member, ack) {
					committed = append(committed, &api.RunAck{Kind: ack.Kind, Stream: strings.Clone(ack.Stream), Next: ack.Next})
				}
			}
		case api.RunAck_RECAP_FAILED:
			for _, d := range s.group.dispatchers {
				if uint32(d.shard.id) == ack.Shard && s.member != nil {
					d.recapFailure(ack)
				}
			}
		case api.RunAck_HOLDS:
			if d := s.dispatcherOf(ack); d != nil {
				d.noteHold(ack.Stream, s.member)
			}
		case api.RunAck_CLEARED:
			if d := s.dispatcherOf(ack); d != nil {
				d.cleared(s.member)
			}
		case api.RunAck_ROOM:
			s.noteRoom(int(min(ack.Count, api.GroupWindow)))
		case api.RunAck_DRAINING:
			s.drain()
		case api.RunAck_WAITING, api.RunAck_STARTED, api.RunAck_TRYING:
			if st := s.runs[ack.Subject]; st != nil {
				st.noteState(ack)
			}
		case api.RunAck_LEAVING:
			s.leave()
		default:
			if st := s.runs[ack.Run]; st != nil {
				st.acknowledge(ack)
			}
		}
	}
	if len(committed) > 0 && !s.full() { // Otherwise the member asks again.
		s.send(&api.Run{Kind: api.Run_COMMITTED, Committed: committed}, nil)
	}
}

// dispatcherOf returns the one whose barrier ack answers, or nil.
func (s *Seat) dispatcherOf(ack *api.RunAck) *dispatcher {
	for _, d := range s.group.dispatchers {
		if uint32(d.shard.id) == ack.Shard && d.epoch == ack.Epoch && s.member != nil {
			return d
		}
	}
	return nil
}

func (s *Seat) leave() {
	if s.leaving || s.ended {
		return
	}
	s.leaving, s.unsaved = true, 1
	s.reviewRoom()
	if s.member != nil {
		s.member.leaves = true
		for _, d := range s.group.dispatchers {
			s.unsaved++
			d.whenSaved(s.saved)
		}
	}
	s.saved()
}

func (s *Seat) saved() {
	if s.unsaved--; s.unsaved == 0 && !s.ended {
		s.send(&api.Run{Kind: api.Run_SAVED}, nil)
	}
}
