package clientcore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/api"
)

// A member's one duty to the group is this: it never tells a node that a run has ended while an
// event of that stream is in hand, even one that came in another run. The node would give the stream to another.

// idleSweeps is how long a stream is without events before its member sets about forgetting it. See recap.go.
const idleSweeps = 3

// A memberStream is a stream that a member has lately been sent.
type memberStream struct {
	name  string
	shard uint32
	// run is nil if it has none. queue has that run's events that have not been handled.
	run   *run
	queue []*api.Entry
	// handled is the offset after the last event that it has handled in order, and committed is how much of that is known to be safe.
	handled, committed uint64
	// handledEpoch is that event's, and handledHistory is that of its run.
	handledEpoch, handledHistory uint64
	// replayed has the parked events that it has handled, until that is committed. confirms is as in its last run.
	replayed []uint64
	confirms bool
	// busy is set while a batch is in hand, and ready while it is in Member.ready.
	busy, ready bool
	idle        int // sweeps
}

// A run is as in api.Run.
type run struct {
	seat  *seat
	id    uint64
	first *api.Run
	// history is the one that its events' cursors name.
	history uint64
	// next is what to acknowledge, and unreported is set while it is in seat.unreported.
	next                        uint64
	unreported, recalled, ended bool
}

// A Batch is consecutive events of one stream, which the driver must pass to Done.
type Batch struct {
	slot
	Kind  api.Run_Kind
	Shard uint32
	// History is the one that the entries' offsets are of.
	History uint64
	Entries []*api.Entry
	// Failures is how often the first has failed.
	Failures uint32

	stream *memberStream
	run    *run
}

// A barrier waits for the batches from a shard's earlier epochs.
type barrier struct {
	seat  *seat
	shard uint32
	epoch uint64
}

func (m *Member) receive(from *seat, r *api.Run, entries []*api.Entry, history uint64) {
	if r.Kind == api.Run_SAVED {
		from.saving = false
		from.askAbout((*memberStream).awaitsCommit)
		m.continueLeaving()
		return
	}
	if r.Kind == api.Run_COMMITTED {
		m.noteCommitted(r.Committed)
		m.continueLeaving()
		return
	}
	if known := m.epochs[r.Shard]; r.Epoch < known {
		from.free(entries)
		return
	} else if r.Epoch > known {
		m.epochs[r.Shard] = r.Epoch
	}
	if r.Kind == api.Run_BARRIER {
		m.barriers = append(m.barriers, barrier{from, r.Shard, r.Epoch})
		m.answerBarriers()
		return
	}
	name := r.Stream
	if len(entries) > 0 {
		name = entries[0].Name
	}
	if name == "" {
		name = noticesOf(r.Shard)
	}
	st := m.streams[name]
	if st == nil {
		st = &memberStream{name: strings.Clone(name), shard: r.Shard}
		m.streams[st.name] = st
	}
	switch st.confirms = r.Confirms; {
	case r.First:
		st.endRun()
		st.run = &run{seat: from, id: r.Id, first: r, history: history}
	case st.run == nil: // It has failed an earlier event, or has been idle for so long that it forgot the run.
		st.run = &run{seat: from, id: r.Id, history: history, first: r, recalled: true}
	}
	st.run.recalled = st.run.recalled || r.Kind == api.Run_RECALL
	if st.idle = 0; len(st.queue) == 0 {
		st.queue = slices.Clip(entries)
	} else {
		st.queue = append(st.queue, entries...)
	}
	m.review(st)
}

// noticesOf stands for a stream's name in the notices of a shard's gaps. No name has a space.
func noticesOf(shard uint32) string { return fmt.Sprint(" ", shard) }

// review does what a stream can do without its driver, and lists it if it has events to take.
func (m *Member) review(st *memberStream) {
	r := st.run
	if st.busy || r == nil || m.dropIfOutdated(st) {
		return
	}
	repeats := 0
	for repeats < len(st.queue) && st.hasHandled(st.queue[repeats]) {
		repeats++
	}
	switch st.acknowledge(repeats); {
	case r.recalled:
		st.endRun()
		r.seat.say(append(st.recaps(), &api.RunAck{Kind: api.RunAck_RELEASED, Run: r.id, Next: r.next})...)
	case len(st.queue) > 0 && !st.ready:
		st.ready, m.ready = true, append(m.ready, st)
		m.notify()
	}
}

func (m *Member) dropIfOutdated(st *memberStream) bool {
	outdated := st.run.first.Epoch < m.epochs[st.run.first.Shard]
	if outdated {
		st.endRun()
	}
	return outdated
}

// acknowledge takes the first n events off the queue as handled.
func (st *memberStream) acknowledge(n int) {
	if n == 0 {
		return
	}
	r, handled := st.run, st.queue[:n]
	awaited := r.next == 0 && (r.first.Failures > 0 || r.first.Kind != api.Run_EVENTS)
	if r.next, st.queue = handled[n-1].Offset+1, st.queue[n:]; len(st.queue) == 0 {
		st.queue = nil
	}
	if !r.unreported {
		r.unreported, r.seat.unreported = true, append(r.seat.unreported, r)
	}
	if r.seat.free(handled); awaited {
		r.seat.flush()
	}
}

// endRun drops the stream's run, without a word.
func (st *memberStream) endRun() {
	if r, dropped := st.run, st.queue; r != nil {
		if r.ended, st.run, st.queue = true, nil, nil; len(dropped) > 0 {
			r.seat.free(dropped)
		}
	}
}

// Take returns up to most events of a stream that has none in hand. It returns nil if there is no such stream, or the lease is at risk.
func (m *Member) Take(most int) *Batch {
	if len(m.ready) == 0 || m.err != nil || m.leaving {
		return nil
	}
	if lease := m.config.Lease.Status(); lease.State != Held || m.s.world.Now() >= lease.Until {
		return nil
	}
	for len(m.ready) > 0 {
		st := m.ready[0]
		m.ready[0], m.ready, st.ready = nil, m.ready[1:], false
		if len(st.queue) == 0 || m.dropIfOutdated(st) {
			continue
		}
		first := st.run.first
		b := &Batch{Kind: first.Kind, Shard: first.Shard, History: st.run.history, Entries: st.queue[:min(most, len(st.queue))], stream: st, run: st.run}
		if st.busy = true; st.run.next == 0 {
			b.Failures = first.Failures
		}
		m.inHand.add(b)
		return b
	}
	return nil
}

// HasReady reports whether Take may have another batch.
func (m *Member) HasReady() bool { return len(m.ready) > 0 }

// Done says that the first n events of a batch have been handled. If failure is not nil, the next has
// failed, and comes again after a wait. Otherwise the rest can be taken again at once.
// But with n of 0 the stream goes back to its node, so that its events take no room meanwhile.
func (m *Member) Done(b *Batch, n int, failure error) {
	st, r := b.stream, b.run
	m.inHand.remove(b)
	if st.busy = false; n > 0 && b.Kind == api.Run_EVENTS {
		st.handled = b.Entries[n-1].Offset + 1
		st.handledEpoch = b.Entries[n-1].Epoch
		st.handledHistory = b.History
	} else if n > 0 && b.Kind == api.Run_PARKED {
		st.replayed = append(st.replayed, b.Entries[0].Offset)
	}
	if st.run == r {
		st.acknowledge(n)
		r.recalled = r.recalled || n == 0
		if failure != nil && n < len(b.Entries) {
			st.endRun()
			r.seat.say(&api.RunAck{Kind: api.RunAck_FAILED, Run: r.id, Next: r.next, Error: api.FailureText(failure.Error())})
		}
	}
	m.review(st)
	m.answerBarriers()
	m.continueLeaving()
}

func (m *Member) answerBarriers() {
	m.barriers = slices.DeleteFunc(m.barriers, func(b barrier) bool {
		if slices.ContainsFunc(m.inHand.items, func(held *Batch) bool { return held.Shard == b.shard && held.run.first.Epoch < b.epoch }) {
			return false
		}
		b.seat.recap(func(st *memberStream) bool { return st.shard == b.shard })
		b.seat.say(&api.RunAck{Kind: api.RunAck_CLEARED, Shard: b.shard, Epoch: b.epoch})
		return true
	})
}

// forgetSeat drops what came by a subscription that has ended.
func (m *Member) forgetSeat(t *seat) {
	for _, st := range m.streams {
		if st.run != nil && st.run.seat == t {
			st.run, st.queue = nil, nil
		}
	}
	m.barriers = slices.DeleteFunc(m.barriers, func(b barrier) bool { return b.seat == t })
}
