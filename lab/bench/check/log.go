package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/bench/history"
)

const pageEntries = 256

// content is what was written. Payloads are random, so it also tells writes
// apart; where tiny payloads are equal, it doesn't matter which is which.
type content struct {
	topic history.Topic
	hash  uint64
	kind  history.Kind // 0 for no entry.
}

func contentOf(r *history.Record) content { return content{r.Topic, r.Hash, r.Kind} }

func (c content) String() string { return fmt.Sprintf("%v on %v (hash %x)", c.kind, c.topic, c.hash) }

// An entry is all that is known about one position. It has no pointers, so that
// the garbage collector can ignore tens of millions of them.
type entry struct {
	content
	epoch uint32
	// lagMicros is how long before sent the write was due.
	lagMicros uint32
	// sent is history.Never until the entry is matched with a write.
	sent time.Duration
	// seen is when it was first observed.
	seen time.Duration
}

func (e *entry) claimed() bool      { return e.sent != history.Never }
func (e *entry) due() time.Duration { return e.sent - time.Duration(e.lagMicros)*time.Microsecond }

// A shard is the part of one log that is inside the window.
type shard struct {
	id    uint32
	floor uint64 // Everything below has been settled.
	pages map[uint64]*[pageEntries]entry
	// topics has an index for each stream, service and group, and all for the shard.
	topics map[history.Topic]*topic
	all    *topic
	epochs map[uint64]writer
	leases map[uint64]*lease // By incarnation.

	untimed []delivery
	settled settled
}

// A topic is the index for one kind of reader.
type topic struct {
	offsets []uint64 // Of the entries that match, rising.
	// passed is where some reader has vouched that there are no others.
	passed record.Ranges
	// leases are those of a service or a group that a listing might have to show.
	leases []*lease
}

type writer struct{ node, boot uint64 }

func (c *Checker) shard(id uint32) *shard {
	for int(id) >= len(c.shards) {
		s := &shard{
			id:     uint32(len(c.shards)),
			pages:  map[uint64]*[pageEntries]entry{},
			topics: map[history.Topic]*topic{},
			epochs: map[uint64]writer{},
			leases: map[uint64]*lease{},
		}
		s.all = s.topic(history.Everything)
		c.shards = append(c.shards, s)
	}
	return c.shards[id]
}

func (s *shard) topic(name history.Topic) *topic {
	t := s.topics[name]
	if t == nil {
		t = &topic{}
		s.topics[name] = t
	}
	return t
}

// topicsOf returns the indexes that an entry of name belongs in. The last may be nil.
func (s *shard) topicsOf(name history.Topic) [3]*topic {
	topics := [3]*topic{s.all, s.topic(name)}
	if name.IsService() {
		topics[2] = s.topic(history.Group(name.GroupIndex()))
	}
	return topics
}

// at returns the entry at offset, or nil.
func (s *shard) at(offset uint64) *entry {
	page := s.pages[offset/pageEntries]
	if page == nil || offset < s.floor || page[offset%pageEntries].kind == 0 {
		return nil
	}
	return &page[offset%pageEntries]
}

// search returns the index of the first offset that is not below offset.
func (t *topic) search(offset uint64) int {
	// Nearly every question is about the last few entries.
	low := max(0, len(t.offsets)-8)
	if low > 0 && t.offsets[low] > offset {
		low = 0
	}
	i, _ := slices.BinarySearch(t.offsets[low:], offset)
	return low + i
}

// covers reports whether readers have passed all of [from, to).
func (t *topic) covers(from, to uint64) bool {
	return uint64(t.passed.Reach(record.Offset(from))) >= to
}

// covered reports whether all the entries of name in [from, to) must be known.
func (s *shard) covered(name history.Topic, from, to uint64) bool {
	topics := s.topicsOf(name)
	return slices.ContainsFunc(topics[:], func(t *topic) bool { return t != nil && t.covers(from, to) })
}

// merge adds an observation to the log. It returns the entry, or nil if the
// observation is too old or contradicts an earlier one.
func (c *Checker) merge(s *shard, r *history.Record) *entry {
	if r.Offset < s.floor {
		c.tallies.TooOld++
		return nil
	}
	c.tallies.Checked++
	e := s.at(r.Offset)
	if e == nil {
		return c.insert(s, r)
	}
	if e.content != contentOf(r) {
		c.found("P1b", "shard %d offset %d was %v of epoch %d at %v, and %v of epoch %d at %v",
			s.id, r.Offset, e.content, e.epoch, e.seen, contentOf(r), r.Epoch, r.Got)
		return nil
	}
	if e.epoch != uint32(r.Epoch) {
		c.found("P2a", "shard %d offset %d had epoch %d at %v, and epoch %d at %v",
			s.id, r.Offset, e.epoch, e.seen, r.Epoch, r.Got)
	}
	e.seen = min(e.seen, r.Got)
	if e.kind != history.Event {
		c.onRegistryEntry(s, r, false)
	}
	return e
}

func (c *Checker) insert(s *shard, r *history.Record) *entry {
	page := s.pages[r.Offset/pageEntries]
	if page == nil {
		page = new([pageEntries]entry)
		s.pages[r.Offset/pageEntries] = page
	}
	e := &page[r.Offset%pageEntries]
	*e = entry{content: contentOf(r), epoch: uint32(r.Epoch), sent: history.Never, seen: r.Got}
	c.entries++

	for _, t := range s.topicsOf(r.Topic) {
		if t == nil {
			continue
		}
		t.offsets = slices.Insert(t.offsets, t.search(r.Offset), r.Offset)
		if t.covers(r.Offset, r.Offset+1) {
			clause := "P3a"
			if t == s.all {
				clause = "P2d"
			}
			c.found(clause, "shard %d offset %d: %v of epoch %d turned up at %v, where a reader had passed and got nothing",
				s.id, r.Offset, e.content, r.Epoch, r.Got)
		}
	}
	if e.kind != history.Event {
		c.onRegistryEntry(s, r, true)
	}
	return e
}
