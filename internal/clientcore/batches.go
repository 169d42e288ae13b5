package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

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
	// run is nil, and epoch 0, if the batch has been adopted.
	run     *run
	epoch   uint64
	takenAt time.Duration
	charge
}

// A RetryError is a failure that says how long its event is to wait for the next try.
type RetryError struct {
	After time.Duration
	Err   error
}

func (e *RetryError) Error() string { return e.Err.Error() }
func (e *RetryError) Unwrap() error { return e.Err }

// A failure is that of the event at offset.
type failure struct {
	offset  uint64
	text    string
	afterMs uint32
}

func failureOf(e *api.Entry, why error) *failure {
	f := &failure{offset: e.Offset, text: api.FailureText(why.Error())}
	if retry, ok := errors.AsType[*RetryError](why); ok {
		after := min(max(retry.After, 1), api.MaxRetryAfter)
		f.afterMs = uint32((after-1)/time.Millisecond + 1)
	}
	return f
}

func (st *memberStream) reportFailure() {
	r, f := st.run, st.failure
	st.failure = nil
	st.endRun()
	r.seat.say(&api.RunAck{Kind: api.RunAck_FAILED, Run: r.id, Next: r.next, Error: f.text, RetryAfterMs: f.afterMs})
}

// mayBegin reports whether the member may take batches now.
func (m *Member) mayBegin() bool {
	if m.err != nil || m.draining {
		return false
	}
	lease := m.config.Lease.Status()
	return lease.State == Held && m.s.world.Now() < lease.Until
}

// Take returns up to most events of a stream that has none in hand. It returns nil if there is no such stream, or the lease is at risk.
func (m *Member) Take(most int) *Batch {
	if len(m.ready) == 0 || !m.mayBegin() {
		return nil
	}
	for len(m.ready) > 0 {
		st := m.ready[0]
		m.ready[0], m.ready, st.ready = nil, m.ready[1:], false
		if len(st.queue) == 0 || st.busy || m.dropIfOutdated(st) {
			continue
		}
		r := st.run
		r.stopWaiting()
		if r.first.Quarantine > 0 && !r.proceeds {
			m.quarantine(st)
			continue
		}
		b := &Batch{Kind: r.first.Kind, Shard: r.first.Shard, History: m.history, stream: st, run: r, epoch: r.first.Epoch, takenAt: m.s.world.Now()}
		b.Entries = st.dequeue(min(most, len(st.queue)))
		b.charge = charge{cost: costOf(b.Entries), window: r.seat}
		if r.next == 0 {
			b.Failures = r.first.Failures
		}
		st.busy, st.failure = true, nil
		m.inHand.add(b)
		if !m.config.Relays {
			m.leaveWindow(b)
		}
		return b
	}
	return nil
}

// HasReady reports whether Take may have another batch.
func (m *Member) HasReady() bool { return len(m.ready) > 0 }

// InHand returns how many batches have yet to be done.
func (m *Member) InHand() int { return len(m.inHand.items) }

// Done says that the first n events of a batch have been handled. If why is not nil, the next has
// failed, and comes again after a wait, which a RetryError sets. Otherwise the rest can be taken again at once.
// But with n of 0 the stream goes back to its node, so that its events take no room meanwhile.
func (m *Member) Done(b *Batch, n int, why error) {
	st, r, rest := b.stream, b.run, b.Entries[n:]
	m.inHand.remove(b)
	st.busy = false
	st.noteHandled(b.Kind, b.Entries[:n])
	failed := why != nil && len(rest) > 0
	if failed { // If the run has been replaced, the one that brings the event again reports it.
		st.failure = failureOf(rest[0], why)
	}
	if r != nil && st.run == r {
		switch {
		case failed || len(rest) == 0:
		case n == 0 || r.recalled || m.config.Relays:
			r.recalled = true
		default:
			st.queue = slices.Concat(rest, st.queue)
			r.seat.freed -= costOf(rest)
			r.seat.hold(costOf(rest))
		}
		m.discharge(b)
		if n > 0 {
			st.acknowledge(b.Entries[:n])
		}
		if failed {
			st.reportFailure()
		}
	} else {
		m.discharge(b)
	}
	m.review(st)
	m.admitSuspects()
	m.answerBarriers()
	m.continueLeaving()
}

func (st *memberStream) noteHandled(kind api.Run_Kind, handled []*api.Entry) {
	switch {
	case len(handled) == 0:
	case kind == api.Run_EVENTS:
		st.handled = max(st.handled, handled[len(handled)-1].Offset+1)
	case kind == api.Run_PARKED:
		st.replayed = append(st.replayed, handled[0].Offset)
	}
}
