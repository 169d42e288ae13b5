// Package watch delivers a shard's committed records to subscribers.
//
// A subscription is either live or behind. A live one is in its shard's Hub,
// which hands it each matching record as it is applied (hub.go), and the node's
// Watches sends those in batches at the end of a turn (watches.go).
//
// One that has just resumed, or has run out of credit, is only a cursor: Watches
// reads for it, a page at a time, until it is live again (catchup.go), and only
// as fast as the node's flow.Budget allows. Those that want the same
// page share it (pages.go). So a slow subscriber costs no memory, and a herd of
// them gives way to other work. No turn visits more than so many (fanout.go, chores.go).
//
// A subscription to a prefix is a Bundle, with a part in each of its shards (bundle.go).
// One to some state begins with a snapshot (snapshot.go), and one to a subset has nothing else (subset.go).
// After a failover, one resumes with as little reading as it can (quiet.go, tags.go), or was standing by (standby.go).
package watch

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/flat"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A Log is the shard that a Hub serves. See shardlog.Shard.
type Log interface {
	Applied() record.Offset
	Staleness() time.Duration
	ReadWhile(q record.Query, wanted func() bool, done func(record.Page, error))
	Horizon() record.Offset
	// Floors, Start and Hidden say what has been removed above that. See history.Shard.
	Floors() record.Floors
	Start(record.Filter) record.Offset
	Hidden() *record.Removal
	// Purged is the offset below which the records of trims take effect on the disks.
	Purged() record.Offset
	Diverged(cursor record.Offset) bool
	// PastSkipped returns the first offset from one on that may have had a record, or Applied if that is lower.
	PastSkipped(record.Offset) record.Offset
	// Snapshot returns the state that a filter picks, at Applied.
	Snapshot(record.Filter) Snapshot
	// ExpiryHeldFor says why that may list instances that are dead, or is empty.
	ExpiryHeldFor(record.Filter) api.HoldReason
}

// A Hub has the subscriptions of one shard.
type Hub struct {
	watches *Watches
	log     Log
	all     list
	// alike counts them by filter.
	alike   map[record.Filter]int
	live    *index
	touched touched
	// matches has what Match has found since the last Publish, and matchedTo is the offset after its last record, or 0.
	matches   []match
	matchedTo record.Offset
	// generation rises when all are to end, and subscribed says that there has been a new one since.
	generation int
	subscribed bool
}

// NewHub returns the hub for a shard.
func (w *Watches) NewHub(log Log) *Hub {
	return &Hub{watches: w, log: log, alike: map[record.Filter]int{}, live: newIndex()}
}

// Alike returns how many subscriptions have a filter.
func (h *Hub) Alike(f record.Filter) int { return h.alike[f] }

// A match is a record, and an audience that is to be offered it.
type match struct {
	record.Entry
	cost     int
	audience *audience
}

// mostMatches bounds those of a hub, but for one record's. Many tenants' audiences could otherwise fill the memory.
const mostMatches = 1 << 10

// MustPublish reports whether Publish must come before the next Match.
func (h *Hub) MustPublish() bool { return len(h.matches) >= mostMatches }

// Match finds the audiences of a record that has just been applied. It changes nothing but the hub.
func (h *Hub) Match(e record.Entry) {
	x := h.live
	h.matchedTo = e.Offset + 1
	h.touched.note(e, h.watches.flushedAt)
	cost := 0
	find := func(class record.Class, name []byte) {
		newest := x.newest.Get(keyOf(class, name))
		if newest == nil {
			return
		}
		for a := *newest; a != nil; a = a.older {
			if a.dropped || !a.isFor(class, name) || a.filter.Machine != "" && !e.Record.IsCommandOf(a.filter.Machine) {
				continue
			}
			if cost == 0 {
				cost = (&flat.Entry{Entry: e}).Cost()
			}
			h.matches = append(h.matches, match{e, cost, a})
		}
	}
	var byName, byPrefix record.Class
	switch kind := e.Record.Kind(); {
	case x.size == 0:
		return
	case kind == record.Event || e.Record.IsDeletion():
		byName, byPrefix = record.Stream, record.Streams
	case kind.IsChange():
		byName, byPrefix = record.Service, record.Prefix
	case kind == record.Command || kind == record.CursorSaved:
		byName, byPrefix = record.State, record.StatePrefix
	default:
		return
	}
	name := e.Record.Name()
	find(byName, name)
	for _, length := range x.prefixLengths {
		if length <= len(name) {
			find(byPrefix, name[:length])
		}
	}
	if byName != record.State {
		find(record.All, nil)
	}
}

// Skip takes the live subscriptions past the offsets between two epochs.
func (h *Hub) Skip(skipped record.Range) {
	h.Publish()
	h.live.next = skipped.To
	if covered := &h.touched.covered; covered.To == skipped.From {
		covered.To = skipped.To
	}
}

// Publish gives the live subscriptions the records that have been matched.
func (h *Hub) Publish() {
	if h.matchedTo == 0 {
		return
	}
	matches, next, x := h.matches, h.matchedTo, h.live
	h.matchedTo = 0
	var entry published
	for i := range matches {
		m := &matches[i]
		if i > 0 && i%prefetchedMatches == 0 {
			h.watches.prefetchOffers(matches[i:])
		}
		if m.audience.dropped {
			continue
		}
		if entry.Entry == nil || entry.Offset != m.Offset {
			entry = published{h.watches.Slabs.Entries.New(flat.Entry{Entry: m.Entry}), m.cost}
			x.next = m.Offset + 1
		}
		h.offer(m.audience, entry)
	}
	x.next = next
	clear(matches)
	h.matches = matches[:0]
	if cap(matches) > 2*mostMatches {
		h.matches = nil
	}
}

// Unwatched reports whether no subscription is live.
func (h *Hub) Unwatched() bool { return h.live.size == 0 }

// A published record is one that is being offered to subscriptions.
type published struct {
	*flat.Entry
	cost int
}

func (h *Hub) offer(a *audience, e published) {
	for sub := range a.each {
		if a.payer.exhausted(h.watches.turn) {
			a.drop(e.Offset)
			h.watches.addChore(&a.list, (*Subscription).fallBehindIfStranded)
			return
		}
		sub.offer(e)
	}
}

// Entries returns a page as clients see it, without the log's bookkeeping.
func Entries(page record.Page) []*api.Entry { return entriesFor(record.Filter{}, page) }

// entriesFor is Entries, with the commands of a state machine if the page was read for those.
func entriesFor(f record.Filter, page record.Page) []*api.Entry {
	const perAllocation = 64
	entries, name := make([]*api.Entry, 0, len(page.Entries)), ""
	for some := range slices.Chunk(page.Entries, perAllocation) {
		out := make([]api.Entry, len(some))
		for i, e := range some {
			if name != string(e.Record.Name()) {
				name = string(e.Record.Name())
			}
			if kind := e.Record.Kind(); kind == record.Event || e.Record.IsDeletion() || kind.IsChange() || f.Machine != "" {
				entries = append(entries, flat.Describe(&out[i], e, name))
			}
		}
	}
	return entries
}

// Jumped says that the shard's state has moved on without publishing the
// records in between, which live subscriptions must now read for themselves.
func (h *Hub) Jumped() {
	h.touched = touched{}
	h.watches.recent.forget(h)
	if h.live.size > 0 {
		h.live = newIndex()
		h.watches.addChore(&h.all, (*Subscription).fallBehindIfStranded)
		h.watches.doChores()
	}
}

// EndAll ends every subscription with code. Those that hear it in a later turn get no new records meanwhile.
func (h *Hub) EndAll(code api.Code) {
	h.touched = touched{}
	h.watches.recent.forget(h)
	if !h.subscribed {
		return
	}
	h.live, h.generation, h.subscribed = newIndex(), h.generation+1, false
	h.watches.addChore(&h.all, func(sub *Subscription) {
		if !sub.ended {
			sub.end(&api.Response{Code: code})
		}
	})
	h.watches.doChores()
}
