package watch

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// maxRecentPages bounds the pages that are kept for other subscriptions.
const maxRecentPages = 64

// sweepsPerPage is how many sweeps a page is kept for at most. Nothing says when the disks have
// purged a trim, and a page must not go on giving its events to the watchers of a prefix.
const sweepsPerPage = 10

// A page is everything in a range of a shard that matches a filter.
type page struct {
	hub    *Hub
	filter record.Filter
	record.Range
	entries []*api.Entry
	// stubs stands for the events that it lacks. See removed.go.
	stubs []record.Entry
	// start and floors are what the log had removed when the read began.
	start  record.Offset
	floors record.Floors
	sweeps int
	// While it is being read its range is empty, and others may wait for it.
	reading bool
	waiting []*Subscription
}

// has reports whether the page has what s is to get next, or soon will.
func (p *page) has(s *Subscription) bool {
	return p.hub == s.hub && (p.From <= s.next && s.next < p.To || p.reading && p.From == s.next) && p.filter == s.filter && p.isCurrent()
}

// isCurrent reports whether nothing has been removed since the page was read. Only the log says
// what is removed, so after any change it is asked again.
func (p *page) isCurrent() bool {
	log := p.hub.log
	return p.start == log.Start(p.filter) && slices.Equal(p.floors, log.Floors())
}

// from returns the entries that s is to get next, as far as its credit goes, with the
// offset after them and their cost.
func (p *page) from(s *Subscription) (entries []*api.Entry, next record.Offset, cost int) {
	first, _ := slices.BinarySearchFunc(p.entries, uint64(s.next), func(e *api.Entry, at uint64) int { return cmp.Compare(e.Offset, at) })
	entries = p.entries[first:]
	for i, e := range entries {
		if cost >= s.credit.left {
			return entries[:i], record.Offset(e.Offset), cost
		}
		cost += e.Cost()
	}
	return entries, p.To, cost
}

// recentPages is the last pages that were read. The busiest streams also have the
// most watchers, which return together and are served side by side, so each
// wants what another has just been sent.
type recentPages []*page

func (r *recentPages) add(p *page) {
	if len(*r) == maxRecentPages {
		*r = slices.Delete(*r, 0, 1)
	}
	*r = append(*r, p)
}

func (r recentPages) find(s *Subscription) *page {
	for _, p := range slices.Backward(r) {
		if p.has(s) {
			return p
		}
	}
	return nil
}

func (r *recentPages) age() {
	*r = slices.DeleteFunc(*r, func(p *page) bool {
		if !p.reading {
			p.sweeps++
		}
		return p.sweeps > sweepsPerPage
	})
}

func (r *recentPages) forget(h *Hub) {
	*r = slices.DeleteFunc(*r, func(p *page) bool { return p.hub == h })
}
