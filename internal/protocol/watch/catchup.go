package watch

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
)

// patience is how many steps in a row a subscription may find its connection
// backlogged, before that counts as slow.
const patience = 50

func (w *Watches) schedule(s *Subscription) {
	if !s.live() && !s.scheduled && !s.transferring && !s.over() {
		s.scheduled, s.credit.starved = true, append(s.credit.starved, s)
	}
	w.feed(s.credit)
}

// Sweep queues the stalled subscriptions again, and drops the pages that nobody wants.
func (w *Watches) Sweep() {
	w.Slabs.ReleaseRecords()
	w.queue, w.stalled = append(w.queue, w.stalled...), nil
	if !w.served {
		w.recent = nil
	}
	w.recent.age()
	w.served = false
}

// catchUp starts the reads that the pace allows. It returns when to go on, or 0.
func (w *Watches) catchUp(now time.Duration) (due time.Duration) {
	if len(w.queue)+len(w.blocked)+w.pace.reads == 0 {
		w.pace.rest()
		return 0
	}
	if w.pace.advance(now) {
		w.queue, w.blocked = append(w.queue, w.blocked...), nil
	}
	for visits := 0; len(w.queue) > 0 && visits < visitsPerTurn && w.pace.admits(); visits++ {
		s := w.queue[0]
		w.queue[0], w.queue = nil, w.queue[1:]
		w.serve(s)
	}
	return w.pace.due()
}

// serve sends a subscription its next page, or finds what it must wait for.
func (w *Watches) serve(s *Subscription) {
	w.served = true
	doubted, namespace := s.firstDoubt()
	switch p := w.recent.find(s); {
	case s.over(), s.credit.spare() <= 0:
		w.reschedule(s)
	case s.conn.Backlogged():
		if s.passedOver++; s.passedOver < patience {
			w.blocked = append(w.blocked, s)
		} else {
			w.stalled = append(w.stalled, s)
		}
	case s.Subset != nil:
		w.pace.share(s.sendSubset(false))
		w.reschedule(s)
	case doubted <= s.next:
		w.lookOut(s, namespace)
	case p == nil:
		w.read(s)
	case p.reading:
		p.waiting = append(p.waiting, s)
	default:
		s.deliver(p)
		w.pace.share(s.lastPage)
		w.reschedule(s)
	}
}

// read fetches a page for s, and for any others that come to wait for it.
func (w *Watches) read(s *Subscription) {
	limit := min(max(2*s.lastPage, minPageBytes), maxPageBytes, s.credit.spare())
	q := record.Query{Range: record.Range{From: s.next, To: history.Unbounded}, Filter: s.filter, OnlySure: true, MaxRecords: math.MaxInt, MaxBytes: limit}
	p := &page{hub: s.hub, filter: s.filter, Range: record.Range{From: s.next, To: s.next}, reading: true}
	if s.hub.alike[s.filter] > 1 {
		p.start, p.floors = s.hub.log.Start(s.filter), s.hub.log.Floors()
		w.recent.add(p)
	}
	w.pace.begin(limit)
	s.credit.reading += limit
	wanted := func() bool { return !s.over() } // Those that wait for the page go on from where it ends.
	s.hub.log.ReadWhile(q, wanted, func(got record.Page, err error) {
		w.pace.end(limit, got.Bytes)
		s.credit.reading -= limit
		if p.reading = false; err == nil {
			p.To, p.entries, p.stubs = got.Next, entriesFor(s.filter, got), stubsIn(got)
		}
		w.queue, p.waiting = slices.Insert(w.queue, 0, p.waiting...), nil
		switch outcome, lost := history.OutcomeOf(err); {
		case s.over():
		case outcome == history.Found:
			s.deliver(p)
		case outcome == history.Trimmed && max(s.hub.log.Horizon(), history.ResumeAt(err)) <= s.hub.log.Applied():
			s.resync(max(s.hub.log.Horizon(), history.ResumeAt(err)))
		case outcome == history.Lost && lost.Accepted && lost.Range.To <= s.hub.log.Applied():
			s.resync(lost.Range.To)
		case outcome == history.Lost && !lost.Accepted:
			s.endAtLoss(lost)
		default:
			w.stalled = append(w.stalled, s)
			w.feed(s.credit)
			return
		}
		w.reschedule(s)
	})
}

func (s *Subscription) endAtLoss(lost *history.LostError) {
	s.end(&api.Response{Code: api.Code_LOST, Message: lost.Error(), Next: uint64(lost.Range.To)})
}

func (w *Watches) reschedule(s *Subscription) {
	s.scheduled, s.passedOver = false, 0
	w.schedule(s)
}

func (s *Subscription) deliver(p *page) {
	stubs := p.stubs
	p, missed := s.certainPart(p)
	entries, next, cost := p.from(s)
	s.next, s.credit.left, s.lastPage = next, s.credit.left-cost, cost
	if len(entries) > 0 {
		s.conn.Send(&api.Response{Id: s.id, Entries: entries, Next: uint64(s.next)})
		if s.excused != nil {
			s.excused.Purged = s.purgedAtResync
		}
	}
	if missed && s.next == p.To {
		s.excuseStrays(stubs)
		s.resyncPast(s.next)
	} else if s.credit.left > 0 && s.next == s.hub.log.Applied() {
		s.goLive()
		s.Mark() // So that the subscriber knows it is current.
	}
}

func (s *Subscription) resync(next record.Offset) {
	s.hub.watches.tally(coverage.Resync)
	s.excuseRemoved(next)
	s.restart(api.Restart_RESTART_RESYNC, next)
}
