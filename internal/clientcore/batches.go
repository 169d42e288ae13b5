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
	run   *run
	epoch uint64
	charge
}

// A RetryError is a failure that says how long its event is to wait for the next try.
type RetryError struct {
	After time.Duration
	Err   error
}

func (e *RetryError) Error() string { return e.Err.Error() }
func (e *RetryError) Unwrap() error { return e.Err }

// A failure is that of the event at offset, which had failed so many times before.
type failure struct {
	offset  uint64
	before  uint32
	text    string
	afterMs uint32
	// delayEnds is 0 unless it asked for a delay. The member remembers it for so long, since a shard without room may not have saved it.
	delayEnds time.Duration
}

// failureOf describes that of a batch's event at an index.
func failureOf(b *Batch, index int, why error, now time.Duration) *failure {
	f := &failure{offset: b.Entries[index].Offset, text: api.FailureText(why.Error())}
	if index == 0 {
		f.before = b.Failures
	}
	if retry, ok := errors.AsType[*RetryError](why); ok {
		after := min(max(retry.After, 1), api.MaxRetryAfter)
		f.afterMs, f.delayEnds = uint32((after-1)/time.Millisecond+1), now+after
	}
	return f
}

// failures returns how often the run's next event has failed, as far as its writer knows.
func (r *run) failures() uint32 {
	if r.next == 0 {
		return r.first.Failures
	}
	return 0
}

// lastFailure returns where the stream keeps that of a kind of batch. A parked event
// that is retried in between must not erase, or inherit, the failure of the stream's next event.
func (st *memberStream) lastFailure(kind api.Run_Kind) **failure {
	if kind == api.Run_EVENTS {
		return &st.failure
	}
	return &st.replayFailure
}

// bringsUncountedFailure reports whether the run's next event is one whose failure has been lost with a writer or a link.
func (st *memberStream) bringsUncountedFailure() bool {
	f := *st.lastFailure(st.run.first.Kind)
	return f != nil && len(st.queue) > 0 && st.queue[0].Offset == f.offset && st.run.failures() <= f.before
}

func (st *memberStream) reportFailure() {
	r := st.run
	f := *st.lastFailure(r.first.Kind)
	st.replayFailure = nil // A parked event's count begins anew, so it can't show whether this one has been counted.
	st.endRun()
	r.seat.say(&api.RunAck{Kind: api.RunAck_FAILED, Run: r.id, Next: r.next, Count: f.before, Error: f.text, RetryAfterMs: f.afterMs})
}

// mayBegin reports whether the member may take batches now.
func (m *Member) mayBegin(now time.Duration) bool {
	if m.err != nil || m.draining {
		return false
	}
	lease := m.config.Lease.Status()
	return lease.State == Held && now < lease.Until
}

// Take returns up to most events of a stream that has none in hand. It returns nil if there is no such stream, or the lease is at risk.
func (m *Member) Take(most int) *Batch {
	if len(m.ready) == 0 {
		return nil
	}
	now := m.s.world.Now()
	if !m.mayBegin(now) {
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
		b := &Batch{Kind: r.first.Kind, Shard: r.first.Shard, History: m.history, stream: st, run: r, epoch: r.first.Epoch}
		b.Entries = st.dequeue(min(most, len(st.queue)))
		b.charge = charge{cost: costOf(b.Entries), window: r.seat}
		b.Failures = r.failures()
		st.busy, st.takenAt = true, now
		*st.lastFailure(b.Kind), st.replayFailure = nil, nil
		m.inHand.add(b)
		m.begun++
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
	if failed {
		*st.lastFailure(b.Kind) = failureOf(b, n, why, m.s.world.Now())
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
		st.noteReplayed(handled[0].Offset)
	}
}

func (st *memberStream) noteReplayed(offset uint64) {
	if !slices.Contains(st.replayed, offset) {
		st.replayed = append(st.replayed, offset)
	}
}
