package dispatch

import (
	"cmp"
	"container/heap"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/groups"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A stream goes to its owner first, which costs nothing. If it has to wait there for a slot, the member says so, and the
// node lends its oldest such stream to whoever says that it has room. A member that is never full for long says nothing.
//
// All of this is advice. Each node acts on it alone, so two may lend to one slot: the loser waits again, and moves again.

// balancing is a group's part in that.
type balancing struct {
	waiting waitingStreams
	// roomy has the seats that can be lent a stream now.
	roomy []*Seat
	// promised has the streams for which a slot is kept, and some for which it no longer is.
	promised []*stream
	// unbalanced is set while it is in Groups.unbalanced.
	unbalanced bool
}

// slots is what a seat knows of its member's.
type slots struct {
	// tells is set once the member has said anything of them. One of release 0.4.0 never does.
	tells bool
	// room is how many it said were free, less those filled since by loans. kept more are promised to streams.
	room, kept int
	// crowded is set if it last said that none was free.
	crowded, draining bool
	// roomyAt is one more than its index in balancing.roomy, or 0.
	roomyAt int
}

// queueing is a stream's part.
type queueing struct {
	// waitingAt is one more than its index in balancing.waiting, or 0. since and ticket give its rank there.
	waitingAt int
	since     int64
	ticket    uint64
	// promise is the seat that keeps a slot for it, since promisedAt.
	promise    *Seat
	promisedAt time.Duration
}

func (s *Seat) isDraining() bool { return s != nil && s.draining }

func (s *Seat) noteRoom(room int) {
	s.tells, s.room, s.crowded = true, room, room == 0
	s.reviewRoom()
	s.wake()
}

func (s *Seat) drain() {
	s.draining = true
	s.reviewRoom()
	s.wake()
	for _, id := range slices.Sorted(maps.Keys(s.runs)) {
		s.runs[id].wake()
	}
}

// takesStreams reports whether the seat's member is there to begin more.
func (s *Seat) takesStreams() bool { return s != nil && s.member != nil && !s.draining && !s.leaving }

// reviewRoom must follow each change in whether the seat can be lent a stream.
func (s *Seat) reviewRoom() {
	g := s.group
	switch roomy := s.takesStreams() && s.room > s.kept && s.credit > 0; {
	case roomy && s.roomyAt == 0:
		g.roomy = append(g.roomy, s)
		s.roomyAt = len(g.roomy)
		g.rebalance()
	case !roomy && s.roomyAt != 0:
		last := g.roomy[len(g.roomy)-1]
		g.roomy[s.roomyAt-1], last.roomyAt = last, s.roomyAt
		g.roomy = slices.Delete(g.roomy, len(g.roomy)-1, len(g.roomy))
		s.roomyAt = 0
	}
}

// noteState takes what a member says of the stream's run, other than its end.
func (s *stream) noteState(ack *api.RunAck) {
	switch ack.Kind {
	case api.RunAck_WAITING:
		s.run.waits = true
		s.wake()
	case api.RunAck_STARTED:
		s.run.waits = false
		s.beganAt = s.d.groups.flushedAt - time.Duration(min(ack.RunningMs, math.MaxInt32))*time.Millisecond
		s.stopMoving()
	case api.RunAck_TRYING:
		s.proceed()
	}
}

// enqueue notes that the stream waits for a slot.
func (s *stream) enqueue() {
	if s.waitingAt == 0 && s.promise == nil && s.Stream != groups.NoticeStream && s.d.mayLend() {
		s.d.groups.lastTicket++
		s.since, s.ticket = s.TimeMs, s.d.groups.lastTicket
		heap.Push(&s.d.group.waiting, s)
		s.d.group.rebalance()
	}
}

func (s *stream) dequeue() {
	if s.waitingAt != 0 {
		heap.Remove(&s.d.group.waiting, s.waitingAt-1)
	}
}

func (s *stream) stopMoving() {
	s.dequeue()
	s.breakPromise()
}

func (g *group) rebalance() {
	if !g.unbalanced && len(g.waiting) > 0 && len(g.roomy) > 0 {
		g.unbalanced, g.groups.unbalanced = true, append(g.groups.unbalanced, g)
	}
}

// balance promises a free slot to the stream that has waited longest.
func (g *group) balance() {
	g.unbalanced = false
	if len(g.waiting) > 0 && len(g.roomy) > 0 {
		s := heap.Pop(&g.waiting).(*stream)
		s.keepSlot()
		s.wake()
		g.rebalance()
	}
}

// keepSlot picks a roomy seat by the stream's hash, so that nodes seldom pick the same.
func (s *stream) keepSlot() {
	g := s.d.group
	s.promise, s.promisedAt = g.roomy[mix(s.hash)%uint64(len(g.roomy))], g.groups.Now()
	s.promise.kept++
	s.promise.reviewRoom()
	g.promised = append(g.promised, s)
}

func (s *stream) breakPromise() {
	if seat := s.promise; seat != nil {
		s.promise = nil
		seat.kept--
		seat.reviewRoom()
	}
}

// sweepPromises frees the slots that are kept for streams whose owners don't answer.
func (g *group) sweepPromises(now time.Duration) {
	g.promised = slices.DeleteFunc(g.promised, func(s *stream) bool {
		if s.promise != nil && now-s.promisedAt >= timing.Sweep && !s.moving {
			s.breakPromise()
			s.wake()
		}
		return s.promise == nil
	})
}

// arrive notes that the stream's events are being sent to a seat, and reports whether they fill a slot that was kept for them.
func (s *stream) arrive(at *Seat) (kept bool) {
	kept = s.promise == at
	if kept {
		at.room = max(at.room-1, 0)
	}
	s.breakPromise()
	if !s.run.waits {
		s.dequeue()
	}
	return kept
}

// chooseBorrower returns the member that the stream should move to, or nil if it should stay with its owner.
func (s *stream) chooseBorrower(owner *member) *member {
	if owner == nil || owner.seat == nil || s.promise == nil && !owner.seat.crowded && !owner.seat.draining {
		return nil
	}
	if !s.promise.takesStreams() {
		s.breakPromise()
	}
	switch g := s.d.group; {
	case s.Stream == groups.NoticeStream || !s.d.mayLend():
		s.breakPromise()
	case s.promise != nil:
	case owner.seat.draining:
		return s.heir()
	case s.holder == nil && owner.seat.crowded && len(g.roomy) > 0 && len(g.waiting) == 0:
		s.keepSlot()
	}
	if s.promise == nil || s.promise == owner.seat {
		return nil
	}
	return s.promise.member
}

// heir returns the member that the stream will hash to once those that drain have left, or nil.
func (s *stream) heir() (best *member) {
	for _, m := range s.d.group.roster.members {
		if m.seat.takesStreams() && m.outranks(best, s.hash) {
			best = m
		}
	}
	return best
}

// waitingStreams is a heap, with the oldest event first.
type waitingStreams []*stream

func (w waitingStreams) Len() int { return len(w) }

func (w waitingStreams) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(w[i].since, w[j].since), cmp.Compare(w[i].ticket, w[j].ticket)) < 0
}

func (w waitingStreams) Swap(i, j int) {
	w[i], w[j] = w[j], w[i]
	w[i].waitingAt, w[j].waitingAt = i+1, j+1
}

func (w *waitingStreams) Push(s any) {
	*w = append(*w, s.(*stream))
	s.(*stream).waitingAt = len(*w)
}

func (w *waitingStreams) Pop() any {
	last := len(*w) - 1
	s := (*w)[last]
	*w = slices.Delete(*w, last, last+1)
	s.waitingAt = 0
	return s
}
