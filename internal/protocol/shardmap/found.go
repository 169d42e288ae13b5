package shardmap

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// The members' disks may have records of epochs that a stale map lacks, and a rebuild keeps them.
// The ends of those epochs went with the store. But no epoch reaches past a record of a later one,
// so each is taken to end at the first such record that is left, less the skips between. That is never before its true end,
// so every committed record that is left keeps its position. It may be after, so all are unsure.

// OpenEpochs returns the open epoch of each shard.
func (m *Map) OpenEpochs() (epochs []record.Epoch) {
	for _, s := range m.Shards {
		epochs = append(epochs, s.Open().Epoch)
	}
	return epochs
}

// WithFound gives a rebuilt map what the members' disks hold, by shard, in any order and with any repeats.
func (m *Map) WithFound(held [][]record.Stretch) *Map {
	next := *m
	next.Shards = slices.Clone(m.Shards)
	for id, s := range m.Shards {
		shard := next.edit(record.ShardID(id))
		shard.Found, shard.FoundSkips = chain(held[id], s.Open().Epoch), m.SkipsFromNowOn(s)
	}
	return &next
}

// chain returns, in order, the parts of held from an epoch on that no later epoch has overtaken.
func chain(held []record.Stretch, first record.Epoch) (found []record.Stretch) {
	byEpoch := map[record.Epoch]record.Ranges{}
	for _, h := range held {
		if h.Epoch >= first {
			byEpoch[h.Epoch] = byEpoch[h.Epoch].Add(h.Range)
		}
	}
	end := NoEnd
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(byEpoch))) {
		for _, r := range slices.Backward(byEpoch[epoch]) {
			if r.From < end {
				found = append(found, record.Stretch{Epoch: epoch, Range: record.Range{From: r.From, To: min(r.To, end)}})
				end = r.From
			}
		}
	}
	slices.Reverse(found)
	return found
}

// keepCheckpointed adds the forgotten epochs that a checkpoint has, with their true ends. It returns the close for the last of them.
func (s *Shard) keepCheckpointed(c Close) Close {
	known := c.Checkpointed
	if len(known) == 0 || s.foundEnd(c.Epoch, known[0]) > max(c.Sure, s.Open().Start) {
		return c
	}
	end := max(c.Sure, s.Open().Start)
	for _, k := range known {
		if k.Epoch > c.Epoch {
			s.Add(Segment{Epoch: k.Epoch, Start: k.Range.From, Skipped: k.Range.From - min(end, k.Range.From)}, s.Base())
		}
		end = k.Range.To
	}
	last := known[len(known)-1]
	if c.Sure = max(c.Sure, last.Range.To); last.Epoch > c.Epoch {
		c.Epoch, c.End = last.Epoch, c.Sure // Found has the rest.
	}
	return c
}

// foundEnd returns the latest at which an epoch can have ended, by a record of it or of a later one.
func (s *Shard) foundEnd(epoch record.Epoch, later record.Stretch) record.Offset {
	if !s.FoundSkips {
		return later.Range.From
	}
	return EndBefore(epoch, later.Epoch, later.Range.From)
}

// foundPart returns the part of a stretch that no later epoch in Found rules out.
func (s *Shard) foundPart(f record.Stretch) record.Range {
	for _, later := range s.Found {
		if later.Epoch > f.Epoch {
			f.Range.To = min(f.Range.To, s.foundEnd(f.Epoch, later))
		}
	}
	return f.Range
}

// keepUnsure ends the epoch that was open at a rebuild on a guess, and adds those that were found after it.
// It returns the last epoch that has records, and where they end. What lies between them is lost, unless it was skipped.
func (s *Shard) keepUnsure(c Close) (record.Epoch, record.Offset) {
	epoch, sure := c.Epoch, max(c.Sure, s.Open().Start)
	end := min(c.End, max(s.foundPart(record.Stretch{Epoch: epoch, Range: record.Range{To: c.End}}).To, sure))
	s.Lost, s.Unsure = slices.Clone(s.Lost), slices.Clone(s.Unsure).Add(record.Range{From: sure, To: end})
	for _, f := range s.Found {
		kept := s.foundPart(f).Within(record.Range{From: end, To: NoEnd})
		if kept.From >= kept.To {
			continue
		}
		var skipped record.Offset
		if f.Epoch > epoch {
			if s.foundEnd(epoch, f) == end {
				skipped = kept.From - end
			}
			s.Add(Segment{Epoch: f.Epoch, Start: kept.From, Skipped: skipped}, s.Base())
		}
		// The skip is unsure too, so that one loss still ends all that is unsure.
		kept.From -= skipped
		s.Lost, s.Unsure = s.Lost.Add(record.Range{From: end, To: kept.From}), s.Unsure.Add(kept)
		epoch, end = f.Epoch, kept.To
	}
	return epoch, end
}
