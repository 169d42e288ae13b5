package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A seat's window is for events that wait. If slow handlers kept it full, the member's free slots would get nothing. So:
//
//   - A batch in hand moves from the window to the member's budget, while that has room.
//   - In a window that is half full, the events behind a slow batch are dropped. Its node sends them again, a few at a time.

// handBudget is a member's part in that.
type handBudget struct {
	spent int
	// overBudget has the batches that wait for room in it, and some that no longer do.
	overBudget []*Batch
}

// A charge says where a batch's cost counts: in a seat's window, or if that is nil in the budget.
type charge struct {
	cost   int
	window *seat
}

// Relayed says that a batch has been passed on. Only its events' offsets are kept.
func (m *Member) Relayed(b *Batch) {
	stubs := make([]api.Entry, len(b.Entries))
	for i, e := range b.Entries {
		stubs[i].Offset = e.Offset
		b.Entries[i] = &stubs[i]
	}
	m.leaveWindow(b)
}

func (m *Member) leaveWindow(b *Batch) {
	switch t := b.window; {
	case t == nil:
	case m.spent+b.cost > m.config.Budget:
		m.overBudget = append(m.overBudget, b)
	default:
		m.chargeBudget(b)
		t.free(b.cost)
	}
}

func (m *Member) chargeBudget(b *Batch) {
	b.window = nil
	m.spent += b.cost
}

// discharge gives back the room of a batch that is done.
func (m *Member) discharge(b *Batch) {
	if t := b.window; t != nil {
		b.window = nil
		t.free(b.cost)
	} else {
		m.spent -= b.cost
	}
	if len(m.overBudget) == 0 {
		return
	}
	m.overBudget = slices.DeleteFunc(m.overBudget, func(waiting *Batch) bool {
		if waiting.window != nil && m.spent+waiting.cost <= m.config.Budget {
			m.leaveWindow(waiting)
		}
		return waiting.window == nil
	})
}

func (t *seat) isHalfFull() bool { return t.held >= t.m.config.Window/2 }

// dropBehindSlowBatches reports whether it may have more to drop later.
func (m *Member) dropBehindSlowBatches(now time.Duration) (more bool) {
	for _, b := range m.inHand.items {
		switch st := b.stream; {
		case len(st.queue) == 0 || !st.run.seat.isHalfFull():
		case now-st.takenAt < timing.SlotPatience:
			more = true
		default:
			t := st.run.seat
			st.run.recalled, st.run.takes = true, len(b.Entries)
			st.dropQueue()
			t.flush()
		}
	}
	return more
}
