package storage

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A crash during or soon after a refill leaves the old pack beside the new ones. A read or a peer may get either,
// so each must be given the records that the other has whole.

// A packPair is two packs that hold some of the same records.
type packPair struct{ from, to packFile }

// Reconcile implements disk.History.
func (s *Store) Reconcile(shard record.ShardID, below record.Offset, done func(all bool)) {
	s.packAdders.submit(func() {
		all := s.failure() == nil && s.reconcile(shard, below)
		s.deliver(func() { done(all) })
	})
}

// reconcile goes on until it finds no new pair, since a pack that is written again makes some.
func (s *Store) reconcile(shard record.ShardID, below record.Offset) (all bool) {
	for seen := map[packPair]bool{}; ; {
		pairs := slices.DeleteFunc(s.records.packs.overlapping(shard, below), func(pair packPair) bool { return seen[pair] })
		if len(pairs) == 0 {
			return true
		}
		for _, pair := range pairs {
			if seen[pair] = true; s.isClosing() || !s.share(pair) {
				return false
			}
		}
	}
}

// overlapping returns both orders of each pair that begins below an offset.
func (p *packs) overlapping(shard record.ShardID, below record.Offset) (pairs []packPair) {
	p.cutting.Lock() // Or a pack that is being replaced would overlap its successor.
	defer p.cutting.Unlock()
	infos := slices.DeleteFunc(slices.Collect(p.of(shard)), func(info packInfo) bool { return info.empty || info.first.offset >= below })
	slices.SortFunc(infos, func(a, b packInfo) int {
		return cmp.Or(cmp.Compare(a.first.epoch, b.first.epoch), cmp.Compare(a.first.offset, b.first.offset))
	})
	for i, a := range infos {
		for _, b := range infos[i+1:] {
			if !b.first.before(a.end) {
				break
			}
			if intersect(p.stretchesOf(a), p.stretchesOf(b)) {
				pairs = append(pairs, packPair{a.packFile, b.packFile}, packPair{b.packFile, a.packFile})
			}
		}
	}
	return pairs
}

func intersect(some, others []record.Stretch) bool {
	return slices.ContainsFunc(some, func(a record.Stretch) bool {
		return slices.ContainsFunc(others, func(b record.Stretch) bool {
			return a.Epoch == b.Epoch && a.Range.From < b.Range.To && b.Range.From < a.Range.To
		})
	})
}

// share refills one pack of a pair from the other, unless either has gone.
func (s *Store) share(pair packPair) (done bool) {
	packs, floors := s.records.packs, s.records.floors.Load()
	if floors == nil {
		return false
	}
	defer s.space.poll()
	packs.cutting.Lock()
	defer packs.cutting.Unlock()
	from, hasFrom := packs.info(pair.from)
	to, hasTo := packs.info(pair.to)
	if !hasFrom || !hasTo {
		return true
	}
	c := s.refillCutter()
	entries, ok := c.wholeRecords(from)
	return ok && c.refill(to, floorOf(*floors, to.shard), entries)
}

// wholeRecords returns those of a pack that are neither removed nor due to be.
func (c *cutter) wholeRecords(info packInfo) (entries []record.Entry, ok bool) {
	thinner := record.Thinner{Removal: c.records.packs.removalOf(info.shard)}
	if _, ok := c.readThinned(info, &thinner); !ok {
		return nil, false
	}
	return slices.DeleteFunc(thinner.Finish(), func(e record.Entry) bool { return e.Record.Kind() == record.Removed }), true
}
