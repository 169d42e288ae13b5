package shardmap

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// The members' disks may have records of epochs that a stale map lacks, and a rebuild keeps them.
// The ends of those epochs went with the store. But no epoch reaches past a record of a later one,
// so each is taken to end at the first such record that is left. That is never before its true end,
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
		next.edit(record.ShardID(id)).Found = chain(held[id], s.Open().Epoch)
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
	if len(known) == 0 || known[0].Range.From > max(c.Sure, s.Open().Start) {
		return c
	}
	for _, k := range known {
		if k.Epoch > c.Epoch {
			s.Add(Segment{Epoch: k.Epoch, Start: k.Range.From}, s.Base())
		}
	}
	last := known[len(known)-1]
	if c.Sure = max(c.Sure, last.Range.To); last.Epoch > c.Epoch {
		c.Epoch, c.End = last.Epoch, c.Sure // Found has the rest.
	}
	return c
}

// keepUnsure ends the epoch that was open at a rebuild on a guess, and adds those that were found after it.
// It returns the last epoch that has records, and where they end. What lies between them is lost.
func (s *Shard) keepUnsure(c Close) (record.Epoch, record.Offset) {
	epoch, end, sure := c.Epoch, c.End, max(c.Sure, s.Open().Start)
	if i := slices.IndexFunc(s.Found, func(f record.Stretch) bool { return f.Epoch > epoch }); i >= 0 {
		end = min(end, max(s.Found[i].Range.From, sure))
	}
	s.Lost, s.Unsure = slices.Clone(s.Lost), slices.Clone(s.Unsure).Add(record.Range{From: sure, To: end})
	for _, f := range s.Found {
		kept := record.Range{From: max(f.Range.From, end), To: f.Range.To}
		if kept.From >= kept.To {
			continue
		}
		if f.Epoch > epoch {
			s.Add(Segment{Epoch: f.Epoch, Start: kept.From}, s.Base())
		}
		s.Lost, s.Unsure = s.Lost.Add(record.Range{From: end, To: kept.From}), s.Unsure.Add(kept)
		epoch, end = f.Epoch, kept.To
	}
	return epoch, end
}
