package storage

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// The shared log is right for the last minute. Each of its files has a little of every shard, so a day of
// them would slow every search, every start and every repair. Older records are therefore moved into packs:
// immutable files of one shard each, sorted by stream. Package pack has the formats.
//
//	packer.go       moves the records of closed log files into packs
//	packindex.go    keeps each shard's directory, which says which packs may have a stream
//	packread.go     reads them, through a cache of open packs (packcache.go)
//	packcopy.go     gives and takes whole packs, for repair
//	purge.go        writes them again without the records that are removed
//	refill.go       and with records that should not have been
//	reconcile.go    and with those that another pack has whole
//	streams.go      lists and measures the streams in them and in the log
//	packdrop.go     deletes them
//	packgone.go     and does so on a disk with no room
//	packcheck.go    finds damage, and keeps what it has spared
//	manifest.go     lists them all in one file, so that a start opens none
//	packadopt.go    takes up those that the manifest lacks
//
// Packing is private to one disk. A pack holds records by epoch and offset, just as the log did, whether or not
// they were committed. So Held and Read give the same answers before and after, and the protocol needn't know.
// A record is in a synced pack, which has been read back, before the janitor may delete its log file.

const (
	packsDir   = "packs"
	packSuffix = ".pack"
	// packsPerFolder bounds what a start must list to find the packs that are newer than the manifest.
	packsPerFolder = 1024
)

// A packID numbers a disk's packs in the order in which it got them, from 1 and without gaps.
type packID uint64

func (id packID) folder() string { return fmt.Sprintf("%06d", id/packsPerFolder) }

// A packFile is what a pack's name says.
type packFile struct {
	id packID
	// written is when its records had all been first written, on the log's clock (age.go).
	written uint64
	shard   record.ShardID
}

func (f packFile) base() string {
	return fmt.Sprintf("%09d-%d-%d%s", f.id, f.shard, f.written, packSuffix)
}

// name returns the pack's path from the directory of packs.
func (f packFile) name() string { return f.id.folder() + "/" + f.base() }

func parsePackName(base string) (f packFile, ok bool) {
	_, err := fmt.Sscanf(base, "%d-%d-%d", &f.id, &f.shard, &f.written)
	return f, err == nil && base == f.base()
}

// packInfo is all that stays in memory of a pack, beside its entries. It has no pointer for the collector to follow.
type packInfo struct {
	packFile
	// first is the position of its first record, and end is just past its last. Both are zero if it never could be opened.
	first, end position
	// checkedAt is when it was last read from the device, counted from packs.opened.
	checkedAt         time.Duration
	size, recordBytes uint32
	// stamp is a hash of the change time that the file had then.
	stamp   uint32
	thinned thinning
	// damaged is set once it has lost records, and empty if it has lost them all.
	damaged, empty bool
}

// shardPacks is one shard's packs.
type shardPacks struct {
	// infos is in order of id.
	infos []packInfo
	// stretches has an entry for each stretch that a pack holds.
	stretches spanList
	// tables is the shard's directory, oldest first. The slice is never modified.
	tables []*table
	// size counts the packs' files, and intact the share of that which holds records.
	size, intact int64
	reviewed     review
	// removal is the latest that the node has given, or nil. purgeDue is set if it or the packs have changed since the purger looked.
	removal  *record.Removal
	purgeDue bool
	// purgedTo is the Purged of the last removal that the purger has finished with.
	purgedTo record.Offset
}

// An entry of a pack has the pack's id in place of a log file's contents and place.
func (e entry) pack() packID { return packID(e.place)<<32 | packID(e.contents) }

// packs is all of a Store's packs. Its locks are taken in this order: cutting, work, soundness.changing, env.failedMu, mu.
type packs struct {
	*env
	dir     directory
	handles *handles
	cache   packCache
	opened  time.Time
	// tablesIn is the folder of dir that has the tables.
	tablesIn string

	indexerWake, keeperWake signal

	// cutting is held to replace packs by another, so that no two goroutines write the same records again.
	cutting sync.Mutex

	// work is held to change which packs and tables there are, and to save that. It guards the fields below it.
	work        sync.Mutex
	nextID      packID
	hasManifest bool
	// flags names the files that stand for losses and deletions which the manifest may lack (packflags.go, packgone.go).
	flags []string

	// mu is shared with the node's turns, so it is never held across I/O.
	mu     sync.Mutex
	shards map[record.ShardID]*shardPacks
	// freshTables has those of a few packs that wait for the indexer.
	freshTables map[packID][]byte
	// unsaved is set while the manifest is out of date.
	unsaved bool
	// doomed has the size of each file that is no longer in use, and goes once the manifest says so.
	doomed      map[string]int64
	doomedBytes int64
}

// inspect calls look with a shard's packs, under the lock.
func (p *packs) inspect(shard record.ShardID, look func(*shardPacks)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shards[shard] == nil {
		p.shards[shard] = new(shardPacks)
	}
	look(p.shards[shard])
}

// change is inspect for a change that the manifest must follow.
func (p *packs) change(shard record.ShardID, edit func(*shardPacks)) {
	p.inspect(shard, func(s *shardPacks) {
		edit(s)
		p.unsaved = true
	})
	p.keeperWake.notify()
}

func (p *packs) shardIDs() []record.ShardID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Sorted(maps.Keys(p.shards))
}

// all yields every pack, by shard and then by id. It doesn't hold the lock meanwhile.
func (p *packs) all(yield func(packInfo) bool) {
	for _, shard := range p.shardIDs() {
		for info := range p.of(shard) {
			if !yield(info) {
				return
			}
		}
	}
}

// of is all for one shard.
func (p *packs) of(shard record.ShardID) iter.Seq[packInfo] {
	return func(yield func(packInfo) bool) {
		var some []packInfo
		for from := packID(0); from == 0 || len(some) == spansPerHold; from = some[len(some)-1].id + 1 {
			p.inspect(shard, func(s *shardPacks) {
				rest := s.from(from)
				some = append(some[:0], rest[:min(len(rest), spansPerHold)]...)
			})
			if len(some) == 0 || slices.ContainsFunc(some, func(info packInfo) bool { return !yield(info) }) {
				return
			}
		}
	}
}

// info returns what is now known of a pack, unless it has gone.
func (p *packs) info(f packFile) (info packInfo, ok bool) {
	p.inspect(f.shard, func(s *shardPacks) {
		if found := s.info(f.id); found != nil {
			info, ok = *found, found.packFile == f
		}
	})
	return info, ok
}

// find returns a pack that holds a record, and the offsets of its stretch.
func (p *packs) find(shard record.ShardID, at position) (info packInfo, offsets record.Range, ok bool) {
	p.inspect(shard, func(s *shardPacks) {
		if e, found := s.stretches.find(at); found {
			info, offsets, ok = *s.info(e.pack()), e.offsets(), true
		}
	})
	return info, offsets, ok
}

func (p *packs) held(shard record.ShardID, epoch record.Epoch) (held record.Ranges) {
	p.inspect(shard, func(s *shardPacks) { held = s.stretches.held(epoch) })
	return held
}

// hold reports whether packs hold all of a log file's span.
func (p *packs) hold(shard record.ShardID, e entry) bool {
	return p.held(shard, e.epoch).Reach(e.offset) >= e.end()
}

// stretchesOf returns what a pack holds, in order.
func (p *packs) stretchesOf(info packInfo) (stretches []record.Stretch) {
	p.inspect(info.shard, func(s *shardPacks) {
		for e := range s.entriesOf(info) {
			stretches = append(stretches, record.Stretch{Epoch: e.epoch, Range: e.offsets()})
		}
	})
	return stretches
}

// from returns the packs whose ids are at least id.
func (s *shardPacks) from(id packID) []packInfo {
	return s.infos[sort.Search(len(s.infos), func(i int) bool { return s.infos[i].id >= id }):]
}

func (s *shardPacks) info(id packID) *packInfo {
	if rest := s.from(id); len(rest) > 0 && rest[0].id == id {
		return &rest[0]
	}
	return nil
}

func (s *shardPacks) entriesOf(info packInfo) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		list := &s.stretches
		for i := list.from(info.first); i < list.entries.len() && list.entries.at(i).before(info.end); i++ {
			if e := list.entries.at(i); e.pack() == info.id && !yield(e) {
				return
			}
		}
	}
}

// add lists a pack that holds some stretches.
func (s *shardPacks) add(info packInfo, stretches []record.Stretch) {
	info.empty, s.reviewed, s.purgeDue = len(stretches) == 0, review{}, true
	s.infos, s.size = slices.Insert(s.infos, len(s.infos)-len(s.from(info.id)), info), s.size+int64(info.size)
	records := countOf(stretches)
	if info.damaged {
		records = uint64(info.end.offset - info.first.offset)
	}
	for _, stretch := range stretches {
		count := uint64(stretch.Range.To - stretch.Range.From)
		bytes := uint32(uint64(info.size) * count / max(records, 1))
		s.stretches.insert(entry{position{stretch.Epoch, stretch.Range.From}, uint32(count), bytes, contentsID(info.id), uint32(info.id >> 32)})
		s.intact += int64(bytes)
	}
}

func countOf(stretches []record.Stretch) (records uint64) {
	for _, s := range stretches {
		records += uint64(s.Range.To - s.Range.From)
	}
	return records
}

// remove takes a listed pack out of the list.
func (s *shardPacks) remove(info packInfo) {
	for e := range s.entriesOf(info) {
		s.intact -= int64(e.bytes)
	}
	s.stretches.remove(contentsID(info.id), info.first, info.end)
	s.size -= int64(info.size)
	if i := len(s.infos) - len(s.from(info.id)); i > 0 {
		s.infos = slices.Delete(s.infos, i, i+1)
	} else {
		s.infos = s.infos[1:] // Retention comes this way, and must not move all the others each time.
	}
}

// infoOf describes a sound pack of some size, which has yet to get its id.
func infoOf(contents pack.Contents, size int, written uint64) packInfo {
	first, last := contents.Stretches[0], contents.Stretches[len(contents.Stretches)-1]
	return packInfo{
		packFile: packFile{shard: contents.Shard, written: written}, size: uint32(size), recordBytes: uint32(contents.Bytes),
		first: position{first.Epoch, first.Range.From}, end: position{last.Epoch, last.Range.To},
	}
}

var errReadBack = errors.New("a new pack did not read back as it was written")

// A checkedPack is a file in memory whose blocks have all been decoded, and the table that this has given.
type checkedPack struct {
	pack.Contents
	file, table []byte
}

// store writes a pack that is in memory, reads it back from the device, and publishes it.
func (p *packs) store(checked checkedPack, written uint64, pace *throttle) error {
	return p.storeNew(newPack{
		Contents: checked.Contents,
		write: func(to io.Writer) error {
			_, err := to.Write(checked.file)
			return err
		},
		check: func(stored io.ReaderAt, _ int64) ([]byte, error) {
			return checked.table, compare(stored, checked.file, pace)
		},
	}, written, pace)
}

// A newPack is one that has yet to be written.
type newPack struct {
	pack.Contents
	thinned thinning
	write   func(io.Writer) error
	// check fails unless the file that the device has is right, and returns its table.
	check func(stored io.ReaderAt, size int64) (table []byte, err error)
}

// storeNew writes a pack, reads it back from the device, and publishes it.
func (p *packs) storeNew(fresh newPack, written uint64, pace *throttle) error {
	if err := p.prepare(); err != nil {
		return err
	}
	temp := fmt.Sprintf("%016x%s%s", rand.Uint64(), packSuffix, tempSuffix)
	size, err := p.dir.writePaced(temp, pace, fresh.write)
	if err != nil {
		return err
	}
	info := infoOf(fresh.Contents, int(size), written)
	info.checkedAt, info.thinned = time.Since(p.opened), fresh.thinned
	table, err := p.readBack(temp, size, fresh)
	if err != nil {
		err = fmt.Errorf("%w: %w", errReadBack, err)
	} else {
		p.work.Lock()
		err = p.publish(p.dir.join(temp), info, fresh.Stretches, table)
		p.work.Unlock()
	}
	if err != nil {
		return errors.Join(err, p.dir.remove(temp))
	}
	return nil
}

func (p *packs) readBack(name string, written int64, fresh newPack) (table []byte, err error) {
	stored, size, err := p.dir.onDevice().open(name)
	if err != nil {
		return nil, err
	}
	defer stored.Close()
	if size != written {
		return nil, logfile.ErrDamaged
	}
	return fresh.check(stored, size)
}

// prepare makes the directories, and a manifest before the first pack, so that a missing one means damage.
func (p *packs) prepare() error {
	p.work.Lock()
	defer p.work.Unlock()
	if err := p.dir.sub(p.tablesIn).make(); err != nil || p.hasManifest {
		return err
	}
	return p.saveManifest()
}

// publish gives a synced file the next id, and holds its records once that name is synced too. It needs the work lock.
// If its table is given, the indexer needn't read it again.
func (p *packs) publish(path string, info packInfo, stretches []record.Stretch, table []byte) error {
	info.id = p.nextID
	folder := p.dir.sub(info.id.folder())
	if err := folder.make(); err != nil {
		return err
	}
	if err := p.dir.fs.Rename(path, p.dir.join(info.name())); err != nil {
		return err
	}
	p.nextID++
	if err := folder.sync(); err != nil {
		p.fail(err) // Even for lack of room: a directory whose sync has failed can't be trusted.
		return err
	}
	p.note.set(nextPackKey, uint64(p.nextID))
	info.stamp = p.stampOf(info.packFile)
	defer p.indexerWake.notify()
	return p.confirm(func() {
		p.change(info.shard, func(s *shardPacks) {
			if s.add(info, stretches); table != nil && len(p.freshTables) < packsPerMerge {
				p.freshTables[info.id] = table
			}
		})
	})
}

// tolerate reports whether a write of packs, tables or the manifest has succeeded. All of those can wait for room
// or a descriptor, and be done again if they read back wrong. Any other failure stops the Store, as always.
func (p *packs) tolerate(err error) (succeeded bool) {
	switch {
	case errors.Is(err, errClosing):
	case errors.Is(err, errReadBack):
		p.logger.Warn("packing will be tried again", "error", err)
	case err != nil && !isNoRoom(err) && !isNoDescriptor(err):
		p.fail(err)
	}
	return err == nil
}
