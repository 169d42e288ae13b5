package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A member tells its nodes when it has been without a free slot for a while, which streams wait for one, and when it has
// room again. They then move those streams to members with room: see dispatch/balance.go.

const (
	// quickTurns is how many batches each slot begins in timing.SlotPatience if handlers are quick. A move
	// would then cost more than the work that it moves, so the member never calls itself full.
	quickTurns = 8
	// maxOffered bounds the streams that a member reports as waiting while it keeps beginning batches.
	maxOffered = 64
)

// slots is a member's part in that.
type slots struct {
	// free is how many batches the driver could begin now, if it has said so.
	free     int
	hasSaid  bool
	draining bool
	// full is set while it has no room, since fullAt. crowded is set while that is what the nodes have been told.
	full, crowded bool
	fullAt        time.Duration
	// owesRoom is set if a node has lent it a stream, and so needs to hear what is left.
	owesRoom bool
	looking  timer
	lookedAt time.Duration
	// begun counts the batches that it has taken since then, and quick is what that count last showed.
	begun int
	quick bool
}

// SetFree says how many more batches the driver could begin now. It must follow each change, also by Take and Done.
// Without it, the member's streams stay where their hashes put them.
func (m *Member) SetFree(n int) {
	m.free = max(n, 0)
	if !m.hasSaid {
		m.hasSaid = true
		m.tellSlots()
	}
	m.reviewSlots()
}

// Drain begins no more batches, and has the streams that are not in hand pass to other members.
func (m *Member) Drain() {
	if !m.draining {
		m.draining = true
		m.tellSlots()
	}
}

// room is what the free slots leave, once the streams that are ready have theirs.
func (m *Member) room() int {
	if m.free <= len(m.ready) || m.config.Lease.Status().State != Held {
		return 0
	}
	return m.free - len(m.ready)
}

func (m *Member) tellSlots() {
	m.crowded = m.room() == 0 && !m.quick
	m.owesRoom = false
	for _, t := range m.seats {
		t.tellSlots()
	}
}

func (t *seat) tellSlots() {
	switch m := t.m; {
	case !t.answered:
	case m.draining:
		t.say(&api.RunAck{Kind: api.RunAck_DRAINING})
	case m.crowded:
		t.say(&api.RunAck{Kind: api.RunAck_ROOM})
	case m.hasSaid:
		t.say(&api.RunAck{Kind: api.RunAck_ROOM, Count: uint32(max(m.room(), 1))})
	}
}

// reviewSlots must follow each change in the member's room.
func (m *Member) reviewSlots() {
	if !m.hasSaid || m.draining || m.err != nil {
		return
	}
	wasFull := m.full
	m.full = m.room() == 0
	if m.full && !wasFull {
		m.fullAt = m.s.world.Now()
	}
	if m.owesRoom || m.crowded && !m.full {
		m.tellSlots()
	}
	switch {
	case m.looking.armed:
	case m.full && !m.crowded:
		m.lookedAt, m.begun = m.s.world.Now(), 0
		m.s.timers.set(&m.looking, m.lookedAt+timing.SlotPatience)
	case m.full && len(m.ready) > 0, !m.full && slices.ContainsFunc(m.seats, (*seat).isHalfFull):
		m.s.timers.set(&m.looking, max(m.s.world.Now(), m.lookedAt+timing.SlotPatience))
	}
}

func (m *Member) lookAtSlots() {
	now := m.s.world.Now()
	begun, turns := m.begun, max(int((now-m.lookedAt)/timing.SlotPatience), 1)
	m.quick = begun > quickTurns*turns*(m.InHand()+m.free)
	m.lookedAt, m.begun = now, 0
	if !m.quick {
		m.pruneReady()
	}
	switch {
	case m.draining:
	case m.quick && m.room() == 0:
		if m.crowded {
			m.tellSlots()
		}
		m.s.timers.set(&m.looking, now+timing.SlotPatience)
	case m.room() > 0:
		m.full = false
		if m.crowded {
			m.tellSlots()
		}
		if m.dropBehindSlowBatches(now) {
			m.s.timers.set(&m.looking, now+timing.SlotPatience)
		}
	case m.crowded:
		m.offerWaiting(begun > 0)
	case now-m.fullAt >= timing.SlotPatience:
		m.tellSlots()
		m.offerWaiting(begun > 0)
	default:
		m.s.timers.set(&m.looking, m.fullAt+timing.SlotPatience)
	}
}

// pruneReady removes the streams that have been recalled while they waited.
func (m *Member) pruneReady() {
	m.ready = slices.DeleteFunc(m.ready, func(st *memberStream) bool {
		st.ready = len(st.queue) > 0
		return !st.ready
	})
}

func (m *Member) offerWaiting(moving bool) {
	offered := m.ready
	if moving && len(offered) > maxOffered {
		offered = offered[:maxOffered]
		m.s.timers.set(&m.looking, m.lookedAt+timing.SlotPatience)
	}
	for _, st := range offered {
		if r := st.run; !r.waits && !r.proceeds {
			r.waits = true
			r.seat.notes = append(r.seat.notes, &api.RunAck{Kind: api.RunAck_WAITING, Subject: r.id})
			r.seat.flushIfDue()
		}
	}
	for _, t := range m.seats {
		if len(t.notes) > 0 {
			t.flush()
		}
	}
}

func (r *run) stopWaiting() {
	if r.waits {
		r.waits = false
		r.seat.notes = append(r.seat.notes, &api.RunAck{Kind: api.RunAck_STARTED, Subject: r.id})
		r.seat.flushIfDue()
	}
}

// tellRunning is for a run that begins while its stream is in hand. A new writer would take that time for waiting.
func (r *run) tellRunning(since time.Duration) {
	r.seat.notes = append(r.seat.notes, &api.RunAck{Kind: api.RunAck_STARTED, Subject: r.id, RunningMs: uint64(since.Milliseconds())})
	r.seat.flushIfDue()
}
