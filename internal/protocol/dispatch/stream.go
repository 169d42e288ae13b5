package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/record"
)

// maxRunBytes bounds a stream's unacknowledged deliveries. So does a quarter of its
// seat's window, or one slow stream would keep the member's others waiting.
const maxRunBytes = 256 << 10

// A stream has unacknowledged events, which lie in this order:
//
//	From | sent | cached | unread | End
type stream struct {
	groups.Backlog
	d    *dispatcher
	hash uint64
	// index is its place in dispatcher.list.
	index   int
	removed bool
	counted countState

	// owner is whom it belongs to among the members of the roster ownerAt. holder may be handling
	// its events, and is nil if nobody is. They differ after a join, until the holder has released it.
	owner, holder *member
	ownerAt       uint64
	run           run
	// beganAt is about when the holder began the first event. It is only for the lag.
	beganAt time.Duration

	// cached has events in memory, which cost cachedBytes. The first copied of them share no memory with the log.
	cached              []*api.Entry
	cachedBytes, copied int
	// unread is where the events begin that are only in the log.
	unread record.Offset
	// recapped is the offset below which a member has said that it is through. See recap.go.
	recapped record.Offset
	// recappedFailure is one that may not have been counted, or nil.
	recappedFailure *api.RunAck
	// afterGap is the number of a gap that must be committed before the stream goes on. The next writer's disk
	// may still have the missed events, and would pass them in silence once a member had handled a later one.
	afterGap uint64
	// returned is set from when a member gives the stream back of its own accord, until an event is handled.
	returned bool
	// ration bounds the events of a run, unless it is 0. It is for a member that has dropped some for want of room.
	ration int
	// firstFailure goes with Failures. See failures.go.
	firstFailure failure
	parking
	loan
	queueing
	suspicion

	// awake is set while it is in Groups.ready, and reading while it waits for a read.
	awake, reading bool
	waitsAt        *Seat
	// rests is set while it is in dispatcher.resting. rereadAt is when a read that has failed is made again, or 0.
	rests    bool
	rereadAt time.Duration
}

// A run is as in api.Run. The zero run is none.
type run struct {
	id   uint64
	seat *Seat
	kind api.Run_Kind
	// sent has the events that are not yet acknowledged, which cost bytes.
	sent     []sent
	bytes    int
	recalled bool
	// waits is set while the member has no slot for it.
	waits bool
}

type sent struct {
	offset record.Offset
	timeMs int64
	cost   int
}

func (s *stream) wake() {
	if !s.awake {
		s.awake, s.d.groups.ready = true, append(s.d.groups.ready, s)
	}
}

func (s *stream) gone() bool { return s.removed || s.d.closed }

func (s *stream) visit() {
	if s.awake = false; !s.gone() {
		s.advance()
		s.trimCache()
	}
}

// advance does whatever the stream can do now. All that it may have to wait for wakes it.
func (s *stream) advance() {
	if s.holder != nil && !s.holder.listed {
		s.outliveHolder()
	}
	hasWork := s.hasWork()
	awaitsCommit := s.awaitsParking || s.moving || s.afterGap > s.d.committedGaps
	if !hasWork && s.holder == nil && !awaitsCommit && !s.lent {
		s.d.remove(s)
		return
	}
	if s.run.waits && !s.run.recalled {
		s.enqueue()
	}
	switch owner := s.findOwner(); {
	case s.holder != nil && (s.holder != owner || !hasWork || owner.seat.isDraining()):
		s.recall()
	case s.reading || s.restsUntil(s.rereadAt) || awaitsCommit:
	case s.passRecapped(): // A member that leaves waits for this, so it needs no seat.
	case s.takeRecappedFailure():
	case s.restsUntil(s.retryAt()):
	case s.move(owner):
	case owner == nil || owner.seat == nil:
	case s.run.id != 0 && (s.run.recalled || s.run.kind != api.Run_EVENTS || s.isStuck() || len(s.replays) > 0):
	case len(s.replays) == 0 && len(s.cached) == 0 && s.unread >= s.End:
	case !s.d.rosterAllows(s, owner) || s.run.id == 0 && !s.d.mayBegin(s, owner):
	case !owner.seat.admits(s):
		if s.holder == nil && owner.seat.crowded {
			s.enqueue()
		}
	case len(s.replays) > 0:
		s.sendReplay(owner)
	default:
		s.sendEvents(owner)
	}
}

func (s *stream) hasWork() bool { return s.From < s.End || len(s.replays) > 0 }

// isStuck reports whether the first event has failed, come back or may have ended its members. It is
// then sent alone, since that will probably happen again.
func (s *stream) isStuck() bool { return s.Failures > 0 || s.returned || s.quarantine() > 0 }

func (s *stream) sendEvents(to *member) {
	most := min(maxRunBytes, to.seat.window/4+1)
	if len(s.cached) == 0 {
		if s.run.bytes <= most/2 {
			s.wantRead()
		}
		return
	}
	n := 0
	for room := min(most-s.run.bytes, to.seat.credit); room > 0 && n < len(s.cached) && (n == 0 || !s.isStuck()); n++ {
		room -= s.cached[n].Cost()
	}
	if s.ration > 0 {
		n = min(n, max(s.ration-len(s.run.sent), 0))
	}
	if n == 0 {
		return
	}
	if s.Failures == 0 {
		s.d.groups.Latency.Delivered(latency.Group, s.cached[0].TimeMs)
	}
	s.send(to, api.Run_EVENTS, s.Failures, s.uncache(n))
	if len(s.cached) > 0 || s.unread < s.End {
		s.wake()
	}
}

// send begins a run if there is none.
func (s *stream) send(to *member, kind api.Run_Kind, failures uint32, entries []*api.Entry) {
	gs, m := s.d.groups, s.d.newRun(kind)
	if s.holder != to {
		s.beganAt = gs.flushedAt
	}
	if m.First = s.run.id == 0; m.First {
		gs.lastRun++
		s.holder, s.run, to.seat.runs[gs.lastRun] = to, run{id: gs.lastRun, seat: to.seat, kind: kind}, s
	}
	if m.Id, m.Failures = s.run.id, failures; kind == api.Run_RECALL {
		m.Stream = s.Stream
	} else {
		m.Rationed, m.Lent = s.ration > 0, s.arrive(to.seat)
		s.releasedBy = nil
		s.expose(m, entries)
	}
	for _, e := range entries {
		s.run.sent, s.run.bytes = append(s.run.sent, sent{record.Offset(e.Offset), e.TimeMs, e.Cost()}), s.run.bytes+e.Cost()
	}
	to.seat.send(m, entries)
}

// recall asks the holder for the stream. If its run has ended with its subscription, the recall is a run of its own.
func (s *stream) recall() {
	if s.holder.seat != nil && !s.run.recalled {
		s.d.groups.Count(coverage.GroupRecall)
		s.send(s.holder, api.Run_RECALL, 0, nil)
		s.run.recalled = true
	}
}

func (s *stream) acknowledge(ack *api.RunAck) {
	n, _ := slices.BinarySearchFunc(s.run.sent, record.Offset(ack.Next), func(e sent, next record.Offset) int { return cmp.Compare(e.offset, next) })
	if n > 0 {
		s.handled(n)
	}
	switch {
	case len(s.run.sent) > 0 && ack.Kind == api.RunAck_FAILED:
		failed, isReplay := s.run.sent[0], s.run.kind != api.Run_EVENTS
		s.release()
		if !isReplay { // Earlier failures may have been lost with a writer.
			s.Failures = max(s.Failures, min(ack.Count, math.MaxInt32))
		}
		s.fail(failed, isReplay, ack.Error, ack.RetryAfterMs)
	case len(s.run.sent) == 0 || ack.Kind != api.RunAck_HANDLED:
		s.returned = len(s.run.sent) > 0 && !s.run.recalled && ack.Count == 0
		if ack.Kind == api.RunAck_RELEASED {
			s.releasedBy = s.holder
			s.ration = cmp.Or(int(ack.Count), s.ration)
		}
		s.release()
	}
	s.wake()
}

// handled takes the acknowledgement of the first n events that were sent.
func (s *stream) handled(n int) {
	last := s.run.sent[n-1]
	for _, e := range s.run.sent[:n] {
		s.run.bytes -= e.cost
	}
	s.run.sent, s.d.unsaved = s.run.sent[n:], true
	s.beganAt = s.d.groups.flushedAt
	if s.ration > 0 {
		s.ration += n
	}
	s.acquit(last.offset)
	if s.run.kind == api.Run_EVENTS {
		s.pass(last, n)
	} else {
		s.unpark(last.offset)
	}
}

// release notes that nobody is handling the stream.
func (s *stream) release() {
	s.endRun()
	s.holder, s.exposure = nil, exposure{}
}

// endRun leaves whatever the run has not had acknowledged to be sent again.
func (s *stream) endRun() {
	if s.run.id == 0 {
		return
	}
	if s.run.kind == api.Run_EVENTS && len(s.run.sent) > 0 {
		s.dropCache()
		s.unread = s.run.sent[0].offset
	}
	delete(s.run.seat.runs, s.run.id)
	s.run = run{}
	s.dequeue()
	s.wake()
}
