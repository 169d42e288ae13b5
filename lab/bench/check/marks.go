package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/bench/history"
)

// This file holds the mark "unheard" to the TTL as strictly as an expiry (P5a). From the ack of
// a renewal until a TTL after its sending, a lease is safe: no mark may be made or be in force.
// It also tests that listings agree with the marks in the log.

// maxDoubtful bounds the listings of one lease that wait for its marks to be observed.
const maxDoubtful = 8

// marks is what a lease has to do with marks.
type marks struct {
	// safe has the times, in nanoseconds, that acked renewals have made safe.
	safe record.Ranges
	// flips has its marks and revivals, by offset.
	flips []flip
	// doubtful has listings that had it as unheard, or left it out, when no such mark was known.
	doubtful []doubtfulSighting
	// overdue is the latest look-up that offered it while its holder was silent, and overdueAsHeard
	// the latest that did so without the flag.
	overdue, overdueAsHeard period
}

// A flip is a mark or a revival. It was made after a write below it was sent, and before it was seen.
type flip struct {
	offset uint64
	marks  bool
	made   period
}

type doubtfulSighting struct {
	sighting
	omitted bool
}

func (m *marks) makeSafe(from, to time.Duration) {
	if from < to {
		m.safe = m.safe.Add(record.Range{From: record.Offset(max(from, 0)), To: record.Offset(to)})
	}
}

func (m *marks) search(offset uint64) (int, bool) {
	return slices.BinarySearchFunc(m.flips, offset, func(f flip, offset uint64) int { return cmp.Compare(f.offset, offset) })
}

// flip returns the flip at an offset, which it adds if that is new.
func (m *marks) flip(offset uint64, kind history.Kind) *flip {
	i, found := m.search(offset)
	if !found {
		m.flips = slices.Insert(m.flips, i, flip{offset: offset, marks: kind == history.Marked, made: period{to: history.Never}})
	}
	return &m.flips[i]
}

// markedBelow reports whether the last flip that is known below an offset is a mark.
func (m *marks) markedBelow(next uint64) bool {
	i, _ := m.search(next)
	return i > 0 && m.flips[i-1].marks
}

func (m *marks) lastFlip() uint64 {
	if len(m.flips) == 0 {
		return 0
	}
	return m.flips[len(m.flips)-1].offset
}

// sawUnheard takes a listing that has the lease as unheard, or a look-up that has omitted it.
func (l *lease) sawUnheard(r *read, omitted bool) {
	if !l.markedBelow(r.next) && len(l.doubtful) < maxDoubtful {
		l.doubtful = append(l.doubtful, doubtfulSighting{sighting{r.next, r.got, r.op}, omitted})
	}
}

// sawHeard takes a listing that has the lease without the flag.
func (c *Checker) sawHeard(s *shard, l *lease, r *read) {
	if s.certainlyMarked(l, r.next) {
		c.found(listingClause(r.op), "%v has incarnation %d as heard, but it is marked there", r, l.incarnation)
	}
}

// certainlyMarked is markedBelow with no unobserved entry since that mark.
func (s *shard) certainlyMarked(l *lease, next uint64) bool {
	i, _ := l.search(next)
	return i > 0 && l.flips[i-1].marks && s.covered(l.topic, l.flips[i-1].offset, next)
}

// sawOffered takes a look-up that has the lease, and notes by how much that was after its TTL.
func (l *lease) sawOffered(r *read, unheard bool) {
	if !slices.ContainsFunc(l.silences, func(p period) bool { return p.from <= r.sent && r.got < p.to }) {
		return // One that was answered after the silence may show the revival.
	}
	var deadline time.Duration
	for _, safe := range l.safe {
		if time.Duration(safe.From) <= r.sent {
			deadline = time.Duration(safe.To)
		}
	}
	if l.tried < r.sent { // A try without an answer may have renewed it too.
		deadline = max(deadline, l.tried+l.ttl)
	}
	offered := period{deadline, r.sent}
	if l.ttl == 0 || deadline == 0 {
		return
	}
	if offered.length() > l.overdue.length() {
		l.overdue = offered
	}
	if !unheard && offered.length() > l.overdueAsHeard.length() {
		l.overdueAsHeard = offered
	}
}

// resolveDoubts goes back to the doubtful listings, once no more of the lease's marks will be observed.
func (c *Checker) resolveDoubts(s *shard, l *lease, name func() string) {
	for _, d := range l.doubtful {
		switch known := s.covered(l.topic, l.incarnation, d.next); {
		case l.endedBelow(d.next) && d.omitted, known && d.omitted && !l.markedBelow(d.next):
			l.missedBy(d.sighting)
		case l.markedBelow(d.next):
		case known:
			c.found(listingClause(d.op), "%s is unheard in a listing at offset %d, got at %v, but has no mark there", name(), d.next, d.got)
		case c.before(d.got, l.deregistering) && c.wasSafe(l, period{0, d.got}):
			c.found("P5a", "%s, TTL %v, was unheard or gone in a listing got at %v, within a TTL of an acked renewal", name(), l.ttl, d.got)
		}
	}
}

// wasSafe reports whether a lease was safe for the whole of a period, whatever the clocks' skew.
func (c *Checker) wasSafe(l *lease, p period) bool {
	return time.Duration(l.safe.Reach(record.Offset(max(p.from-c.config.Skew, 0)))) > p.to+c.config.Skew
}

// checkMarks tests a lease's flips, which must all be settled. Only the marks that were seen until watched
// are counted, since every lease falls silent when the load ends.
func (c *Checker) checkMarks(s *shard, l *lease, watched time.Duration) {
	c.timings.Offered(l.overdue.from, l.overdue.length(), false)
	c.timings.Offered(l.overdueAsHeard.from, l.overdueAsHeard.length(), true)
	before := flip{offset: l.incarnation - 1}
	for i, f := range l.flips {
		if f.marks == before.marks && s.covered(l.topic, before.offset+1, f.offset) {
			c.found("P1d", "shard %d offset %d: incarnation %d is made unheard=%v, as it was already", s.id, f.offset, l.incarnation, f.marks)
		}
		if before = f; !f.marks {
			c.tallies.Revivals++
			continue
		}
		if f.made.to <= watched {
			c.tallies.Marks++
		}
		if l.ttl > 0 && !slices.ContainsFunc(l.silences, func(p period) bool { return p.from <= f.made.to && f.made.from <= p.to+l.ttl }) {
			c.tallies.LiveMarks++
		}
		if c.wasSafe(l, f.made) {
			c.found("P5a", "shard %d incarnation %d, TTL %v, was marked unheard at offset %d between %v and %v, within a TTL of an acked renewal",
				s.id, l.incarnation, l.ttl, f.offset, f.made.from, f.made.to)
		} else if at, ok := c.safeWhileMarked(s, l, i); ok {
			c.found("P5a", "shard %d incarnation %d, TTL %v, was seen marked unheard at offset %d at %v, and still was at %v, when an acked renewal held",
				s.id, l.incarnation, l.ttl, f.offset, f.made.to, at)
		}
	}
}

// safeWhileMarked returns a time at which the lease was safe though the mark at index i was certainly in force.
func (c *Checker) safeWhileMarked(s *shard, l *lease, i int) (at time.Duration, ok bool) {
	mark, until := l.flips[i], time.Duration(0)
	switch {
	case i+1 < len(l.flips) && s.covered(l.topic, mark.offset, l.flips[i+1].offset):
		until = l.flips[i+1].made.from
	case i+1 == len(l.flips) && l.ending != 0 && s.covered(l.topic, mark.offset, l.endOffset):
		until = history.Never
	}
	for _, safe := range l.safe {
		if at := max(time.Duration(safe.From), mark.made.to); c.before(at, min(time.Duration(safe.To), until)) {
			return at, true
		}
	}
	return 0, false
}
