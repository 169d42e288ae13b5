package history

import (
	"container/heap"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Repair compares what a home should hold with what its disk does hold, and
// fetches the difference. So one loop mends a wiped, old or damaged disk, a
// spell away, and a change of homes.
//
// Each shard has one step under way at most: a question for an age, a page, or a pack. Many shards
// take theirs at once, from different peers. Each fetch needs a grant of the node's budget for bulk
// flows, and is chosen only when that comes, since on a slow link the wait is long.

type repair struct {
	plan      repairPlan
	plannedAt time.Duration
	// nextShard is where planning goes on at the next tick, or 0 if it has been through all shards.
	nextShard int
	// looks counts the closed epochs that have been compared with the disk.
	looks uint64
	// pages counts the shards whose page or its age is on its way, and packs has the whole files that are (packs.go).
	pages int
	packs []*packCopy
	// writing counts those of either that wait for the disk.
	writing int
	// turns counts the pages and packs that have ended.
	turns uint64

	// asking is set while repair waits for a grant.
	asking bool
	// readyAt throttles: it is when the bytes copied so far have been paid for.
	readyAt time.Duration
	windows map[shardmap.NodeID]*window
	meter   repairMeter
}

// Repairing reports whether repair has records to copy.
func (h *History) Repairing() bool {
	return h.repair.pages > 0 || len(h.repair.plan) > 0 || len(h.repair.packs) > 0
}

// ContinueRepair starts as many copies as it is time for.
func (h *History) ContinueRepair(now time.Duration) {
	r := &h.repair
	hasSource := func(m *health.Member) bool { return m.Reachable && m.ID != h.ID() }
	if now-r.plannedAt >= timing.RepairPlanGap && h.detector.View().Any(hasSource) {
		h.planRepair(now)
	}
	if !h.Repairing() {
		clear(r.windows)
	}
	// Ticks are coarse, so a little unused time may be made up.
	r.readyAt = max(r.readyAt, now-timing.RepairBurst)
	h.continueRefill(now)
	h.askToFetch(now)
}

// askToFetch asks the budget for the next fetch, if one may begin.
func (h *History) askToFetch(now time.Duration) {
	r := &h.repair
	if !r.asking && now >= r.readyAt && (h.nextPack() != nil || h.mayTakePage()) {
		r.asking = true
		h.Bulk.Ask(flow.Flow{Kind: flow.Repair}, PageBytes, h.fetchNext)
	}
	r.meter.waitFor(h.awaited(now), now)
}

// fetchNext spends a grant. Packs that have begun go first, since they hold memory.
func (h *History) fetchNext(grant flow.Grant) {
	h.repair.asking = false
	if c := h.nextPack(); c != nil {
		h.fetchPiece(c, grant)
	} else {
		h.fetchPage(grant)
	}
	h.askToFetch(h.Now())
}

func (h *History) fetchPage(grant flow.Grant) {
	var next *shardRepair
	if h.mayTakePage() {
		next = h.takeFromPlan()
	}
	switch {
	case next == nil:
		grant.DoneWithoutReading(0)
	case !next.isDated():
		h.dateGap(next, grant)
	default:
		h.repairPage(next, grant)
	}
}

// ask fetches a page of the shard's last gap, or the offer of a pack in its place.
func (r *shardRepair) ask(q record.Query, grant flow.Grant, done func(peer.Fetched, error)) {
	h := r.shard.all
	h.repair.pages++
	answered := h.windowTo(r.nextSource()).send(h.Now)
	r.shard.fetchPreferring(r.source, peer.Fetch{Query: q, Lacks: r.lacks()}, func(answer peer.Fetched, err error) {
		answered()
		grant.Done(answer.Page.Bytes)
		done(answer, err)
	})
}

// dateGap asks how old the last write of a shard's last gap is, and puts the shard back in the plan
// by that. The record after the gap may be far newer. Old records that were dated by it would
// outlast newer ones of other shards, which a limit on retained bytes would give up in their stead.
// A limit may be set at any later time, so this is done without one too.
func (h *History) dateGap(r *shardRepair, grant flow.Grant) {
	q := r.lastOfGap(1, grant.Bytes)
	r.ask(q, grant, func(answer peer.Fetched, _ error) {
		if answer.Offer != nil && r.source != 0 { // The pack before has dated it well enough.
			r.shard.beforeCopying(r.gaps[0].From, answer.MayHaveStrays, func() { h.copyPack(r, *answer.Offer, answer.Age) })
			return
		}
		// A failure tells no age, and is left for repairPage to meet.
		r.writtenBy, r.datedAt = min(r.writtenBy, h.Now()-answer.Age), q.Range.To
		h.repair.pages--
		heap.Push(&h.repair.plan, r)
		h.ContinueRepair(h.Now())
	})
}

// On a saturated cluster a page has at most saturatedPageRecords, and repair rests saturatedRest times as long as one took.
const saturatedPageRecords, saturatedRest = 256, 2

// repairPage copies the last page of a shard's last gap.
func (h *History) repairPage(r *shardRepair, grant flow.Grant) {
	s, g, q := r.shard, r.lastGap(), r.lastOfGap(h.PageRecords, grant.Bytes)
	// A rate in bytes says little about what small records cost. So with no CPU to spare, pages are
	// short, and each is followed by a rest that grows with how long it waited for its turns.
	saturated, askedAt := h.detector.View().OutOfCPU(), h.Now()
	if saturated {
		q.MaxRecords = min(q.MaxRecords, saturatedPageRecords)
	}
	take := func(answer peer.Fetched, err error) {
		if answer.Offer != nil {
			h.copyPack(r, *answer.Offer, answer.Age)
			return
		}
		if err != nil {
			// The next plan tries again what is passed over here.
			next := g.From
			if lost, ok := errors.AsType[*LostError](s.explain(q, err)); ok {
				next = lost.Range.From
			}
			// Going on in a later turn keeps a long run of failures from holding up this one.
			h.Sync(func() { h.finishPage(r, next) })
			return
		}
		h.Count(coverage.Repaired)
		page, now := answer.Page, h.Now()
		run := record.Run{Shard: s.ID, Epoch: g.epoch, First: page.Next, Records: make([]record.Record, 0, len(page.Entries))}
		for _, e := range slices.Backward(page.Entries) {
			run.Records = append(run.Records, e.Record)
		}
		age := now - r.writtenBy
		r.writtenBy, r.datedAt = min(r.writtenBy, now-answer.Age), page.Next
		h.pay(page.Bytes, h.pageRate())
		if saturated && len(page.Entries) >= saturatedPageRecords {
			h.repair.readyAt = max(h.repair.readyAt, now+saturatedRest*(now-askedAt))
		}
		// Waiting for the sync keeps repair from outrunning a slow disk.
		h.repair.writing++
		h.Disk.Backfill(run, age, func() {
			h.repair.writing--
			h.repair.meter.add(page.Bytes, uint64(q.Range.To-page.Next))
			h.finishPage(r, page.Next)
		})
	}
	r.ask(q, grant, func(answer peer.Fetched, err error) {
		r.inPack = answer.InPack
		s.beforeCopying(r.gaps[0].From, answer.MayHaveStrays, func() { take(answer, err) })
	})
}

// finishPage forgets the shard's gaps from end on, and goes on to the next page.
func (h *History) finishPage(r *shardRepair, end record.Offset) {
	for epoch := r.lastGap().epoch; len(r.gaps) > 0 && r.lastGap().epoch == epoch; {
		last := &r.gaps[len(r.gaps)-1]
		if last.To = min(last.To, end); last.From < last.To {
			break
		}
		r.gaps = r.gaps[:len(r.gaps)-1]
	}
	h.repair.pages--
	h.replan(r)
}

// endAtOneAge ends a page for repair before the first write that is much older than its newest, since the page gets
// one date. A quiet shard's may span all of the history. It also returns how old the records before the page are, at least.
func (s *Shard) endAtOneAge(q record.Query, page record.Page) (_ record.Page, age time.Duration) {
	n := len(page.Entries)
	if n == 0 || !q.WholeWrites {
		return page, 0
	}
	ageOf := func(i int) time.Duration { return s.all.Disk.Age(s.ID, q.Epoch, page.Entries[i].Offset) }
	newest, oldest := ageOf(0), ageOf(n-1)
	isMuchOlder := func(age time.Duration) bool { return age > newest+newest/8+timing.AgeGrain }
	if !q.Backward || !isMuchOlder(oldest) {
		return page, oldest
	}
	i := max(sort.Search(n, func(i int) bool { return isMuchOlder(ageOf(i)) }), 1)
	for i < n && page.Entries[i].Record.More() {
		i++
	}
	if i == n {
		return page, oldest
	}
	age, page.Next = ageOf(i), page.Entries[i].Offset+1
	for _, e := range page.Entries[i:] {
		page.Bytes -= len(e.Record)
	}
	page.Entries = page.Entries[:i]
	return page, age
}
