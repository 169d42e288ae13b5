package watch

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/record"
)

// This file asks for the memory that publishing and flushing are about to need. It changes nothing.
// Each step reads only what an earlier one has asked for. See package prefetch.

// These bound what is asked for at a time of one audience and one hub, so that it stays in the cache.
const (
	prefetchedSubscriptions = 64
	prefetchedMatches       = 32
)

// Prefetch implements prefetch.Target.
func (h *Hub) Prefetch(q *prefetch.Queue) {
	prefetch.Visit(q, h, func(h *Hub, q *prefetch.Queue, _ uint64) {
		tags := h.touched.tags.newer.tags
		prefetch.Slice(tags[max(len(tags), 1)-1:])
		prefetch.Visit(q, h.live, (*index).prefetchSlot, keyOf(record.All, nil))
	}, 0)
}

// PrefetchMatch prepares for an event of a stream. It comes a step after Prefetch at the earliest.
func (h *Hub) PrefetchMatch(q *prefetch.Queue, stream []byte) {
	if h.touched.after != nil {
		prefetch.Slice(h.touched.after[bucket(xxhash.Sum64(stream)):][:1])
	}
	if h.all.len() > 0 {
		prefetch.Later(q, h.live, (*index).prefetchSlot, keyOf(record.Stream, stream))
	}
}

func (x *index) prefetchSlot(q *prefetch.Queue, key uint64) {
	if x.size > 0 {
		x.newest.Prefetch(key)
		prefetch.Later(q, x, (*index).prefetchAudience, key)
	}
}

func (x *index) prefetchAudience(q *prefetch.Queue, key uint64) {
	if newest := x.newest.Get(key); newest != nil {
		prefetch.Visit(q, *newest, func(a *audience, _ *prefetch.Queue, _ uint64) { prefetch.String(a.filter.Name) }, 0)
	}
}

// PrefetchPublish prepares for Publish.
func (h *Hub) PrefetchPublish(q *prefetch.Queue) {
	prefetch.Visit(q, h, func(h *Hub, q *prefetch.Queue, _ uint64) {
		prefetch.Value(h.live)
		prefetch.Slice(h.matches)
		prefetch.Later(q, h, func(h *Hub, q *prefetch.Queue, _ uint64) { prefetchAudiences(q, h.matches) }, 0)
	}, 0)
}

func (w *Watches) prefetchOffers(matches []match) {
	prefetchAudiences(&w.prefetches, matches)
	w.prefetches.Run()
}

func prefetchAudiences(q *prefetch.Queue, matches []match) {
	for i := range matches[:min(len(matches), prefetchedMatches)] {
		prefetch.Visit(q, matches[i].audience, (*audience).prefetchList, 0)
	}
}

func (a *audience) firstSlots() []slot { return a.slots[:min(len(a.slots), prefetchedSubscriptions)] }

func (a *audience) prefetchList(q *prefetch.Queue, _ uint64) {
	if a.prefetched.First(q) {
		prefetch.Slice(a.firstSlots())
		prefetch.Later(q, a, (*audience).prefetchSubscriptions, 0)
	}
}

func (a *audience) prefetchSubscriptions(q *prefetch.Queue, _ uint64) {
	for _, s := range a.firstSlots() {
		prefetch.Visit(q, s.sub, (*Subscription).prefetchConn, 0)
	}
}

func (s *Subscription) prefetchConn(q *prefetch.Queue, _ uint64) {
	prefetch.Value(s.credit)
	if conn, ok := s.conn.(prefetch.Target); ok {
		conn.Prefetch(q)
	}
}

// prefetchHeld prepares to flush the held subscriptions whose last batch left by the given time.
func (w *Watches) prefetchHeld(by time.Duration) {
	for _, s := range w.held {
		if s.sentAt <= by {
			prefetch.Visit(&w.prefetches, s, (*Subscription).prefetchConn, 0)
		}
	}
	w.prefetches.Run()
}
