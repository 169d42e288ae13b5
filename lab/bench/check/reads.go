package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// maxNeighbours bounds how many entries around a read's position are compared with it.
const maxNeighbours = 16

// A read is an answer that claims to show a shard at one position: a look-up, a
// snapshot, a progress mark, the end of a replay, or a horizon.
type read struct {
	op                   history.Op
	listing              bool
	shard                uint32
	topic                history.Topic
	next, hash           uint64
	sent, got, staleness time.Duration
	members              []uint64
	unheard              int // How many at the end of members have that mark.
	// from is set for a horizon that is only for the entries from there on.
	from uint64
}

func (r *read) String() string {
	what := map[history.Op]string{
		history.Lookup: "look-up", history.Snapshot: "snapshot", history.Resync: "resync", history.Progress: "mark",
	}[r.op]
	return fmt.Sprintf("a %s of %v at offset %d of shard %d (sent %v, got %v, staleness %v)",
		what, r.topic, r.next, r.shard, r.sent, r.got, r.staleness)
}

func (c *Checker) queueRead(r *history.Record, topic history.Topic, listing bool) {
	c.reads = append(c.reads, read{r.Op, listing, r.Shard, topic, r.Offset, r.Hash, r.Sent, r.Got, r.Staleness, r.Members, r.Unheard, 0})
}

// checkReads checks the reads that returned before cutoff.
func (c *Checker) checkReads(cutoff time.Duration) {
	for ; len(c.reads) > 0 && c.reads[0].got < cutoff; c.reads = c.reads[1:] {
		r := &c.reads[0]
		s := c.shard(r.shard)
		if r.op == history.Horizon {
			c.checkHorizon(s, r)
			continue
		}
		c.checkStaleness(s, r)
		if r.listing {
			c.checkListing(s, r)
		}
	}
}

// checkHorizon tests that only what is older than the retention was dropped.
func (c *Checker) checkHorizon(s *shard, r *read) {
	end := s.all.search(r.next)
	for _, offset := range slices.Backward(s.all.offsets[max(0, end-maxNeighbours):end]) {
		if e := s.at(offset); offset >= r.from && e.claimed() && c.before(r.got, e.sent+c.config.Retention) {
			c.found("P1a", "shard %d had dropped offsets %d to %d at %v, but offset %d was sent at %v and the retention is %v",
				s.id, r.from, r.next-1, r.got, offset, e.sent, c.config.Retention)
			return
		}
	}
}

// checkStaleness tests a read's position against the entries on either side of it.
func (c *Checker) checkStaleness(s *shard, r *read) {
	if r.staleness < 0 {
		c.found("P4a", "%v states no true staleness", r)
		return
	}
	t := s.topic(r.topic)
	i := t.search(r.next)
	for _, offset := range t.offsets[i:min(i+maxNeighbours, len(t.offsets))] {
		e := s.at(offset)
		if c.before(e.seen, r.sent-r.staleness) {
			c.found("P4b", "%v lacks offset %d, which was seen at %v", r, offset, e.seen)
			break
		}
		if e.claimed() && e.sent > r.sent {
			break
		}
	}
	if i > 0 {
		if e := s.at(t.offsets[i-1]); e.claimed() && c.before(r.got, e.sent) {
			c.found("P4b", "%v includes offset %d, which was sent only at %v", r, t.offsets[i-1], e.sent)
		}
	}
}

// checkListing tests what it can of a listing at once, and leaves the rest as
// facts about leases, whose endings may not have been observed yet.
func (c *Checker) checkListing(s *shard, r *read) {
	c.listings++
	sum, allKnown := uint64(0), true
	for i, incarnation := range r.members {
		l := s.lease(incarnation, r.got)
		switch {
		case l.listedIn == c.listings:
			c.found(listingClause(r.op), "%v has incarnation %d twice", r, incarnation)
		case incarnation > r.next:
			c.found(listingClause(r.op), "%v has incarnation %d, which is from later", r, incarnation)
		case l.registered && !r.topic.Contains(l.topic):
			c.found(listingClause(r.op), "%v has incarnation %d, which is of %v", r, incarnation, l.topic)
		}
		l.listedIn = c.listings
		l.liveAt = max(l.liveAt, r.sent-r.staleness)
		if r.next > l.present.next {
			l.present = sighting{r.next, r.got, r.op}
		}
		unheard := i >= len(r.members)-r.unheard
		if unheard {
			l.sawUnheard(r, false)
		} else {
			c.sawHeard(s, l, r)
		}
		if r.op == history.Lookup {
			l.sawOffered(r, unheard)
		}
		sum, allKnown = sum+l.hash, allKnown && l.registered
	}
	if allKnown && sum != r.hash {
		c.found(listingClause(r.op), "%v has an instance that differs from what was registered", r)
	}

	t, omitted := s.topic(r.topic), false
	t.leases = slices.DeleteFunc(t.leases, func(l *lease) bool {
		switch {
		case l.listedIn == c.listings || l.incarnation > r.next:
		case r.op == history.Lookup && !l.endedBelow(r.next):
			l.sawUnheard(r, true)
			omitted = omitted || s.certainlyMarked(l, r.next)
		default:
			l.missedBy(sighting{r.next, r.got, r.op})
		}
		return l.longGone(r.got)
	})
	if omitted && len(r.members) == 0 {
		c.found("P4c", "%v is empty, though the service has unheard instances", r)
	}
}

func listingClause(op history.Op) string {
	if op == history.Lookup {
		return "P4c"
	}
	return "P3d"
}
