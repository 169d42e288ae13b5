package watch

import (
	"errors"
	"math"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/shardlog"
	"github.com/harborline/tideline/internal/tally"
)

// batchGap is the least time between two batches of a live subscription. A
// record for a quiet one leaves at once. A busy one gets many records in
// each message, and messages are what cost both ends.
const batchGap = 3 * time.Millisecond

// Watches is what the hubs of one node share.
type Watches struct {
	tally func(tally.Branch)
	count int
	// offered has the subscriptions with a batch to send, and held those of them
	// that were sent one too lately. They are looked at again at heldUntil.
	offered, held []*Subscription
	heldUntil     time.Duration
	// queue has those that are behind and have credit. They take turns, a page each.
	// Those in crowded wait for their connection, and those in stalled for a peer.
	queue, crowded, stalled []*Subscription
	pace                    pace
}

// New returns a node's watches.
func New(count func(tally.Branch)) *Watches { return &Watches{tally: count} }

// Len returns the number of subscriptions.
func (w *Watches) Len() int { return w.count }

func (w *Watches) schedule(s *Subscription) {
	if !s.live && !s.scheduled && !s.ended && s.credit > 0 {
		s.scheduled = true
		w.queue = append(w.queue, s)
	}
}

// Tick gives another turn to the subscriptions whose connections were busy.
func (w *Watches) Tick() {
	w.queue, w.crowded = append(w.queue, w.crowded...), nil
}

// Retry gives stalled subscriptions another turn.
func (w *Watches) Retry() {
	w.queue, w.stalled = append(w.queue, w.stalled...), nil
}

// Flush sends the live subscriptions their batches, and reads for those behind.
// It returns when it has more to do, or 0.
func (w *Watches) Flush(now time.Duration) (next time.Duration) {
	if now >= w.heldUntil {
		w.offered, w.held, w.heldUntil = append(w.offered, w.held...), w.held[:0], now+batchGap/4
	}
	for _, s := range w.offered {
		if now-s.sentAt < batchGap {
			w.held = append(w.held, s)
			continue
		}
		s.flush()
		s.offered, s.sentAt = false, now
	}
	if w.offered = w.offered[:0]; len(w.held) > 0 {
		next = w.heldUntil
	}

	if due := w.catchUp(now); next == 0 || due != 0 && due < next {
		next = due
	}
	return next
}

// catchUp starts the reads that the pace allows. It returns when to go on, or 0.
func (w *Watches) catchUp(now time.Duration) (due time.Duration) {
	if len(w.queue) == 0 && w.pace.reads == 0 {
		w.pace.rest()
		return 0
	}
	due = w.pace.advance(now)
	for len(w.queue) > 0 && w.pace.admits() {
		s := w.queue[0]
		w.queue[0], w.queue = nil, w.queue[1:]
		w.read(s)
	}
	return due
}

func (w *Watches) read(s *Subscription) {
	if s.ended {
		return
	}
	if s.conn.Busy() {
		w.crowded = append(w.crowded, s)
		return
	}
	limit := min(max(2*s.lastPage, minPageBytes), maxPageBytes, s.credit)
	w.pace.begin(limit)
	q := record.Query{Range: record.Range{From: s.next, To: shardlog.Unbounded}, Filter: s.filter, MaxRecords: math.MaxInt, MaxBytes: limit}
	s.hub.log.Read(q, func(page record.Page, err error) {
		w.pace.end(limit, page.Bytes)
		s.lastPage = page.Bytes
		lost, _ := errors.AsType[*shardlog.LostError](err)
		switch {
		case s.ended:
		case err == nil:
			s.deliver(page)
		case errors.Is(err, shardlog.ErrTrimmed) && s.hub.log.Horizon() <= s.hub.log.Applied():
			s.resync(s.hub.log.Horizon())
		case lost != nil && lost.Accepted && lost.Range.To <= s.hub.log.Applied():
			s.resync(lost.Range.To)
		case lost != nil && !lost.Accepted:
			s.end(&api.Response{Code: api.Code_LOST, Message: lost.Error(), Next: uint64(lost.Range.To)})
		default:
			w.stalled = append(w.stalled, s)
			return
		}
		s.scheduled = false
		w.schedule(s)
	})
}

func (s *Subscription) deliver(page record.Page) {
	entries := Entries(page)
	for _, e := range entries {
		s.credit -= e.Cost()
	}
	if s.next = page.Next; len(entries) > 0 {
		s.conn.Send(&api.Response{Id: s.id, Entries: entries, Next: uint64(s.next)})
	}
	if s.credit > 0 && s.next == s.hub.log.Applied() {
		s.goLive()
		s.Mark() // So that the subscriber knows it is current.
	}
}

func (s *Subscription) resync(next record.Offset) {
	s.hub.watches.tally(tally.Resync)
	s.restart(api.Restart_RESTART_RESYNC, next)
}
