package storage

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// The purger writes packs again without the records that the node has removed (record/removal.go). A pack is due
// when a namespace's floor passes its end, or when it has events that a trim or a deletion has removed. The new pack
// is synced before the old one is given up, so a crash leaves both, and the old one is then purged again.
// The log needs no purge, since the packer leaves such records out.

// purgeShare is the purger's usual share of the time. It takes more while room is short, or while more
// packs have become due by the end of each long round of the shards.
const purgeShare = 0.2

// A thinning says which removals a pack has been checked against. It is zero for one from a peer.
type thinning struct {
	// floors is a hash of the namespaces whose floors had passed its end, and of the forgotten floors inside it, or 0 if there were none.
	floors uint64
	purged record.Offset
}

// thinningBy returns that of a pack between two offsets. It counts only the namespaces that differ
// from the one around them, so that adding a namespace doesn't have every pack read again.
func thinningBy(removal *record.Removal, first, end record.Offset) thinning {
	t := thinning{purged: removal.Purged}
	for i, f := range removal.Floors {
		if around := removal.Floors[:i].Of([]byte(f.Prefix)); (f.Offset >= end) != (around >= end) {
			t.floors += xxhash.Sum64String(f.Prefix)
		}
	}
	for _, f := range removal.Forgotten {
		if first < f.Offset && f.Offset < end {
			t.floors += (xxhash.Sum64String(f.Prefix) | 1) * uint64(f.Offset+1)
		}
	}
	return t
}

// Remove implements disk.History.
func (s *Store) Remove(shard record.ShardID, removal *record.Removal) {
	var rose bool
	s.records.packs.inspect(shard, func(s *shardPacks) {
		s.purgeDue = s.purgeDue || !removeTheSame(cmp.Or(s.removal, noRemoval), removal)
		rose = removal.Purged > cmp.Or(s.removal, noRemoval).Purged
		s.removal = removal
	})
	if rose {
		s.purgesAsked.Add(1)
	}
}

// hasPurged reports whether the trims that are due have been applied to every pack, and no closed log file waits for them.
func (l *recordLog) hasPurged() bool {
	purged := true
	for _, shard := range l.packs.shardIDs() {
		l.packs.inspect(shard, func(s *shardPacks) { purged = purged && s.purgedTo >= cmp.Or(s.removal, noRemoval).Purged })
	}
	floors := l.floors.Load()
	return purged && floors != nil && !slices.ContainsFunc(l.catalog.list(), func(f *file) bool {
		return !l.isActive(f) && l.catalog.anySpan(f, l.mayBeTrimmed) && l.catalog.anySpan(f, l.needs(*floors))
	})
}

// removeTheSame needn't compare the trims, since those that arrive late come with a higher Purged.
func removeTheSame(a, b *record.Removal) bool {
	return a.Purged == b.Purged && slices.Equal(a.Floors, b.Floors) && slices.Equal(a.Forgotten, b.Forgotten)
}

var noRemoval = new(record.Removal)

func (p *packs) removalOf(shard record.ShardID) (removal *record.Removal) {
	p.inspect(shard, func(s *shardPacks) { removal = cmp.Or(s.removal, noRemoval) })
	return removal
}

// A purger belongs to its goroutine.
type purger struct{ cutter }

func (s *Store) runPurger() {
	p := &purger{cutter{packer: &packer{Store: s}}}
	for rest, share := s.tick, purgeShare; s.sleep(rest) && s.failure() == nil; {
		rest = s.tick
		p.pace = throttle{env: s.env, share: share}
		p.releaseIfIdle()
		for _, shard := range s.records.packs.shardIDs() {
			due, floors := false, s.records.floors.Load()
			s.records.packs.inspect(shard, func(s *shardPacks) { due, s.purgeDue = s.purgeDue, false })
			if due && (floors == nil || !p.purgeShard(shard, floorOf(*floors, shard))) {
				s.records.packs.inspect(shard, func(s *shardPacks) { s.purgeDue = true })
				rest = s.retryRest()
			}
		}
		if share = min(1.5*share, mostPackShare); p.pace.worked < s.tick {
			share = purgeShare
		}
	}
}

// purgeShard reports whether it has left nothing to do.
func (p *purger) purgeShard(shard record.ShardID, floor disk.Floor) (whole bool) {
	packs := p.records.packs
	removal := packs.removalOf(shard)
	_, highest := removal.Floors.Under("")
	_, forgotten := removal.Forgotten.Under("")
	var due, unsure []packInfo
	for info := range packs.of(shard) {
		switch floors := thinningBy(removal, info.first.offset, info.end.offset).floors; {
		case info.empty || floor.Above(info.end.epoch, info.end.offset):
		case info.damaged && info.first.offset < max(removal.Purged, forgotten): // Nothing tells whose events its bad blocks have.
			due = append(due, info)
		case (info.end.offset <= highest || floors != 0) && floors != info.thinned.floors:
			due = append(due, info)
		case max(info.thinned.purged, info.first.offset) < removal.Purged:
			unsure = append(unsure, info)
		}
		p.rest()
	}
	trimmed, whole := p.withTrimmed(shard, unsure, removal)
	due = append(due, trimmed...)
	// In this order each can be joined with what is left of the one before.
	slices.SortFunc(due, func(a, b packInfo) int { return cmp.Compare(a.first.offset, b.first.offset) })
	for _, info := range due {
		if usage := p.space.usage(); usage.Tight || usage.NearLimit {
			p.pace.share = mostPackShare
		}
		whole = p.awaitRoom() && p.purge(info, floor, removal) && whole
	}
	if whole {
		packs.inspect(shard, func(s *shardPacks) { s.purgedTo = removal.Purged })
	}
	return whole
}

// awaitRoom lets the keeper delete the old packs first, if the disk is nearly full.
func (p *purger) awaitRoom() bool {
	packs := p.records.packs
	for p.space.usage().Low && p.failure() == nil {
		packs.mu.Lock()
		doomed := packs.doomedBytes
		packs.mu.Unlock()
		if doomed <= p.room(true)/4 || !p.sleep(p.tick) {
			break
		}
		p.pace.resume()
	}
	return p.pace.rest() == nil
}

// withTrimmed returns those of some packs that have records which a trim removes, and notes that the others have none.
func (p *purger) withTrimmed(shard record.ShardID, infos []packInfo, removal *record.Removal) (due []packInfo, whole bool) {
	if len(infos) == 0 {
		return nil, true
	}
	packs := p.records.packs
	tables := packs.tablesOf(shard)
	slices.SortFunc(infos, func(a, b packInfo) int { return cmp.Compare(a.first.offset, b.first.offset) })
	found, checked, longest := make([]bool, len(infos)), record.Offset(math.MaxUint64), record.Offset(0)
	for i, info := range infos {
		found[i] = len(tables) == 0 || info.id >= tables[len(tables)-1].end // The directory can't rule it out yet.
		checked, longest = min(checked, max(info.thinned.purged, info.first.offset)), max(longest, info.end.offset-info.first.offset)
	}
	directory, err := packs.openTables(tables)
	for stream, trim := range removal.Trims {
		for _, f := range record.TrimmedWith(stream) {
			if err != nil || trim.At < checked || p.pace.rest() != nil {
				break
			}
			var extents record.Ranges
			extents, _, err = directory.Find(f, record.Range{To: trim.Purged(removal.Purged)}, false, math.MaxInt)
			for _, x := range extents {
				i := sort.Search(len(infos), func(i int) bool { return infos[i].first.offset+longest > x.From })
				for ; i < len(infos) && infos[i].first.offset < x.To; i++ {
					found[i] = found[i] || infos[i].end.offset > x.From && packs.mayHaveTrimmable(infos[i], f, x.To)
				}
			}
		}
	}
	if err != nil {
		packs.suspectTables(shard, tables)
	}
	if whole = err == nil && p.pace.rest() == nil; whole {
		for i, info := range infos {
			if found[i] {
				due = append(due, info)
			} else {
				packs.noteThinned(info, thinning{info.thinned.floors, removal.Purged})
			}
		}
	}
	return due, whole
}

// mayHaveTrimmable leaves any damage for the purge to meet.
func (p *packs) mayHaveTrimmable(info packInfo, f record.Filter, below record.Offset) bool {
	opened, err := p.cached(info)
	if err != nil {
		return true
	}
	has, err := opened.HasTrimmable(f, below)
	return has || err != nil
}

func (p *packs) noteThinned(info packInfo, t thinning) {
	p.change(info.shard, func(s *shardPacks) {
		if listed := s.info(info.id); listed != nil {
			listed.thinned = t
		}
	})
}

// purge replaces a pack by what a removal leaves of it, and reports whether nothing is left to do.
func (p *purger) purge(info packInfo, floor disk.Floor, removal *record.Removal) bool {
	packs := p.records.packs
	packs.cutting.Lock()
	defer packs.cutting.Unlock()
	p.pace.resume()
	info, listed := packs.info(info.packFile)
	if !listed || info.empty {
		return true
	}
	thinner := record.Thinner{Removal: removal}
	stretches, ok := p.readThinned(info, &thinner)
	if !ok {
		return false
	}
	if !thinner.Changed && !info.damaged {
		packs.noteThinned(info, thinningBy(removal, info.first.offset, info.end.offset))
		return true
	}
	p.stretches, p.entries, p.written = stretches, thinner.Finish(), info.written
	return p.replace(info.shard, floor, removal, []packInfo{info})
}

// readThinned gives a thinner all of a pack that may be replaced, and returns the pack's stretches.
func (c *cutter) readThinned(info packInfo, thinner *record.Thinner) (_ []record.Stretch, ok bool) {
	if info.damaged && c.sound.finding.Load() != 0 {
		return nil, false // What can't be read of it may be the last copy, and yet prove readable.
	}
	packs := c.records.packs
	opened, err := packs.stream(info)
	if err == nil {
		err = opened.Thin(thinner, c.rest)
	}
	if isUnreadable(err) {
		packs.recheck(info.packFile, err)
	}
	if err != nil {
		return nil, false
	}
	return opened.Stretches, true
}
