package watch

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// patience is how many steps in a row a subscription may find its connection
	// backlogged, before that counts as slow.
	patience = 50
	// A subscription's pages start small and double while they come back full. So
	// the many that missed little can be read for together, and are soon done.
	minPageBytes = 32 << 10
	maxPageBytes = 192 << 10
)

func (w *Watches) schedule(s *Subscription) {
	if !s.live() && !s.scheduled && !s.transferring && !s.over() {
		s.scheduled, s.credit.starved = true, append(s.credit.starved, s)
	}
	w.feed(s.credit)
}

// Sweep queues the stalled subscriptions again, and drops the pages that nobody wants.
func (w *Watches) Sweep() {
	w.Slabs.ReleaseRecords()
	w.enqueueAll(&w.stalled)
	if !w.served {
		w.recent = nil
	}
	w.recent.age()
	w.served = false
}

// enqueue puts a subscription at the end of its tenant's queue, unless its next page is free.
func (w *Watches) enqueue(s *Subscription) {
	if s.freePages > 0 {
		if !s.conn.Backlogged() {
			s.freePages--
		}
		w.serve(s, flow.Grant{Bytes: maxPageBytes})
		return
	}
	s.payer.queue = append(s.payer.queue, s)
	w.askFor(s.payer)
}

func (w *Watches) enqueueAll(subs *[]*Subscription) {
	all := *subs
	*subs = nil // One that is served at once may be put back.
	for _, s := range all {
		w.enqueue(s)
	}
}

// askFor has the first of a tenant's queue wait for the node's budget.
func (w *Watches) askFor(p *payer) {
	if p.asked || len(p.queue) == 0 {
		return
	}
	p.asked = true
	w.bulk.Ask(flow.Flow{Kind: flow.Watches, Tenant: p.tenant}, p.queue[0].nextPage(), func(g flow.Grant) {
		s := p.queue[0]
		p.queue[0], p.queue = nil, p.queue[1:]
		w.serve(s, g)
		p.asked = false
		w.askFor(p)
	})
}

func (s *Subscription) nextPage() int { return min(max(2*s.lastPage, minPageBytes), maxPageBytes) }

// unblock queues those again whose connections were backlogged, once in each step. It returns when to do so next, or 0.
func (w *Watches) unblock(now time.Duration) (due time.Duration) {
	if len(w.blocked) == 0 {
		return 0
	}
	if now >= w.unblockAt {
		w.unblockAt = now + timing.CatchUpStep
		w.enqueueAll(&w.blocked)
	}
	return w.unblockAt
}

// serve sends a subscription its next page, or finds what it must wait for.
func (w *Watches) serve(s *Subscription, g flow.Grant) {
	w.served = true
	doubted, namespace := s.firstDoubt()
	sent := 0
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
		sent = s.sendSubset(false)
		w.reschedule(s)
	case doubted <= s.next:
		w.lookOut(s, namespace, g)
		return
	case p == nil:
		w.read(s, g)
		return
	case p.reading:
		p.waiting = append(p.waiting, s)
	default:
		s.deliver(p)
		sent = max(s.lastPage, 1)
		w.reschedule(s)
	}
	g.DoneWithoutReading(sent)
}

// read fetches a page for s, and for any others that come to wait for it.
func (w *Watches) read(s *Subscription, g flow.Grant) {
	limit := min(g.Bytes, s.credit.spare())
	q := record.Query{Range: record.Range{From: s.next, To: history.Unbounded}, Filter: s.filter, OnlySure: true, MaxRecords: math.MaxInt, MaxBytes: limit}
	p := &page{hub: s.hub, filter: s.filter, Range: record.Range{From: s.next, To: s.next}, reading: true}
	if s.hub.alike[s.filter] > 1 {
		p.start, p.floors = s.hub.log.Start(s.filter), s.hub.log.Floors()
		w.recent.add(p)
	}
	s.credit.reading += limit
	wanted := func() bool { return !s.over() } // Those that wait for the page go on from where it ends.
	s.hub.log.ReadWhile(q, wanted, func(got record.Page, err error) {
		g.Done(got.Bytes)
		s.credit.reading -= limit
		if p.reading = false; err == nil {
			p.To, p.entries, p.stubs = got.Next, entriesFor(s.filter, got), stubsIn(got)
		}
		w.putFirst(p)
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

// putFirst lets those that have waited for a page have it before it is dropped.
func (w *Watches) putFirst(p *page) {
	for len(p.waiting) > 0 {
		payer, n := p.waiting[0].payer, 1
		for n < len(p.waiting) && p.waiting[n].payer == payer {
			n++
		}
		payer.queue = slices.Insert(payer.queue, 0, p.waiting[:n]...)
		p.waiting = p.waiting[n:]
		w.askFor(payer)
	}
	p.waiting = nil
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
		s.countPage(entries[0], cost)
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

// countPage is for the metrics. A subscriber inside the node is a group's feed, whose deliveries come later.
func (s *Subscription) countPage(first *api.Entry, bytes int) {
	meter, op := s.hub.watches.Latency, latency.Group
	if !s.unbatched {
		op = latency.CatchUp
		meter.Delivered(op, first.TimeMs)
	}
	meter.ReadHistory(op, s.payer.tenant, s.filter.Name, bytes)
}

func (s *Subscription) resync(next record.Offset) {
	s.hub.watches.tally(coverage.Resync)
	s.excuseRemoved(next)
	s.restart(api.Restart_RESTART_RESYNC, next)
}
