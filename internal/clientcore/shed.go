package clientcore

import "github.com/harborline/tideline/internal/protocol/timing"

// Events that wait behind slow handlers can take all of a seat's credit, and its other streams then get nothing.
// So a member that has nothing else to do drops them. It releases each such stream after the batch in hand, and the node sends them again.

func (t *seat) full() bool { return t.held >= t.m.config.Window }

// shedSoon is called whenever the seat may be full.
func (t *seat) shedSoon() {
	if m := t.m; t.full() && !m.shedding.armed && m.err == nil {
		m.s.timers.set(&m.shedding, m.s.world.Now()+timing.SlowHandler)
	}
}

func (m *Member) shed() {
	var slow []*Batch
	for _, b := range m.inHand.items {
		if len(m.ready) == 0 && b.stream.run == b.run && b.run.seat.full() && m.s.world.Now()-b.takenAt >= timing.SlowHandler {
			slow = append(slow, b)
		}
	}
	for _, b := range slow {
		if st, n := b.stream, len(b.Entries); n < len(st.queue) {
			behind := st.queue[n:]
			st.queue, b.run.recalled = st.queue[:n:n], true
			b.run.seat.free(behind)
		}
	}
	for _, t := range m.seats {
		t.shedSoon()
	}
}
