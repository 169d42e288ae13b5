package storage

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A refill undoes a purge. Like one, it gives a pack up only once others with all of its records are synced.

// Refill implements disk.History. Stubs in the log must wait until they are packed.
func (s *Store) Refill(shard record.ShardID, entries []record.Entry, done func(all bool)) {
	s.packAdders.submit(func() {
		all := s.failure() == nil && !s.space.isFull() && s.refill(shard, entries)
		s.space.poll()
		s.deliver(func() { done(all) })
	})
}

func (s *Store) refill(shard record.ShardID, entries []record.Entry) (all bool) {
	packs, floors := s.records.packs, s.records.floors.Load()
	if floors == nil || len(entries) == 0 {
		return floors != nil
	}
	packs.cutting.Lock()
	defer packs.cutting.Unlock()
	var due []packInfo
	for info := range packs.of(shard) {
		if !info.empty && info.first.offset <= entries[len(entries)-1].Offset && entries[0].Offset < info.end.offset {
			due = append(due, info)
		}
	}
	slices.SortFunc(due, func(a, b packInfo) int { return cmp.Compare(a.first.offset, b.first.offset) })
	c := s.refillCutter()
	all = !slices.ContainsFunc(entries, func(e record.Entry) bool {
		_, _, packed := packs.find(shard, position{e.Epoch, e.Offset})
		return !packed
	})
	for _, info := range due {
		all = c.refill(info, floorOf(*floors, shard), entries) && all
	}
	return all
}

// refillCutter returns one that only yields, since repair has a pace of its own.
func (s *Store) refillCutter() *cutter {
	return &cutter{packer: &packer{Store: s, pace: throttle{env: s.env, hurried: true}}}
}

// refill replaces a pack by some that have any of the entries in place of its stubs and holes. It needs the cutting lock.
func (c *cutter) refill(info packInfo, floor disk.Floor, entries []record.Entry) (done bool) {
	packs := c.records.packs
	info, listed := packs.info(info.packFile)
	if !listed {
		return false
	}
	removal := packs.removalOf(info.shard)
	thinner := record.Thinner{Removal: removal}
	stretches, ok := c.readThinned(info, &thinner)
	if !ok {
		return false
	}
	left, changed := mergeInto(thinner.Finish(), entries, func(e record.Entry) bool {
		holds := func(s record.Stretch) bool {
			return s.Epoch == e.Epoch && s.Range.From <= e.Offset && e.Offset < s.Range.To
		}
		return slices.ContainsFunc(stretches, holds) && !removal.Removes(e)
	})
	if !changed {
		return true
	}
	if c.space.isFull() {
		return false
	}
	// A thin pack may stand for many full ones.
	for part := (record.Range{From: stretches[0].Range.From}); len(left) > 0; part.From = part.To {
		n := 0
		for bytes := int64(0); n < len(left) && (bytes < c.packBytes || left[n-1].Record.More()); n++ {
			bytes += weightOf(left[n : n+1])
		}
		var replaced []packInfo
		if part.To = left[n-1].Offset + 1; n == len(left) {
			part.To, replaced = stretches[len(stretches)-1].Range.To, []packInfo{info}
		}
		for _, s := range stretches {
			if s.Range = s.Range.Within(part); s.Range.From < s.Range.To {
				c.stretches = append(c.stretches, s)
			}
		}
		c.entries, c.written, left = append(c.entries, left[:n]...), info.written, left[n:]
		if !c.replace(info.shard, floor, removal, replaced) {
			return false
		}
	}
	return true
}

// mergeInto adds to a pack's entries each record that belongs there, unless the pack has it whole. Both lists are in order of offset.
func mergeInto(left, entries []record.Entry, belongs func(record.Entry) bool) (merged []record.Entry, changed bool) {
	for _, e := range entries {
		for len(left) > 0 && left[0].Offset < e.Offset {
			merged, left = append(merged, left[0]), left[1:]
		}
		has := len(left) > 0 && left[0].Offset == e.Offset
		if !belongs(e) || has && left[0].Record.Kind() != record.Removed {
			continue
		}
		if merged, changed = append(merged, e), true; has {
			left = left[1:]
		}
	}
	return append(merged, left...), changed
}

// The node's account of its refills is data | checksum (4). Without it the node only searches again, so its loss is no damage.
const refilledName = "refilled"

// SaveRefilled implements disk.History.
func (s *Store) SaveRefilled(data []byte, done func()) {
	s.write(s.metadata, done, func() error {
		if !s.space.isFull() && !s.dir.isBroken(refilledName) && !s.dir.isBroken(refilledName+tempSuffix) {
			if err := s.dir.replace(refilledName, logfile.Seal(slices.Clone(data), 0, 0)); !isNoRoom(err) {
				return err
			}
		}
		if err := s.dir.remove(refilledName); err != nil {
			return err
		}
		return s.dir.sync()
	})
}

// Refilled implements disk.History.
func (s *Store) Refilled() []byte { return s.refilledAtOpen }

func (s *Store) loadRefilled() []byte {
	if sealed, err := s.dir.readFile(refilledName); err == nil {
		if data, ok := logfile.Unseal(sealed, 0); ok {
			return data
		}
	}
	return nil
}
