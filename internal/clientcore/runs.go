package clientcore

import (
	"fmt"
	"slices"
	"strings"
	"time"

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
	// run is nil if it has none. queue has that run's events that have not been taken.
	run   *run
	queue []*api.Entry
	// handled is the offset after the last event that it has handled in order, and committed is how much of that is known to be safe.
	handled, committed uint64
	// replayed has the parked events that it has handled, until that is committed. confirms is as in its last run.
	replayed []uint64
	confirms bool
	// failure is how its last batch of events ended, or nil. It is reported again if that is lost.
	// replayFailure is that of a parked event or a notice, until it has been reported.
	failure, replayFailure *failure
	// busy is set while a batch is in hand, and ready while it is in Member.ready.
	busy, ready bool
	// takenAt is when that batch was taken.
	takenAt time.Duration
	idle    int // sweeps
}

// A run is as in api.Run.
type run struct {
	seat  *seat
	id    uint64
	first *api.Run
	// next is what to acknowledge, and unreported is set while it is in seat.unreported.
	next                        uint64
	unreported, recalled, ended bool
	// rationed is as in its last api.Run. takes is the count for its release.
	rationed bool
	takes    int
	// waits is set while its node has been told that it waits for a slot.
	waits bool
	// trying is set once the member has asked to begin it in quarantine, and proceeds once it may.
	trying, proceeds bool
}

// A barrier waits for the batches from a shard's earlier epochs, unless it takes holds.
type barrier struct {
	seat       *seat
	shard      uint32
	epoch      uint64
	takesHolds bool
}

func (m *Member) receive(from *seat, r *api.Run, entries []*api.Entry) {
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
	if r.Kind == api.Run_PROCEED {
		m.proceed(from, r.Id)
		return
	}
	if known := m.epochs[r.Shard]; r.Epoch < known {
		from.free(costOf(entries))
		return
	} else if r.Epoch > known {
		m.epochs[r.Shard] = r.Epoch
	}
	if r.Kind == api.Run_BARRIER {
		m.barriers = append(m.barriers, barrier{from, r.Shard, r.Epoch, r.TakesHolds})
		m.answerBarriers()
		return
	}
	name := r.Stream
	if len(entries) > 0 {
		name = entries[0].Name
	}
	st := m.stream(name, r.Shard)
	switch st.confirms = r.Confirms; {
	case r.First:
		st.endRun()
		st.run = &run{seat: from, id: r.Id, first: r}
		if st.busy {
			st.run.tellRunning(m.s.world.Now() - st.takenAt)
		}
	case st.run == nil: // It has failed an earlier event, or has been idle for so long that it forgot the run.
		st.run = &run{seat: from, id: r.Id, first: r, recalled: true}
	}
	st.run.recalled = st.run.recalled || r.Kind == api.Run_RECALL
	st.run.rationed = r.Rationed
	if st.idle = 0; len(st.queue) == 0 {
		st.queue = slices.Clip(entries)
	} else {
		st.queue = append(st.queue, entries...)
	}
	if r.Kind == api.Run_RECALL && st.busy {
		from.flush() // The node may be keeping a slot for it, since it has yet to hear that it has started.
	}
	m.owesRoom = m.owesRoom || r.Lent
	m.review(st)
	m.admitSuspects()
	m.reviewSlots()
}

// stream returns the one with a name, which it adds if need be. That of a shard's notices has none.
func (m *Member) stream(name string, shard uint32) *memberStream {
	if name == "" {
		name = noticesOf(shard)
	}
	st := m.streams[name]
	if st == nil {
		st = &memberStream{name: strings.Clone(name), shard: shard}
		m.streams[st.name] = st
	}
	return st
}

// noticesOf stands for a stream's name in the notices of a shard's gaps. No name has a space.
func noticesOf(shard uint32) string { return fmt.Sprint(" ", shard) }

// review does what a stream can do without its driver, and lists it if it has events to take.
func (m *Member) review(st *memberStream) {
	r := st.run
	if st.busy && r != nil && r.recalled {
		st.dropQueue()
	}
	if st.busy || r == nil || m.dropIfOutdated(st) {
		return
	}
	st.skipRepeats()
	switch {
	case st.bringsUncountedFailure():
		st.reportFailure()
	case r.recalled:
		st.endRun()
		r.seat.say(append(st.recaps(), &api.RunAck{Kind: api.RunAck_RELEASED, Run: r.id, Next: r.next, Count: uint32(r.takes)})...)
	case len(st.queue) > 0 && !st.ready:
		st.ready, m.ready = true, append(m.ready, st)
		m.notify()
	}
}

func (st *memberStream) skipRepeats() {
	n := 0
	for n < len(st.queue) && st.hasHandled(st.queue[n]) {
		n++
	}
	if n > 0 {
		repeats := st.dequeue(n)
		st.run.seat.free(costOf(repeats))
		// Once these are acknowledged the writer may give the stream away unasked, so it must know of those that it has yet to resend.
		if st.confirms && len(st.queue) == 0 && st.run.first.Kind == api.Run_EVENTS && st.handled > repeats[n-1].Offset+1 {
			st.run.seat.say(&api.RunAck{Kind: api.RunAck_RECAP, Shard: st.shard, Stream: st.name, Next: st.handled})
		}
		st.acknowledge(repeats)
	}
}

func (m *Member) dropIfOutdated(st *memberStream) bool {
	outdated := st.run.first.Epoch < m.epochs[st.run.first.Shard]
	if outdated {
		st.endRun()
	}
	return outdated
}

// dequeue removes the first n events of the queue, and returns them. They still take room in the window.
func (st *memberStream) dequeue(n int) []*api.Entry {
	first := st.queue[:n:n]
	if st.queue = st.queue[n:]; len(st.queue) == 0 {
		st.queue = nil
	}
	return first
}

func (st *memberStream) dropQueue() {
	if len(st.queue) > 0 {
		st.run.seat.free(costOf(st.dequeue(len(st.queue))))
	}
}

// acknowledge takes the run's next events as handled.
func (st *memberStream) acknowledge(handled []*api.Entry) {
	r := st.run
	sentAlone := r.first.Failures > 0 || r.first.Kind != api.Run_EVENTS || r.first.Quarantine > 0
	awaited := r.next == 0 && sentAlone || r.rationed && len(st.queue) == 0
	r.next = handled[len(handled)-1].Offset + 1
	r.seat.handled += costOf(handled)
	if !r.unreported {
		r.unreported, r.seat.unreported = true, append(r.seat.unreported, r)
	}
	if awaited {
		r.seat.flush()
	} else {
		r.seat.flushIfDue()
	}
}

// endRun drops the stream's run, without a word.
func (st *memberStream) endRun() {
	if r := st.run; r != nil {
		r.ended = true
		st.dropQueue()
		st.run = nil
	}
}

func (m *Member) answerBarriers() {
	m.barriers = slices.DeleteFunc(m.barriers, func(b barrier) bool {
		var holds []*api.RunAck
		for _, held := range m.inHand.items {
			if held.Shard != b.shard || held.epoch >= b.epoch {
				continue
			}
			if !b.takesHolds || held.Kind == api.Run_GAP {
				return false
			}
			holds = append(holds, &api.RunAck{Kind: api.RunAck_HOLDS, Shard: b.shard, Epoch: b.epoch, Stream: held.stream.name})
		}
		b.seat.recap(func(st *memberStream) bool { return st.shard == b.shard })
		for some := range slices.Chunk(holds, maxUnsentAcks) {
			b.seat.say(some...)
		}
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
	for _, b := range m.inHand.items {
		if b.window == t {
			m.chargeBudget(b)
		}
	}
	m.barriers = slices.DeleteFunc(m.barriers, func(b barrier) bool { return b.seat == t })
}
