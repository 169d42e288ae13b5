package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

const (
	// returnGrace is how long a machine that returns from a cut may need to renew.
	returnGrace = time.Second
	// listedFor is how long after its end a lease is still looked for in listings.
	listedFor = 15 * time.Second
)

// A lease is the facts about one incarnation. Each only moves one way, so the
// order in which they are learned doesn't matter.
type lease struct {
	incarnation uint64
	touched     time.Duration // When the latest fact was.

	// From the log.
	registered bool
	topic      history.Topic
	hash       uint64
	ending     history.Kind // 0 if none has been seen.
	endOffset  uint64

	// From the holder. ttl is 0 unless the registration was acked.
	ttl           time.Duration
	renewal       period // The last that was acked; at first the registration.
	tried         time.Duration
	failed        []time.Duration // When each try since that renewal began.
	deregistering time.Duration   // When a deregistration was sent.
	denied        time.Duration   // When the holder was first told that it is gone.
	silences      []period
	early         []period // The acked renewals that were observed while ttl was 0.

	// From listings.
	present  sighting      // The highest position that showed it.
	absent   sighting      // The lowest that didn't, after its registration.
	liveAt   time.Duration // The latest time at which one says it was live.
	listedIn uint64        // The number of the last that showed it.

	// The first that any client knew of its end, and how.
	reported   time.Duration
	reportedBy string

	marks
}

type sighting struct {
	next uint64
	got  time.Duration
	op   history.Op
}

func (s *shard) lease(incarnation uint64, now time.Duration) *lease {
	l := s.leases[incarnation]
	if l == nil {
		l = &lease{incarnation: incarnation, deregistering: history.Never, denied: history.Never, reported: history.Never}
		s.leases[incarnation] = l
	}
	l.touched = max(l.touched, now)
	return l
}

func (l *lease) report(got time.Duration, by string) {
	if got < l.reported {
		l.reported, l.reportedBy = got, by
	}
}

func (l *lease) renewed(r *history.Record) {
	if l.ttl == 0 { // The registration's record is still to come.
		l.early = append(l.early, period{r.Sent, r.Got})
	} else {
		l.makeSafe(r.Got, r.Sent+l.ttl)
	}
	if r.Sent >= l.renewal.from {
		l.renewal = period{r.Sent, r.Got}
		l.failed = slices.DeleteFunc(l.failed, func(began time.Duration) bool { return began < r.Sent })
	}
}

func (l *lease) endedBelow(next uint64) bool { return l.ending != 0 && l.endOffset < next }

// missedBy takes a listing that lacks the lease, though it would have had it as unheard too.
func (l *lease) missedBy(s sighting) {
	if l.absent.next == 0 || s.next < l.absent.next {
		l.absent = s
	}
	l.report(s.got, "its absence from a listing")
}

func (l *lease) longGone(now time.Duration) bool { return l.reported+listedFor < now }

// onRegistryEntry takes an observation of a registry change, which may be the first.
func (c *Checker) onRegistryEntry(s *shard, r *history.Record, first bool) {
	if r.Kind == history.Registered {
		if r.Incarnation != r.Offset+1 {
			c.found("P1f", "shard %d offset %d: the registration has incarnation %d", s.id, r.Offset, r.Incarnation)
		}
		if first {
			l := s.lease(r.Offset+1, r.Got)
			l.registered, l.topic, l.hash = true, r.Topic, r.Hash
			topics := s.topicsOf(r.Topic)
			for _, t := range topics[1:] {
				if t != nil {
					t.leases = append(t.leases, l)
				}
			}
		}
		return
	}
	l := s.lease(r.Incarnation, r.Got)
	if r.Kind == history.Marked || r.Kind == history.Revived {
		l.flip(r.Offset, r.Kind)
		return
	}
	l.report(r.Got, "an entry in the log")
	if !first {
		return
	}
	if l.ending != 0 {
		c.found("P5c", "shard %d incarnation %d ended twice: %v at offset %d, and %v at offset %d",
			s.id, l.incarnation, l.ending, l.endOffset, r.Kind, r.Offset)
	}
	l.ending, l.endOffset = r.Kind, r.Offset
}

func (c *Checker) onRegistryWrite(s *shard, r *history.Record) {
	switch {
	case r.Kind == history.Registered && r.Outcome == history.Acked:
		l := s.lease(r.Offset+1, r.Got)
		l.ttl, l.tried = r.TTL, max(l.tried, r.Sent)
		l.makeSafe(0, r.Sent+l.ttl)
		for _, renewal := range l.early {
			l.makeSafe(renewal.to, renewal.from+l.ttl)
		}
		l.renewed(r)
	case r.Kind == history.Deregistered:
		l := s.lease(r.Incarnation, r.Got)
		l.deregistering = min(l.deregistering, r.Sent)
	}
}

func (c *Checker) onRenewal(r *history.Record) {
	c.checkDeadline(r, r.Sent-r.Held)
	l := c.shard(r.Shard).lease(r.Incarnation, r.Got)
	l.tried = max(l.tried, r.Sent)
	if began := r.Sent - r.Held; r.Outcome != history.Acked && began >= l.renewal.from {
		l.failed = append(l.failed, began)
	}
	switch r.Outcome {
	case history.Acked:
		c.quorum.add(r)
		l.renewed(r)
	case history.NoLease:
		l.denied = min(l.denied, r.Got)
		l.report(r.Got, "the answer to a renewal")
	}
}

// retireLeases checks and forgets the leases that have been over since before cutoff.
func (c *Checker) retireLeases(s *shard, cutoff time.Duration) {
	retired := func(l *lease) bool {
		// While its entries are in the window, a reader of them would bring it back half known.
		return l.touched < cutoff && max(l.incarnation-1, l.endOffset, l.lastFlip()) < s.floor &&
			(l.ttl == 0 || l.reported != history.Never || l.givenUp() != history.Never)
	}
	stale := map[*topic]bool{}
	for incarnation, l := range s.leases {
		if retired(l) {
			c.checkLease(s, l, cutoff)
			c.checkMarks(s, l, cutoff)
			delete(s.leases, incarnation)
			for _, t := range s.topicsOf(l.topic) {
				stale[t] = true
			}
		}
	}
	delete(stale, nil)
	for t := range stale {
		t.leases = slices.DeleteFunc(t.leases, retired)
	}
}

// givenUp returns when the holder stopped renewing for good.
func (l *lease) givenUp() time.Duration {
	at := l.deregistering
	for _, p := range l.silences {
		if p.to == history.Never {
			at = min(at, p.from)
		}
	}
	return at
}

// checkLease tests that a lease's facts agree. Its shard was watched until watched.
func (c *Checker) checkLease(s *shard, l *lease, watched time.Duration) {
	name := func() string { return fmt.Sprintf("shard %d incarnation %d of %v", s.id, l.incarnation, l.topic) }
	c.resolveDoubts(s, l, name)
	c.checkSightings(s, l, name)
	if l.ttl == 0 {
		return
	}
	if l.reported != history.Never && c.before(l.reported, l.deregistering) {
		story := func() string {
			return fmt.Sprintf("%s, TTL %v, was reported gone at %v by %s; its last acked renewal was sent at %v and acked at %v",
				name(), l.ttl, l.reported, l.reportedBy, l.renewal.from, l.renewal.to)
		}
		switch {
		case c.before(l.reported, l.renewal.from):
			c.found("P5b", "%s", story())
		case c.before(l.reported, l.renewal.from+l.ttl):
			c.found("P5a", "%s", story())
		case l.reported < l.renewal.to+l.ttl:
			c.tallies.LeaseWarnings++
		}
		if !l.excused() {
			c.lost(l, story())
		}
	}

	if !l.excused() || l.deregistering != history.Never {
		return
	}
	if l.reported < watched {
		c.timings.Expiry(l.tried, l.ttl, l.reported)
	} else if l.givenUp() != history.Never && l.tried+l.ttl < watched && s.covered(l.topic, l.incarnation, uint64(s.all.passed.End())) {
		c.timings.Expiry(l.tried, l.ttl, watched) // It has lasted at least this long.
	}
}

// lost counts a live lease that was lost, whoever's doing that was, and says whose.
func (c *Checker) lost(l *lease, story string) {
	if slices.ContainsFunc(l.failed, func(began time.Duration) bool { return began < l.renewal.from+l.ttl }) {
		c.found(LeaseLost, "%s; the holder tried again at %v, and last at %v", story, slices.Min(l.failed), l.tried)
		return
	}
	c.tallies.LateHolders++
	c.found(LeaseLost, "%s; the holder ran late, and began no try within the TTL; it last tried at %v", story, l.tried)
}

// excused reports whether the holder's own silence explains an expiry.
func (l *lease) excused() bool {
	return slices.ContainsFunc(l.silences, func(p period) bool {
		return p.from <= l.reported && l.renewal.from+l.ttl <= p.to+returnGrace
	})
}

// checkSightings tests the listings that showed or lacked a lease against the log.
func (c *Checker) checkSightings(s *shard, l *lease, name func() string) {
	ended := l.ending != 0
	switch start := l.incarnation - 1; {
	case !l.registered:
		if start >= s.floor && (s.at(start) != nil || s.all.covers(start, start+1)) {
			c.found("P1f", "shard %d has no registration at offset %d, but incarnation %d was seen", s.id, start, l.incarnation)
		}
	case ended && l.endOffset <= start:
		c.found("P5b", "%s ended at offset %d, before it began", name(), l.endOffset)
	case ended && l.present.next > l.endOffset:
		clause := "P5b"
		if l.ending == history.Deregistered {
			clause = "P1f"
		}
		c.found(clause, "%s had its %v at offset %d, but a listing at offset %d, got at %v, shows it",
			name(), l.ending, l.endOffset, l.present.next, l.present.got)
	case l.absent.next != 0 && (l.present.next >= l.absent.next || ended && l.endOffset >= l.absent.next ||
		!ended && s.covered(l.topic, l.incarnation, l.absent.next)):
		c.found(listingClause(l.absent.op), "%s is missing from a listing at offset %d, got at %v, though it had not ended by then",
			name(), l.absent.next, l.absent.got)
	case c.before(l.denied, l.liveAt):
		c.found("P5b", "%s: its holder was told at %v that it is gone, but a listing shows it live at %v", name(), l.denied, l.liveAt)
	}
}
