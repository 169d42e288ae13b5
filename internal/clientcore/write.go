package clientcore

import (
	"reflect"
	"time"

	"github.com/harborline/tideline/api"
)

// windowAfterStall is how many writes a shard has in flight after it was turned
// away. Each acknowledgement adds one, so the window doubles every round trip, and
// a writer that is busy is not sent the whole backlog on every try.
const windowAfterStall = 16

// Write sends w, which must have its name and operation set, to the name's shard,
// and sends it again until it has a final answer or the deadline passes. The
// session owns w from here on.
//
// Writes to one shard that succeed are numbered in the order of the calls, except as
// keys.go and replace.go say. The queue has no bound of its own: the driver must limit what it submits.
func (s *Session) Write(w *api.Write, deadline time.Duration, done func(Result)) Op {
	return s.WriteCalledAt(s.world.Now(), w, deadline, done)
}

// WriteCalledAt is Write for a call that began earlier, and has waited in the driver.
func (s *Session) WriteCalledAt(called time.Duration, w *api.Write, deadline time.Duration, done func(Result)) Op {
	return s.WriteIn(new(WriteMemory), called, w, deadline, done)
}

// A WriteMemory is what the session needs for one write. A driver that pools these spares each append its allocations.
type WriteMemory struct{ write write }

// Reset prepares m for another write. The last one must have ended, the call into the
// session that ended it must have returned, and nothing may hold its Op or its requests.
func (m *WriteMemory) Reset() { m.write = write{deadline: timer{fire: m.write.deadline.fire}} }

// WriteIn is WriteCalledAt with memory that is new, or has been Reset.
func (s *Session) WriteIn(m *WriteMemory, called time.Duration, w *api.Write, deadline time.Duration, done func(Result)) Op {
	op := &m.write
	op.body, op.done, op.called = w, done, called
	q, producer := s.queueFor(w)
	w.Producer, w.Sequence = producer, q.count+1
	if op.keyed() {
		deadline = min(deadline, called+longestKeyedCall)
		op.dateKey(s.world.Now(), q.shard.known)
	}
	return q.start(op, deadline)
}

func (q *writeQueue) start(op *write, deadline time.Duration) Op {
	s := q.s
	if op.deadline.fire == nil {
		op.deadline.fire = op.expire
	}
	op.owner, op.began = op, s.watchForStalls()
	s.timers.set(&op.deadline, deadline)
	q.push(op)
	s.markActive(q.shard)
	q.pump()
	return op
}

type write struct {
	attempt
	queue      *writeQueue
	prev, next *write
	body       *api.Write // as last sent
	deadline   timer
	done       func(Result) // nil once it has ended
	rank       uint64       // among its queue's writes
	order      uint64       // among all of the session's writes
	began      time.Duration
	called     time.Duration // at or before began
	// keyAbsentAt is a next of the shard at which its writer lacked the write's key, or nil. See outdated.go.
	keyAbsentAt *uint64

	// sentThrough is its node's budget.sent after its last attempt, and givenUp is set if it is about to end. See credit.go.
	sentThrough int64
	givenUp     bool
	// shedAfter is how long it may wait for credit, or 0. isShed is set if it is given up for that. See shed.go.
	shedAfter time.Duration
	isShed    bool
	// offered is set if that attempt was an offer, and invited if the answer was to send it. See offer.go.
	offered, invited bool

	tried     bool
	firstSent time.Duration
	// uncertain is set once an attempt may have been numbered. From then on the
	// write can't be called refused, unless a final answer says so.
	uncertain bool
	strays    []*stray
	// firstRequest is that of the first attempt, which is nearly always the only one.
	firstRequest api.Request
}

// A writeQueue holds one producer's unfinished writes to a shard, in order of sequence:
//
//	head            cursor          tail
//	in flight ...   to be sent ...
//
// When a write is turned away or its attempt is taken back, the cursor goes back
// to it, and everything after it is sent again in order.
type writeQueue struct {
	s                  *Session
	shard              *shard
	head, cursor, tail *write
	// lastHedged is the last write that has had its turn to be hedged under this route, or nil.
	lastHedged *write
	count      uint64 // how many writes it has been given
	window     uint64
	tries      int
	last       *api.Response // why it last stalled
	rest       timer
	standing

	// lastStray is the sequence of the last append that has ended and may yet be stored, or 0.
	lastStray uint64
	// Only a shard's patient queue has the streams of those, and counts the unfinished appends of each stream.
	strayStreams map[string]bool
	streams      map[string]int

	// These are set only in the queue of a Producer.
	producer    *Producer
	callerFloor uint64
	slot
}

func (q *writeQueue) init(s *Session, sh *shard) {
	q.s, q.shard, q.window, q.rest.fire = s, sh, api.MaxWritesInFlight, q.pump
}

func (q *writeQueue) push(w *write) {
	q.count++
	q.s.writes++
	w.queue, w.rank, w.order = q, q.count, q.s.writes
	if w.prev = q.tail; q.tail != nil {
		q.tail.next = w
	} else {
		q.head = w
	}
	q.tail = w
	if q.cursor == nil {
		q.cursor = w
	}
}

func (q *writeQueue) remove(w *write) {
	if q.cursor == w {
		q.cursor = w.next
	}
	if q.lastHedged == w {
		q.lastHedged = w.prev
	}
	if w.prev != nil {
		w.prev.next = w.next
	} else {
		q.head = w.next
	}
	if w.next != nil {
		w.next.prev = w.prev
	} else {
		q.tail = w.prev
	}
	w.prev, w.next = nil, nil
}

func (q *writeQueue) ready() bool { return q.cursor != nil && !q.rest.armed && !q.s.closed }

// pump sends whatever may be sent now.
func (q *writeQueue) pump() {
	q.sendToWriter()
	q.hedge()
}

// sendToWriter sends what it can from the cursor on, unless other shards are waiting for the writer.
func (q *writeQueue) sendToWriter() {
	if !q.ready() {
		return
	}
	n := q.shard.writer()
	l := q.s.reach(n)
	if l == nil {
		return
	}
	// While a node rations, its line holds appends, which a write to the registry may pass.
	for q.canSend() && !n.needsCredit(q.cursor) && (len(n.line) == 0 || n.rationed) && n.hasRoomFor(q.cursor) {
		q.sendNext(l)
	}
	if q.canSend() {
		n.join(q)
		n.serveLine()
	}
}

// canSend reports whether the write at the cursor may go. One that is still in flight from
// before the cursor went back is about to be turned away, and so would anything sent behind it.
func (q *writeQueue) canSend() bool {
	return q.ready() && q.cursor.link == nil && q.isInTurn(q.cursor)
}

// isInTurn reports whether nothing in the queue holds w back, once those before it have been sent.
func (q *writeQueue) isInTurn(w *write) bool {
	return !w.givenUp && !q.awaitsOffer() && !w.awaitsEarlier() &&
		w.rank-q.head.rank < q.window && api.SequencesAhead(w.body.Sequence, q.head.body.Sequence) < api.MaxWritesInFlight
}

func (q *writeQueue) sendNext(l *link) {
	w := q.cursor
	q.cursor = w.next
	if w.adoptHedge(l) {
		return
	}
	q.shard.writer().spend(w)
	if w.offered, w.invited = w.shouldOffer(), false; w.offered {
		w.offer(l)
	} else {
		w.prepare()
		q.s.send(&w.attempt, q.shard.writer(), l, q.shard, w.request())
		w.noteSent(w.sent)
	}
}

// prepare brings w's body up to date for another attempt.
func (w *write) prepare() {
	q, b := w.queue, w.body
	if w.tried {
		// The driver may still be reading the last one.
		b = copyOf(b)
		w.body = b
	}
	b.Floor = q.floor(b.Sequence)
	if w.prev != nil {
		b.After = w.prev.body.Sequence
	}
	// Known must lie before any attempt that may have been numbered. If it moved
	// past one, a shard that had forgotten that attempt would store a second copy.
	// A producer's caller may have left, and had the write stored by another session.
	if !w.doubtful() && q.producer == nil {
		b.Known = q.shard.known
	}
	b.InDoubt = w.needsFinalAnswer()
	if b.MaxRevision != nil && !b.Relayed {
		b.MaxRevision = new(q.shard.known)
	}
	if b.KeyKnown != nil {
		w.dateKey(q.s.world.Now(), q.shard.known)
	}
}

// request returns the request for another attempt.
func (w *write) request() *api.Request {
	if w.firstRequest.Write != nil {
		return &api.Request{Write: w.body}
	}
	w.firstRequest.Write = w.body
	return &w.firstRequest
}

func (w *write) noteSent(at time.Duration) {
	if !w.tried {
		w.tried, w.firstSent = true, at
	}
}

// copyOf returns a write for another attempt, which shares its contents with the last.
func copyOf(b *api.Write) *api.Write {
	c := new(api.Write)
	reflect.ValueOf(c).Elem().Set(reflect.ValueOf(b).Elem()) // Field by field, protobuf's reflection takes 50 times as long.
	c.After = 0
	return c
}

// keyed reports whether w has an idempotency key. Other sessions may then have attempts
// at the same write, so it is refused only by an answer that binds them all.
func (w *write) keyed() bool { return len(w.body.IdempotencyKey) > 0 }

func (w *write) release() { w.queue.s.release(&w.attempt) }

func (w *write) onAnswer(r *api.Response) {
	now := w.link.silentSince
	w.release()
	w.node.arrived = max(w.node.arrived, w.sentThrough)
	switch r.Code {
	case api.Code_OK:
		w.node.stored()
		w.queue.s.noteWait(now - w.sent)
	case api.Code_BUSY:
		w.node.saidBusy = true
	}
	w.judge(r, now)
}

// judge ends w, or has it sent again, by the answer to an attempt that is no longer in flight.
func (w *write) judge(r *api.Response, now time.Duration) {
	q := w.queue
	q.shard.known = max(q.shard.known, r.Next)
	if slowsDown(r.Code) || !retryable(r.Code) {
		q.shard.answered(now)
	}
	switch {
	case w.offered && invites(r.Code):
		w.invited = true
		q.rewind(w)
		q.pump()
	case r.Code == api.Code_OK:
		q.tries, q.last, q.window = 0, nil, min(q.window+1, api.MaxWritesInFlight)
		q.s.hedges.earn(w.body.Cost())
		w.finish(r, nil)
	case r.Code == api.Code_OVERTAKEN && w.body.Relayed && !w.body.ChangesTimer(): // Its writer is of a release that doesn't know that field.
		w.judge(&api.Response{Code: api.Code_CONFLICT, Next: r.Next}, now)
	case r.Code == api.Code_OVERTAKEN && !w.body.Relayed:
		w.startAgain(r)
	case r.Code == api.Code_KEY_OUTDATED && w.mayTrustAbsence():
		w.keyAbsentAt = new(r.Next)
		q.stall(w, r)
	case limits[r.Limit] != nil && w.needsFinalAnswer() && !w.body.InDoubt && !w.offered: // The doubt arose after it was sent.
		q.rewind(w)
		q.pump()
	case retryable(r.Code), r.Code == api.Code_FORGOTTEN && w.mayBeCleared() && q.producer == nil, w.awaitsRoom(r), w.awaitsHedge(r):
		w.uncertain = w.uncertain || inconclusive(r.Code)
		if q.stall(w, r); r.Code == api.Code_AWAIT_KEY {
			q.endLongWaits()
		} else if q.producer != nil && q.last != nil && q.last.Code == api.Code_FULL {
			q.refuseNewAppends(w, r.Code == api.Code_FULL)
		}
	default:
		err := answerError(r)
		if r.Code == api.Code_FORGOTTEN && q.producer != nil {
			err.Detail = "if this producer's name has been used before, as before a restart, go on under a new one"
		}
		ownMayTakeEffect := w.doubtful() && !final(r.Code)
		othersMayTakeEffect := w.keyed() && !finalForKey(r.Code)
		err.Outcome = outcome(ownMayTakeEffect || othersMayTakeEffect)
		w.finish(r, err)
	}
}

// needsFinalAnswer reports whether w is a caller's write that is in doubt. "Unknown" would settle its sequence.
func (w *write) needsFinalAnswer() bool { return w.queue.producer != nil && w.doubtful() }

// awaitsRoom reports whether w outwaits a full disk. The session's own write would hold up
// the registry's, so it waits only while an old writer's answer may yet clear it.
func (w *write) awaitsRoom(r *api.Response) bool {
	return r.Code == api.Code_FULL && (w.needsFinalAnswer() || w.doubtful() && w.mayBeCleared())
}

// refuseNewAppends ends w, and perhaps those after it, unless they are in doubt or in flight. They queue behind
// a write that awaits room, and would meanwhile hold their token's budget, which the registry needs.
func (q *writeQueue) refuseNewAppends(w *write, andLater bool) {
	writes := []*write{w}
	for w = w.next; w != nil && andLater; w = w.next {
		writes = append(writes, w)
	}
	for _, w := range writes {
		if len(w.body.Events) > 0 && w.link == nil && !w.doubtful() {
			w.Cancel(ErrFull)
		}
	}
}

// stall goes back to a write that was turned away.
func (q *writeQueue) stall(w *write, r *api.Response) {
	if q.rewind(w) {
		q.last, q.window = r, windowAfterStall
		if r.Code == api.Code_BUSY {
			w.node.ration() // If it has room for others, its answer to a Want will say so.
		}
		// There is nothing to wait for if the next attempt will differ from this one.
		news := w.epoch < q.shard.epoch || (r.Code == api.Code_FORGOTTEN && !w.doubtful() && q.shard.known > w.body.Known) ||
			(r.Code == api.Code_KEY_OUTDATED && r.Next > w.body.GetKeyMark())
		if !news {
			q.tries++
			q.s.backOff(&q.rest, r.Code, q.tries)
		}
	}
	q.pump()
}

// rewind moves the cursor back to w, and reports whether it was beyond it.
func (q *writeQueue) rewind(w *write) bool {
	if q.cursor != nil && q.cursor.body.Sequence <= w.body.Sequence {
		return false
	}
	q.cursor = w
	return true
}

func (q *writeQueue) linkLost(lost *link) {
	for w := q.head; w != nil && w.tried; w = w.next {
		if w.link == lost {
			w.release()
			if !w.offered {
				w.uncertain = true
			}
			q.rewind(w)
		}
	}
}

// stuck reports whether any of the writes in flight is.
func (q *writeQueue) stuck() bool {
	for w := q.head; w != nil && w.tried; w = w.next {
		if w.stuck() {
			return true
		}
	}
	return false
}

func (q *writeQueue) redirect() {
	for w := q.head; w != nil && w.tried; w = w.next {
		if q.shard.misplaced(&w.attempt, writerOnly) {
			w.leaveStray()
			q.rewind(w)
		}
	}
	q.s.timers.stop(&q.rest)
	q.tries, q.window, q.lastHedged = 0, api.MaxWritesInFlight, nil
	q.pump()
}

func (w *write) expire() {
	if w.isShed {
		w.Cancel(ErrOverloaded)
	} else {
		w.Cancel(ErrTimeout)
	}
}

// Cancel implements Op.
func (w *write) Cancel(cause error) {
	if w.done == nil {
		return
	}
	err := w.queue.s.giveUp(cause, w.deadline.at, w.queue.shard.writer(), w.queue.last)
	err.Outcome = outcome(w.doubtful() || w.mayTakeEffect() || w.keyed())
	if cause == ErrTimeout && w.awaitsCredit() {
		err.Detail = w.queue.shard.writer().addr + " is overloaded, and the append was still waiting for its turn"
	}
	waitedAt := w.queue.waitsAt
	w.finish(nil, err)
	if waitedAt != nil {
		waitedAt.serveLine() // It may have been the first in line, or the last.
	}
}

func (w *write) finish(r *api.Response, err error) {
	q, done := w.queue, w.done
	w.done = nil
	w.noteEnd(r)
	w.release()
	w.dropStrays()
	q.s.timers.stop(&w.deadline)
	q.remove(w)
	if q.head == nil {
		q.s.timers.stop(&q.rest)
		if q.producer != nil {
			q.producer.drop(q)
		}
	}
	q.pump()
	if q == q.shard.writes && q.shard.patient != nil {
		q.shard.patient.pump()
	}
	done(Result{Shard: q.shard.id, Response: r, Sent: w.firstSent, Err: err})
}
