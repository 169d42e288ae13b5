package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	logSuffix     = ".log"
	sidecarSuffix = ".idx"
	// Before there were packs, groups of log files had filters of their names.
	formerFilterSuffix = ".names"
	// keptSidecarBytes is the largest sidecar whose buffer is used again.
	keptSidecarBytes = 8 << 20
)

// A fileID is a log file's place in the log, and the salt of its checksums. The
// number is when the file's first record was first written, on the log's clock
// (age.go). So the files are in order of the age of their records.
type fileID struct{ number, salt uint64 }

func (id fileID) stem() string { return fmt.Sprintf("%012d-%016x", id.number, id.salt) }

func parseFileName(name, suffix string) (id fileID, ok bool) {
	stem, ok := strings.CutSuffix(name, suffix)
	_, err := fmt.Sscanf(stem, "%d-%x", &id.number, &id.salt)
	return id, ok && err == nil && stem == id.stem()
}

// A file is one file of the log. It is active while batches are added to it, and
// then closed. The janitor soon saves its index as a sidecar, and in the end
// deletes it.
type file struct {
	fileID
	logName, sidecarName string
	// created is zero if the file is from an earlier boot.
	created time.Time
	// backfilled is set if this boot began the file for repair.
	backfilled bool
	// isPiece is set if a rewrite of this boot made it, and so has split it as far as it can be.
	isPiece bool
	// recycledBytes is the size of the spare in which this boot began the file, or 0 (recycle.go).
	recycledBytes int64
	// believed is set if load took the sidecar at its word, and saw no reason to doubt it.
	believed bool
	// checkedAt is when the file was begun, or when the last whole read of it from the device began.
	checkedAt atomic.Pointer[time.Time]
	// nextNumber is that of the next file, if that has been deleted.
	nextNumber atomic.Uint64
	// contents belongs to the catalog's lock.
	contents *contents

	// work is held to save, rebuild or delete a closed file. It guards the rest,
	// except that the index of an active file belongs to head.writing.
	work sync.Mutex
	// index is nil once there is a sidecar. On a full disk that may take a while.
	index *logfile.Index
	// generation counts the times that the file's spans were found wrong.
	generation int
	deleted    bool
	// hasTail is set while the file may have bytes beyond its last good batch.
	hasTail bool
	// ends has each shard's last epoch and end in the file, from before it was found damaged. It may be nil.
	ends []logfile.End
}

func newFile(id fileID) *file {
	f := &file{fileID: id, logName: id.stem() + logSuffix, sidecarName: id.stem() + sidecarSuffix}
	f.contents = &contents{file: f}
	f.checkedAt.Store(new(time.Now()))
	return f
}

// A head is a place where the log grows.
type head struct {
	// active is nil until a batch needs a file. It changes only under writing.
	active atomic.Pointer[file]
	// fileBytes is the size at which the active file is closed.
	fileBytes int64

	// writing is held to write a batch or close the active file. On a disk with no
	// room it may be held until some is freed, so the janitor never waits for it.
	writing sync.Mutex
	output  vfs.File
	// length is that of the active file, with its tail.
	length int64
	buf    []byte
	grown  []int
	// nextIndex is for the next file, if the last was full.
	nextIndex *logfile.Index
}

// recordLog is the files of the log. Its locks are taken in this order:
// file.work, soundness.changing, head.writing, env.failedMu, catalog.mu, packs.mu.
type recordLog struct {
	*env
	dir     directory
	catalog catalog
	handles handles
	doubted doubted
	spares  spareFiles
	// sidecarBuffer is nil while a sidecar is being saved.
	sidecarBuffer atomic.Pointer[[]byte]
	// packs has the older records, which have been moved out of the files.
	packs *packs
	// floors is what Drop was last given.
	floors atomic.Pointer[[]disk.Floor]
	kept   atomic.Pointer[keptShards]
	// compactAt belongs to the janitor, and is when it may next compact a file.
	compactAt time.Time
	// tooLarge belongs to the janitor too, and has what the last measure could not give up.
	// unsplit has the packs that it has failed to split, and pieces those that it has made.
	tooLarge         []unit
	unsplit, pieces  map[packID]bool
	lacksRoomToSplit bool
	warnedOfRoomAt   time.Time
	// deletePackedAt is when the janitor may delete the next file that has been packed.
	deletePackedAt time.Time

	// live takes what is appended, and backfill the old records that repair copies.
	// A file goes only when all of its records may, so the two never share one.
	live, backfill head
	clock          clock
	// asides has those whose logs were taken back.
	asides atomic.Pointer[[]aside]
}

func (l *recordLog) heads() [2]*head { return [...]*head{&l.live, &l.backfill} }

func (l *recordLog) isActive(f *file) bool {
	return f == l.live.active.Load() || f == l.backfill.active.Load()
}

func openLog(e *env) (*recordLog, error) {
	dir, err := e.chooseDirectory(logDir)
	if err != nil {
		return nil, err
	}
	l := &recordLog{env: e, dir: dir, unsplit: make(map[packID]bool), pieces: make(map[packID]bool)}
	l.catalog.init()
	l.doubted.wake = newSignal()
	l.handles = handles{mapAfter: l.mapAfter, open: make(map[string]*handle)}
	// Backfilled records are only roughly in order of age, so smaller files keep
	// them from outstaying their copies on the peers.
	l.live.fileBytes, l.backfill.fileBytes = l.fileBytes, l.fileBytes/2
	names, err := l.dir.prepare()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if id, ok := parseFileName(name, logSuffix); ok {
			l.catalog.addFile(newFile(id))
		} else if isOrphanSidecar(name, names) {
			if err := l.removeOrphanSidecar(name); err != nil {
				return nil, err
			}
		} else if strings.HasSuffix(name, formerFilterSuffix) {
			if err := l.dir.remove(name); err != nil {
				return nil, err
			}
		}
	}
	if l.packs, err = openPacks(e, &l.handles); err != nil {
		return nil, err
	}
	if err := e.emptySpare(l.packs.dir, l.packs.reclaimFrom); err != nil {
		return nil, err
	}
	l.clock.start(max(l.catalog.newest(), l.packs.newest()))
	if err := inParallel(l.catalog.list(), l.load); err != nil {
		return nil, err
	}
	l.doubtNewest()
	return l, e.emptySpare(dir, l.reclaimFrom)
}

var errLogMissing = errors.New("its log file is missing")

// removeOrphanSidecar reports the loss of its log file, unless an earlier boot has, and so left it empty.
func (l *recordLog) removeOrphanSidecar(name string) error {
	id, _ := parseFileName(name, sidecarSuffix)
	f, remove := newFile(id), func() error { return l.dir.remove(name) }
	if sum, err := new(fileReader).summary(l.dir, f); err == nil && sum.End == 0 {
		return remove()
	}
	return l.cureDamage(l.dir.join(f.logName), errLogMissing, remove)
}

// isOrphanSidecar reports whether name is a sidecar whose log file isn't in sorted.
func isOrphanSidecar(name string, sorted []string) bool {
	id, ok := parseFileName(name, sidecarSuffix)
	_, found := slices.BinarySearch(sorted, id.stem()+logSuffix)
	return ok && !found
}

// load adds a file that Open found to the catalog, from its sidecar if it can.
func (l *recordLog) load(f *file) error {
	// A killed process leaves batches that are only in the page cache.
	size, err := l.dir.syncFile(f.logName)
	if err != nil {
		return err
	}
	reader := fileReaders.Get().(*fileReader)
	defer fileReaders.Put(reader)
	sum, err := reader.summary(l.dir, f)
	cutShort := err == nil && size < sum.End
	if cutShort {
		err = fmt.Errorf("cut short, from %d bytes to %d", sum.End, size)
	}
	if err == nil {
		if f.believed = l.hasStamp(f, l.stampFor(f)); !f.believed {
			defer l.doubted.add(f)
		}
		f.ends, f.hasTail = sum.Ends, size > sum.End
		l.catalog.replace(f, sum, size)
		return nil
	}
	index, size, scanErr := l.scan(f)
	unsaved := errors.Is(err, fs.ErrNotExist)
	if unsaved && isFailedRead(scanErr) && l.cutOffAsNoted(l.dir, f.logName, fileKey(f.fileID)) {
		index, size, scanErr = l.scan(f)
	}
	if scanErr != nil && !isDamage(scanErr) {
		return scanErr
	}
	if err := l.checkDevice(scanErr); err != nil {
		return err
	}
	f.hasTail = size > index.End
	save := func() error { return l.saveSidecar(f, index, size) }
	// After a crash, a missing sidecar and a torn last batch are to be expected.
	switch {
	case !unsaved && !cutShort && scanErr == nil && size > 0 && index.Intact == size:
		return l.cureDamage(l.dir.join(f.sidecarName), err, save)
	case isFailedRead(scanErr) && unsaved:
		return l.cureUnread(l.dir.join(f.logName), unreadFile{name: f.logName}, scanErr, save)
	case isFailedRead(scanErr) && max(size, sum.End) > 0:
		return l.cureUnread(l.dir.join(f.logName), unreadFile{f.logName, max(size, sum.End)}, scanErr, save)
	case !unsaved:
		return l.cureDamage(l.dir.join(f.logName), err, save)
	case scanErr != nil || index.Intact < index.End:
		return l.cureDamage(l.dir.join(f.logName), cmp.Or(scanErr, logfile.ErrDamaged), save)
	}
	return save()
}

// scan indexes the good batches that the device has of a file, and returns its size.
// After an error, the index has what could be read.
func (l *recordLog) scan(f *file) (*logfile.Index, int64, error) {
	index := new(logfile.Index)
	opened, size, err := l.dir.onDevice().open(f.logName)
	if err != nil {
		return index, 0, err
	}
	defer opened.Close()
	var grown []int
	r := &witnessReader{r: opened}
	logfile.Scan(r, size, f.salt, func(b logfile.Batch) { grown = index.Add(b, grown[:0]) })
	return index, size, r.failed
}

// saveSidecar writes a closed file's sidecar, and has the catalog use it. If there
// is no room for one, the index stays in memory until there is.
func (l *recordLog) saveSidecar(f *file, index *logfile.Index, logBytes int64) error {
	if !l.space.isFull() && !l.dir.isBroken(f.sidecarName) {
		buf := cmp.Or(l.sidecarBuffer.Swap(nil), new([]byte))
		b, sum := index.SidecarIn(*buf, f.salt, f.ends...)
		err := l.dir.replace(f.sidecarName, b)
		if index.End >= l.fileBytes && len(b) <= keptSidecarBytes { // Otherwise the next is not due soon.
			l.sidecarBuffer.Store(&b)
		}
		if err == nil {
			l.setStamp(f, l.stampFor(f))
			l.useIndex(f, nil, sum, logBytes)
		}
		if !isNoRoom(err) && !isNoDescriptor(err) {
			return err
		}
	}
	l.useIndex(f, index, logfile.Summary{Extent: index.Extent, Spans: index.Spans}, logBytes)
	return l.dir.remove(f.sidecarName) // One that is there was found wrong.
}

func (l *recordLog) useIndex(f *file, unsaved *logfile.Index, sum logfile.Summary, logBytes int64) {
	l.handles.forget(f.logName, f.sidecarName)
	l.catalog.replace(f, sum, logBytes)
	f.index = unsaved
}

// finishFiles cuts each closed file's tail off, and saves its index if that is in memory.
func (l *recordLog) finishFiles() {
	for _, f := range l.catalog.list() {
		if l.isActive(f) {
			continue
		}
		f.work.Lock()
		l.cutTail(f)
		if f.index != nil && !l.space.isFull() && !l.dir.isBroken(f.sidecarName) {
			var logBytes int64 // More than the index has, if the file's end is damaged.
			l.catalog.inspect(f, func(c *contents) { logBytes = c.size })
			l.attempt(func() error { return l.saveSidecar(f, f.index, logBytes) })
		}
		f.work.Unlock()
	}
}

// reindex replaces a file's spans with what a scan finds now, because a span of
// the given generation proved wrong. The new sidecar keeps what was lost out of
// Held after a restart too.
func (l *recordLog) reindex(f *file, generation int, why error) {
	f.work.Lock()
	defer f.work.Unlock()
	if f.deleted || f.generation != generation {
		return
	}
	l.closeIfActive(f)
	l.handles.forget(f.logName)
	l.dir.uncache(f.logName)
	index, size, err := l.scan(f)
	if err != nil && !isUnreadable(err) {
		l.logger.Warn("cannot check a log file", "error", err)
		return
	}
	if isNoDescriptor(why) && err == nil && l.hasExtent(f, index.Extent) {
		return // The read failed for a want of this process's.
	}
	if err := l.checkDevice(err); err != nil {
		l.fail(err)
		return
	}
	l.takeScan(f, index, size, why)
}

// takeScan needs f's work lock.
func (l *recordLog) takeScan(f *file, index *logfile.Index, size int64, why error) {
	l.rememberEnds(f)
	f.generation++
	var had logfile.Extent
	l.catalog.inspect(f, func(c *contents) { had = c.Extent })
	path, save := l.dir.join(f.logName), func() error { return l.saveSidecar(f, index, size) }
	l.attempt(func() error {
		switch {
		case had == index.Extent && index.Intact == index.End:
			f.ends = nil
			return l.cureDamage(l.dir.join(f.sidecarName), why, save) // Or a read failed, but only once.
		case had == index.Extent, why == errReadable && l.sound.lostRecords():
			return l.cureHarmless(path, why, save)
		}
		return l.cureUnread(path, unreadFile{f.logName, max(had.Intact, index.Intact+1)}, why, save)
	})
}

func (l *recordLog) hasExtent(f *file, extent logfile.Extent) (has bool) {
	l.catalog.inspect(f, func(c *contents) { has = c.Extent == extent })
	return has
}

// rememberEnds keeps what a scan is about to lose, unless the catalog lacks some of the file already.
func (l *recordLog) rememberEnds(f *file) {
	var whole bool
	if l.catalog.inspect(f, func(c *contents) { whole = c.spans > 0 && c.damaged == 0 }); !whole {
		return
	}
	f.ends = nil
	for shard, e := range l.catalog.spansOf(f) {
		if len(f.ends) == 0 || f.ends[len(f.ends)-1].Shard != shard {
			f.ends = append(f.ends, logfile.End{Segment: logfile.Segment{Shard: shard}})
		}
		end := &f.ends[len(f.ends)-1]
		end.Epoch, end.Offset = max(end.Epoch, e.epoch), max(end.Offset, e.end())
	}
}

// endsBelow reports whether all that a damaged file ever had is known to be below the floors. It needs f's work lock.
func (f *file) endsBelow(floors []disk.Floor) bool {
	for _, end := range f.ends {
		if !floorOf(floors, end.Shard).Above(end.Epoch, end.Offset) {
			return false
		}
	}
	return f.ends != nil
}

// close leaves every file with a sidecar, room permitting, so that the next Open scans nothing.
func (l *recordLog) close() {
	for _, h := range l.heads() {
		l.closeIfActive(h.active.Load())
	}
	l.removeSpares()
	l.finishFiles()
	l.packs.close()
	l.handles.close()
}
