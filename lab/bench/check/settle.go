package check

import (
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// settled is what remains of the entries that have left a shard's window.
type settled struct {
	epoch uint32 // Of the last.
	// latest is the one that was sent last, and latestAt its offset.
	latest   entry
	latestAt uint64

	// digests has a sum for each page, and reread the same sum over what the
	// read-back returned from rereadFrom on.
	digests, reread map[uint64]uint64
	rereadFrom      uint64
}

// settle takes out, in order, the entries that were first seen before cutoff.
func (c *Checker) settle(s *shard, cutoff time.Duration) {
	for len(s.all.offsets) > 0 {
		offset := s.all.offsets[0]
		e := s.at(offset)
		if e.seen >= cutoff {
			return
		}
		if e.kind == history.Marked || e.kind == history.Revived {
			s.lease(e.hash, e.seen).flip(offset, e.kind).made = period{s.settled.latest.sent, e.seen}
		} else if !e.claimed() && e.kind != history.Expired {
			c.claim(s, offset, e)
		}
		c.checkOrder(s, offset, e)
		addDigest(&s.settled.digests, offset, e.content)

		for _, t := range s.topicsOf(e.topic) {
			if t != nil {
				t.offsets = t.offsets[1:]
			}
		}
		if last := s.floor - 1; s.floor > 0 && last/pageEntries < offset/pageEntries {
			delete(s.pages, last/pageEntries)
		}
		s.floor = offset + 1
		c.entries--
	}
}

// checkOrder compares an entry with all those below it.
func (c *Checker) checkOrder(s *shard, offset uint64, e *entry) {
	below := &s.settled
	if e.epoch < below.epoch {
		c.found("P2a", "shard %d offset %d has epoch %d, after an entry of epoch %d", s.id, offset, e.epoch, below.epoch)
	} else if s.floor > 0 && e.epoch > below.epoch {
		c.timings.EpochChanges(int(e.epoch-below.epoch), below.latest.sent, e.seen)
	}
	below.epoch = e.epoch

	if below.latest.kind != 0 && c.before(e.seen, below.latest.sent) {
		clause := "P1e"
		if below.latest.epoch < e.epoch {
			clause = "P2c"
		}
		c.found(clause, "shard %d: offset %d of epoch %d was seen at %v, yet a write sent at %v got offset %d of epoch %d",
			s.id, offset, e.epoch, e.seen, below.latest.sent, below.latestAt, below.latest.epoch)
	}
	if !e.claimed() {
		return
	}
	if c.before(e.seen, e.sent) {
		c.found("P1d", "shard %d offset %d was seen at %v, before it was sent at %v", s.id, offset, e.seen, e.sent)
	}
	if below.latest.kind == 0 || e.sent > below.latest.sent {
		below.latest, below.latestAt = *e, offset
	}
}

func addDigest(digests *map[uint64]uint64, offset uint64, c content) {
	if *digests == nil {
		*digests = map[uint64]uint64{}
	}
	(*digests)[offset/pageEntries] += (c.hash ^ uint64(c.topic)<<8 ^ uint64(c.kind) + 1) * (2*offset + 1)
}

// checkDigests holds the read-back to the entries that were settled before it began.
func (c *Checker) checkDigests(s *shard) {
	if !c.readBack {
		return
	}
	for page, want := range s.settled.digests {
		from, to := page*pageEntries, min((page+1)*pageEntries, s.floor)
		// Where nobody watched the whole shard, the read-back may rightly have more.
		if from >= s.settled.rereadFrom && s.all.covers(from, to) && s.settled.reread[page] != want {
			c.found("P1a", "shard %d: the read-back of offsets %d to %d differs from what was there before", s.id, from, to-1)
		}
	}
}
