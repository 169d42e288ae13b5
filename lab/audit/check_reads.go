package main

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/tideline/client"
)

func (c *checker) checkReads() {
	horizons := map[uint32]uint64{}
	for o := range c.each(kindRead, kindReadBack, kindLookUp) {
		switch {
		case o.failedWith(client.ErrLost):
			c.breach("P1a", "a %s at %v: %s", o.Kind, o.Got, o.Error)
		case o.failedWith(errPartial):
			c.breach("P4c", "a %s at %v: %s", o.Kind, o.Got, o.Error)
		}
		for _, s := range o.Spans {
			c.checkHorizon("P1a", o, s.Shard, s.Horizon)
			if o.Kind == kindReadBack && o.failedWith(client.ErrTrimmed) {
				horizons[s.Shard] = max(horizons[s.Shard], s.Horizon)
			}
			if !o.ok() {
				continue
			}
			if o.Kind == kindLookUp {
				c.checkListing("P4c", o, o.Filter, s)
				c.checkFresh(o, o.Filter, s.Shard, s.Next, s.Staleness)
			} else {
				c.checkPage("P4c", o, s)
				c.checkFresh(o, filter{}, s.Shard, s.End, s.Staleness)
			}
		}
	}
	for shard, facts := range c.shards {
		for _, f := range between(facts, horizons[shard], math.MaxUint64) {
			if !f.readBack {
				c.breach("P1a", "%+v, known at %v, is not in the read-back", f.entry, f.known)
			}
		}
	}
}

// checkHorizon wants all that an answer calls trimmed to be older than the retention.
func (c *checker) checkHorizon(promise string, o *op, shard uint32, horizon uint64) {
	for _, f := range slices.Backward(between(c.shards[shard], 0, horizon)) {
		if f.write == nil {
			continue
		}
		if !c.mayBeTrimmed(f, o.Got) {
			c.breach(promise, "a %s at %v calls %+v trimmed, which was sent at %v", o.Kind, o.Got, f.entry, f.sent())
		}
		return
	}
}

func (c *checker) checkPage(promise string, o *op, s span) {
	want := between(c.history(s.Shard, o.Filter).facts, s.From, s.Next)
	if !slices.EqualFunc(want, o.Entries, func(f *fact, e entry) bool { return f.entry == e }) {
		c.breach(promise, "a %s of %+v at %v for %+v has %d entries, which are not the %d there", o.Kind, o.Filter, o.Got, s, len(o.Entries), len(want))
	}
}

func (c *checker) checkListing(promise string, o *op, f filter, s span) {
	h := c.history(s.Shard, f)
	at := below(h.facts, s.Next)
	want := h.states[at]
	if live := h.withUnheard[at]; live != nil && o.Kind == kindLookUp && !o.Complete {
		want = describe(offeredOf(live, o.Entries), s.Shard)
	}
	if got := describe(o.Entries, s.Shard); got != want {
		c.breach(promise, "a %s of %+v at %v for %+v has [%s], not [%s]", o.Kind, f, o.Got, s, got, want)
	}
}

// checkFresh holds an answer that stops at next to its stated staleness. That it has
// nothing from the future is part of P1e: see dateFacts.
func (c *checker) checkFresh(o *op, f filter, shard uint32, next uint64, staleness time.Duration) {
	h := c.history(shard, f)
	i := below(h.facts, next)
	if h.firstAck[i] < o.Sent-staleness {
		c.breach("P4b", "a %s of %+v sent at %v stops at %d/%d and states %v, but misses a write acknowledged at %v",
			o.Kind, f, o.Sent, shard, next, staleness, h.firstAck[i])
	}
	switch {
	case o.Watcher != 0:
	case o.MaxStaleness > 0 && staleness > o.MaxStaleness:
		c.breach("D4", "a %s at %v allowed %v of staleness, and got %v", o.Kind, o.Got, o.MaxStaleness, staleness)
	case o.MaxStaleness == 0 && i < len(h.facts) && h.facts[i].known < o.Sent:
		c.breach("D4", "a linearizable %s sent at %v misses %+v, known at %v", o.Kind, o.Sent, h.facts[i].entry, h.facts[i].known)
	}
}

// A follower is the checker's idea of where a watcher is, in each shard that has begun.
type follower struct {
	filter filter
	next   map[uint32]uint64
}

func (c *checker) checkWatches() {
	followers := map[int]*follower{}
	for o := range c.each(kindWatch, kindEntry, kindSnapshot, kindResync, kindProgress) {
		if followers[o.Watcher] == nil {
			followers[o.Watcher] = &follower{filter: o.Filter, next: map[uint32]uint64{}}
		}
		switch w := followers[o.Watcher]; o.Kind {
		case kindWatch:
			c.checkOpening(w, o)
		case kindEntry:
			e := o.Entries[0]
			if !w.filter.matches(e) {
				c.breach("P3a", "watcher %d of %+v got %+v", o.Watcher, w.filter, e)
			}
			c.advance("P3a", w, o, e.Shard, e.Offset)
			w.next[e.Shard]++
		default:
			c.checkMark(w, o)
		}
	}
	for id, w := range followers {
		for shard := range c.shards {
			next, begun := w.next[shard]
			if !begun && w.filter == (filter{}) {
				continue
			}
			if missed := between(c.history(shard, w.filter).facts, next, math.MaxUint64); len(missed) > 0 {
				c.breach("L4", "watcher %d of %+v never got %+v", id, w.filter, missed[0].entry)
			}
		}
	}
}

func (c *checker) checkOpening(w *follower, o *op) {
	if !o.ok() && len(w.next) > 0 {
		c.breach("P3e", "watcher %d of %+v failed at %v: %s", o.Watcher, w.filter, o.Got, o.Error)
	}
	for _, s := range o.Spans {
		if _, begun := w.next[s.Shard]; begun {
			c.advance("P3e", w, o, s.Shard, s.Next)
			continue
		}
		w.next[s.Shard] = s.Next
		if facts := between(c.shards[s.Shard], 0, s.Next); len(facts) > 0 && facts[len(facts)-1].sent() > o.Got {
			c.breach("P3a", "watcher %d starts past %+v, which was sent later", o.Watcher, facts[len(facts)-1].entry)
		}
	}
}

func (c *checker) checkMark(w *follower, o *op) {
	s := o.Spans[0]
	next, begun := w.next[s.Shard]
	switch o.Kind {
	case kindProgress:
		c.advance("P3b", w, o, s.Shard, s.Next)
	case kindSnapshot:
		if begun {
			c.breach("P3c", "watcher %d got a second snapshot of shard %d at %v", o.Watcher, s.Shard, o.Got)
		}
	case kindResync:
		if s.Next < next {
			c.breach("P3c", "a resync at %v takes watcher %d back from %d to %+v", o.Got, o.Watcher, next, s)
		}
		// Something at or after the cursor must be gone. A registry's resync then
		// jumps to the present; any other goes on at the horizon.
		horizon := s.Next
		if w.filter.isRegistry() {
			horizon = next + 1
		}
		if begun || len(w.next) == 0 || !w.filter.isRegistry() { // Otherwise it is the late snapshot of a shard.
			c.checkHorizon("L3", o, s.Shard, horizon)
		}
	}
	w.next[s.Shard] = s.Next
	if o.Kind != kindProgress && w.filter.isRegistry() {
		c.checkListing("P3d", o, w.filter, s)
	}
	c.checkFresh(o, w.filter, s.Shard, s.Next, s.Staleness)
}

// advance moves a watcher to an offset, which must pass over nothing that it should get.
func (c *checker) advance(promise string, w *follower, o *op, shard uint32, to uint64) {
	next, begun := w.next[shard]
	w.next[shard] = to
	if !begun {
		c.breach("P3d", "watcher %d got a %s of shard %d before its snapshot", o.Watcher, o.Kind, shard)
	} else if to < next {
		c.breach(promise, "a %s at %v takes watcher %d back from %d/%d to %d", o.Kind, o.Got, o.Watcher, shard, next, to)
	} else if missed := between(c.history(shard, w.filter).facts, next, to); len(missed) > 0 {
		c.breach(promise, "a %s at %v takes watcher %d past %+v", o.Kind, o.Got, o.Watcher, missed[0].entry)
	}
}
