package storage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// The first gentleFiles that are dropped together go shrinkBytes at a time. Any
// more than that are a backlog, and room matters more.
const (
	gentleFiles = 2
	shrinkBytes = 2 << 20
	shrinkEvery = 5 * time.Millisecond
	// Packed files go one in packedFileTicks, unless the log has grown beyond longLogPasses.
	packedFileTicks, longLogPasses = 4, 3
)

// runJanitor does the log's slow chores, off the path of appends.
func (s *Store) runJanitor() {
	ticker := time.NewTicker(s.tick)
	defer ticker.Stop()
	var walkAt time.Time
	for cooled, busy := time.Now(), false; ; {
		select {
		case <-s.janitorWake:
		case <-ticker.C:
		case <-s.closing:
			return
		}
		// A log that has yet to be packed may have a day's files. A walk over those takes a third of a tick, so it is made less often.
		if began := time.Now(); busy || s.space.isFull() || !began.Before(walkAt) {
			busy = s.walk()
			walkAt = began.Add(time.Duration(s.records.catalog.fileCount()/cmp.Or(s.filesPerTick, math.MaxInt)) * s.tick)
		} else {
			s.space.poll()
		}
		if time.Since(cooled) >= s.mapFor {
			s.records.handles.cool()
			s.records.packs.cache.cool()
			s.logStreams.cool()
			cooled = time.Now()
		}
	}
}

// walk does the chores that look at every file, and reports whether it has more to do.
func (s *Store) walk() (busy bool) {
	s.walks.Add(1)
	if floors := s.records.floors.Load(); floors != nil {
		s.records.packs.drop(*floors)
		more := s.records.drop(*floors)
		if busy = more || s.records.compact(s.maxBytes, *floors) || s.split(s.records.tooLarge, *floors); busy {
			// One file a tick would not keep up with the appends.
			time.AfterFunc(time.Until(s.records.compactAt), s.janitorWake.notify)
		}
	}
	s.records.limitSpares()
	s.records.finishFiles()
	s.measure()
	return busy
}

// measure brings Usage up to date.
func (s *Store) measure() {
	keeps := s.records.keptShards().calls
	if asked := s.purgesAsked.Load(); asked != s.purgesDone.Load() && (s.maxBytes == 0 || s.records.hasPurged()) {
		defer s.purgesDone.Store(asked)
	}
	logBytes, excess, tooLarge := s.records.measure(s.maxBytes)
	s.records.tooLarge = tooLarge
	_, checkpointBytes := s.checkpoints.list()
	nearLimit := s.maxBytes > 0 && logBytes > s.maxBytes-s.maxBytes/8
	beyondLimit := s.maxBytes > 0 && logBytes-logBytes/9 > s.maxBytes
	s.space.update(disk.Usage{
		Bytes: logBytes + checkpointBytes + s.records.spareBytes(), Limit: s.maxBytes, LogBytes: logBytes, NearLimit: nearLimit, BeyondLimit: beyondLimit,
		Keeps: keeps, Excess: excess,
	})
}

func floorOf(floors []disk.Floor, shard record.ShardID) disk.Floor {
	if int(shard) < len(floors) {
		return floors[shard]
	}
	return disk.Floor{}
}

// drop deletes the files whose records are all packed or below their shards' floors. A pass leaves
// many at once, so it takes only a few of those, gently, and reports whether there are more.
func (l *recordLog) drop(floors []disk.Floor) (more bool) {
	needed := l.needs(floors)
	retained := l.retains(floors)
	expiring := func(shard record.ShardID, e entry) bool {
		return floorOf(floors, shard).Above(e.epoch, e.offset+1) || l.isExpiring(shard, e)
	}

	// On a quiet node an active file would never fill, and so never go.
	for _, h := range l.heads() {
		f := h.active.Load()
		if f == nil {
			continue
		}
		due := l.catalog.anySpan(f, expiring) && (time.Since(f.created) >= l.minFileAge || !l.catalog.anySpan(f, retained))
		if due {
			l.closeUnlessBusy(h, f)
		}
	}

	// What could not be read may yet prove readable, so it stays until the damage is mended, unless all
	// that the file had is known to be below the floors. Other records say too little of it: another node's
	// limit trims only some shards, and backfilled files are only roughly in order.
	went, freed, kept, aged := 0, int64(0), l.keptShards(), false
	for _, f := range slices.Backward(l.catalog.list()) {
		if l.isActive(f) {
			continue
		}
		f.work.Lock()
		var readable, awaitsRepair, isHistory bool
		l.catalog.inspect(f, func(c *contents) {
			awaitsRepair = l.awaitsRepair(c)
			readable = c.spans > 0 && !awaitsRepair
			isHistory = slices.ContainsFunc(c.parts, func(p part) bool { return kept.has(p.shard) })
		})
		mayGo := readable || f.endsBelow(floors) || aged && !awaitsRepair
		if mayGo && !l.catalog.anySpan(f, needed) && !l.isClosing() {
			usage := l.space.usage()
			unhurried := l.catalog.anySpan(f, retained) && !usage.Low && !usage.NearLimit
			if unhurried && (more || !l.mayDeletePacked(f)) {
				f.work.Unlock()
				continue
			}
			if freed += l.catalog.sizeOf(f); unhurried && freed >= gentleFiles*l.fileBytes {
				more = true // The other packed files wait for the next walk.
			}
			went, aged = went+1, aged || isHistory
			l.attempt(func() error { return l.delete(f, went <= gentleFiles || unhurried) })
		}
		f.work.Unlock()
	}
	return more && l.failure() == nil
}

// mayDeletePacked spreads the deletion of a pass's files, which would otherwise free a gigabyte at once.
func (l *recordLog) mayDeletePacked(f *file) bool {
	short := int64(l.catalog.fileCount())*l.fileBytes < longLogPasses*l.passBytes
	if short && (time.Now().Before(l.deletePackedAt) || l.yielding.left() > 0) {
		return false
	}
	l.deletePackedAt = time.Now().Add(packedFileTicks * l.tick * time.Duration(min(l.catalog.sizeOf(f), l.fileBytes)) / time.Duration(l.fileBytes))
	return true
}

// delete removes a closed file, or makes it a spare. It needn't be synced: a file that
// comes back after a crash holds true records, and goes again.
func (l *recordLog) delete(f *file, gently bool) error {
	recycle := l.isWorthRecycling(f)
	f.deleted, f.hasTail, f.index = true, false, nil
	l.note.delete(fileKey(f.fileID))
	l.catalog.removeFile(f)
	// Closing before the removal leaves the slow freeing of blocks to this
	// goroutine, outside any lock. Closing after catches readers that were late.
	l.handles.forget(f.logName, f.sidecarName)
	defer l.handles.forget(f.logName, f.sidecarName)
	// The sidecar goes first, so that one without a log file means damage.
	if err := l.dir.remove(f.sidecarName); err != nil {
		return err
	}
	if recycle {
		if renamed, err := l.makeSpare(f); renamed {
			return err
		}
	}
	return l.removeLogFile(f.logName, gently)
}

func (l *recordLog) removeLogFile(name string, gently bool) error {
	if gently {
		if held, err := l.dir.fs.OpenReadWrite(l.dir.join(name), vfs.WriteCategoryUnspecified); err == nil {
			defer l.shrinkAndClose(held)
		}
	}
	return l.dir.remove(name)
}

// shrinkAndClose frees a removed file's blocks a few at a time. Freeing them all at
// once holds up every sync on the file system for tens of milliseconds.
func (l *recordLog) shrinkAndClose(f vfs.File) {
	defer f.Close()
	var info unix.Stat_t
	// A file that still has a name is someone's copy, or could not be removed.
	if unix.Fstat(int(f.Fd()), &info) != nil || info.Nlink > 0 {
		return
	}
	for size := info.Size - shrinkBytes; size > 0 && !l.isClosing() && unix.Ftruncate(int(f.Fd()), size) == nil; size -= shrinkBytes {
		time.Sleep(shrinkEvery)
	}
}
