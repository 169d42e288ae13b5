package storage

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
)

// A pack leaves Held at once, but its file stays until a manifest without it is synced. Otherwise a
// start after a crash would take it for lost. The keeper saves the manifest, and then deletes such files.

const (
	// The keeper rests for saveRest times as long as a save took, or hurriedSaveRest times if room is short.
	saveRest, hurriedSaveRest = 100, 4
	// It rests for at least leastSaveTicks.
	leastSaveTicks = 2
	// A save that takes longer than a tenth of a tick and slowestSavePerPack has stalled. The rest of its time doesn't
	// count, or a disk that hung for ten seconds would keep removed events for a quarter of an hour.
	slowestSavePerPack = 5 * time.Microsecond
)

// drop gives up the packs that have only records below their shards' floors, and the tables that have only such packs.
func (p *packs) drop(floors []disk.Floor) {
	for _, shard := range p.shardIDs() {
		floor := floorOf(floors, shard)
		var unneeded []packInfo
		p.inspect(shard, func(s *shardPacks) {
			// This is read under the lock, or a pack that had just been found damaged could seem mended.
			mended := p.sound.finding.Load() == 0
			if s.reviewed == (review{floor, mended, true}) {
				return
			}
			s.reviewed = review{floor, mended, true}
			for i := range s.infos {
				// What can't be read may yet prove readable, so it stays until the damage is mended.
				if info := &s.infos[i]; info.end.offset > 0 && floor.Above(info.end.epoch, info.end.offset) || info.empty && mended {
					unneeded = append(unneeded, *info)
				}
			}
		})
		p.retire(unneeded)
	}
}

// A review is what a shard's packs were last judged by, so that an idle node doesn't look at each of them at every tick.
type review struct {
	floor        disk.Floor
	mended, done bool
}

// retire takes packs out of use, unless they have gone already.
func (p *packs) retire(infos []packInfo) {
	if len(infos) == 0 {
		return
	}
	p.work.Lock()
	defer p.work.Unlock()
	for _, info := range infos {
		p.change(info.shard, func(s *shardPacks) {
			if s.info(info.id) == nil {
				return
			}
			s.remove(info)
			delete(p.freshTables, info.id)
			p.doom(info.name(), int64(info.size))
			tables := s.tables
			for len(tables) > 0 && (len(s.infos) == 0 || tables[0].end <= s.infos[0].id) {
				tables = tables[1:]
			}
			p.setTables(s, tables)
		})
		p.cache.forget(info.id)
	}
}

// size returns the room that packs and tables take.
func (p *packs) size() (all uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.shards {
		all += uint64(s.size + s.tableBytes())
	}
	return all + uint64(p.doomedBytes)
}

// count returns the number of packs.
func (p *packs) count() (all int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.shards {
		all += len(s.infos)
	}
	return all
}

func (s *shardPacks) tableBytes() (size int64) {
	for _, t := range s.tables {
		size += t.size
	}
	return size
}

// doom needs mu.
func (p *packs) doom(name string, size int64) {
	p.doomed[name], p.doomedBytes = size, p.doomedBytes+size
}

func (p *packs) runKeeper() {
	for p.failure() == nil {
		began := time.Now()
		doomed := p.saveIfChanged()
		took := min(time.Since(began), p.tick/10+time.Duration(p.count())*slowestSavePerPack)
		p.deleteFiles(doomed)
		rested := func() bool {
			usage := p.space.usage()
			return time.Since(began) >= saveRest*took || (usage.Low || usage.NearLimit) && time.Since(began) >= hurriedSaveRest*took
		}
		for p.sleep(leastSaveTicks*p.tick) && !rested() {
		}
		select {
		case <-p.keeperWake:
		case <-p.closing:
		}
		if p.isClosing() {
			return
		}
	}
}

// saveIfChanged returns the files that may then be deleted. Without room for a manifest, packs leave tombstones (packgone.go).
func (p *packs) saveIfChanged() (doomed []string) {
	p.work.Lock()
	defer p.work.Unlock()
	p.mu.Lock()
	unsaved := p.unsaved
	p.mu.Unlock()
	doomed = slices.Sorted(maps.Keys(p.doomed)) // Files are doomed under the work lock, and only the caller deletes them.
	if unsaved && p.failure() == nil && !p.tolerate(p.saveManifest()) {
		p.keeperWake.notify()
		return p.bury(doomed)
	}
	return doomed
}

// deleteFiles frees blocks at the pace of shrinkAndClose, unless room matters more.
func (p *packs) deleteFiles(names []string) {
	var owed time.Duration
	for _, name := range names {
		p.handles.forget(name)
		if p.attempt(func() error { return p.dir.remove(name) }) != nil {
			return
		}
		p.handles.forget(name)
		p.mu.Lock()
		size := p.doomed[name]
		p.doomedBytes -= size
		delete(p.doomed, name)
		p.mu.Unlock()
		if owed += shrinkEvery * time.Duration(size) / shrinkBytes; owed >= shrinkEvery && !p.space.usage().Low {
			if !p.sleep(owed) {
				return // The next boot adopts the rest, and drops them again.
			}
			owed = 0
		}
	}
	p.removeEmptyFolders(names)
}

// removeEmptyFolders tries each folder that has lost some files, whose names are in order.
func (p *packs) removeEmptyFolders(deleted []string) {
	p.work.Lock()
	defer p.work.Unlock()
	for i, name := range deleted {
		folder := path.Dir(name)
		if isFolder(folder) && folder != p.nextID.folder() && (i == 0 || folder != path.Dir(deleted[i-1])) {
			_ = p.dir.fs.Remove(p.dir.join(folder)) // It fails unless the folder is empty.
		}
	}
}

// close leaves a manifest with every pack, room permitting.
func (p *packs) close() { p.deleteFiles(p.saveIfChanged()) }
