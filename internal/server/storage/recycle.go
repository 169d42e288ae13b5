package storage

import (
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A batch that lengthens its file needs new blocks, new pages of memory and a second write for the inode. One that
// overwrites needs none of them, and is synced in half the time. So a busy log keeps the full files that it no
// longer needs as spares, and begins its next files in them (journal/recycled-log-files.md).
//
// A recycled file has a new name, and so a new salt. Its tail, the old bytes beyond its last batch, is to a scan
// what a torn batch is. The name is synced before the first write, so old and new bytes never share a salt.
//
// Spares and tails hold old events, and take room. So a spare is deleted after spareFor, a file with a tail is
// closed after as long, and a closed file's tail is cut off. When room is short, all that happens at once.

// freeSuffix ends a spare's name. Open, also that of earlier releases, removes any temporary file.
const freeSuffix = ".free" + tempSuffix

// A spareFile is a log file that waits to be used again.
type spareFile struct {
	name  string
	size  int64
	since time.Time
}

// spareFiles may be used by any goroutine.
type spareFiles struct {
	mu sync.Mutex
	// list has the oldest first.
	list []spareFile
	// wantedUntil is set each time that the live head fills a file. A log that doesn't has no use for spares.
	wantedUntil time.Time
}

func (s *spareFiles) want(until time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wantedUntil = until
}

// wantsMore reports whether there are fewer than most, and the log may use another.
func (s *spareFiles) wantsMore(most int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.list) < most && time.Now().Before(s.wantedUntil)
}

func (s *spareFiles) add(spare spareFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list = append(s.list, spare)
}

// takeNewest returns the spare that is likeliest to be in the page cache. Those that the log can do without thereby grow old.
func (s *spareFiles) takeNewest() (spare spareFile, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.list) == 0 {
		return spareFile{}, false
	}
	spare = s.list[len(s.list)-1]
	s.list = s.list[:len(s.list)-1]
	return spare, true
}

// takeOldest returns that spare if it has been one for at least age.
func (s *spareFiles) takeOldest(age time.Duration) (spare spareFile, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.list) == 0 || time.Since(s.list[0].since) < age {
		return spareFile{}, false
	}
	spare = s.list[0]
	s.list = slices.Delete(s.list, 0, 1)
	return spare, true
}

func (s *spareFiles) size() (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, spare := range s.list {
		bytes += spare.size
	}
	return bytes
}

// spareBytes returns the room that the spares and the active file's tail take.
func (l *recordLog) spareBytes() uint64 {
	bytes := l.spares.size()
	if f := l.live.active.Load(); f != nil {
		bytes += max(f.recycledBytes-l.catalog.sizeOf(f), 0)
	}
	return uint64(bytes)
}

// isShortOfRoom reports whether the disk is tight, or the log with its spares is over its limit.
func (l *recordLog) isShortOfRoom() bool {
	return l.space.isTight() || l.maxBytes > 0 && l.sizeWith(l.catalog.list())+l.spareBytes() > l.maxBytes
}

// isWorthRecycling reports whether a closed file is full, and has never been found damaged. It needs f's work lock.
func (l *recordLog) isWorthRecycling(f *file) (worth bool) {
	l.catalog.inspect(f, func(c *contents) { worth = c.End >= l.fileBytes && c.damaged == 0 && f.generation == 0 })
	return worth && l.spares.wantsMore(l.mostSpares) && !l.isShortOfRoom()
}

// makeSpare keeps a deleted file's blocks. If it returns false, the file still has its name.
func (l *recordLog) makeSpare(f *file) (bool, error) {
	name := f.stem() + freeSuffix
	if l.dir.fs.Rename(l.dir.join(f.logName), l.dir.join(name)) != nil {
		return false, nil
	}
	opened, size, err := l.dir.open(name)
	if err != nil {
		return true, l.dir.remove(name)
	}
	defer opened.Close()
	// A file with another name is someone's copy, and must stay as it is.
	var info unix.Stat_t
	if opened.Fd() != vfs.InvalidFd && (unix.Fstat(int(opened.Fd()), &info) != nil || info.Nlink != 1) {
		return true, l.dir.remove(name)
	}
	l.spares.add(spareFile{name, size, time.Now()})
	return true, nil
}

// openNew makes a head's next file, from a spare if it can. The caller must sync the directory before it writes.
func (l *recordLog) openNew(h *head, f *file) (vfs.File, error) {
	path := l.dir.join(f.logName)
	if h == &l.live {
		if spare, ok := l.spares.takeNewest(); ok {
			output, err := l.patientFS.ReuseForWrite(l.dir.join(spare.name), path, vfs.WriteCategoryUnspecified)
			if err == nil {
				f.recycledBytes = spare.size
				return output, nil
			}
			if err := l.dir.remove(spare.name); err != nil {
				return nil, err
			}
		}
	}
	return l.patientFS.Create(path, vfs.WriteCategoryUnspecified)
}

// limitSpares deletes the spares that are old or in the way, and closes the active file if its tail is.
func (l *recordLog) limitSpares() {
	for l.spareBytes() > 0 {
		age := l.spareFor
		if l.isShortOfRoom() {
			age = 0
		}
		if spare, ok := l.spares.takeOldest(age); ok {
			l.attempt(func() error { return l.removeLogFile(spare.name, age > 0) })
			l.space.poll()
			continue
		}
		if f := l.live.active.Load(); f != nil && f.recycledBytes > 0 && time.Since(f.created) >= age {
			l.closeUnlessBusy(&l.live, f)
		}
		return
	}
}

// removeSpares is for Close.
func (l *recordLog) removeSpares() {
	for spare, ok := l.spares.takeNewest(); ok; spare, ok = l.spares.takeNewest() {
		_ = l.dir.remove(spare.name) // The next Open tries again.
	}
}

// cutTail ends a closed file with its last good batch. It needs f's work lock.
//
// After a crash, a tail can't be told from last batches that are damaged, and those may yet prove readable. So it stays
// while the disk has damage to mend, and until the node has given floors, which one that only reads the disk never does.
func (l *recordLog) cutTail(f *file) {
	if !f.hasTail || f.created.IsZero() && l.floors.Load() == nil {
		return
	}
	var end int64
	var awaitsRepair bool
	l.catalog.inspect(f, func(c *contents) { end, awaitsRepair = c.End, l.awaitsRepair(c) })
	if awaitsRepair || l.failure() != nil {
		return
	}
	err := l.dir.truncate(f.logName, end)
	if isNoDescriptor(err) || isNoRoom(err) {
		return
	}
	f.hasTail = false
	if ignoreMissing(err) != nil {
		l.logger.Warn("cannot cut the unused end off a log file, so it stays until the file is deleted", "error", err)
		return
	}
	l.catalog.inspect(f, func(c *contents) {
		tail := max(c.damaged-(c.End-c.Intact), 0)
		c.size -= tail
		c.damaged -= tail
	})
}

// truncate shortens a file to size, if it is longer. That is not synced.
func (d directory) truncate(name string, size int64) error {
	if info, err := d.fs.Stat(d.join(name)); err != nil || info.Size() <= size {
		return err
	}
	f, err := d.fs.OpenReadWrite(d.join(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer f.Close()
	if f.Fd() != vfs.InvalidFd {
		return unix.Ftruncate(int(f.Fd()), size)
	}
	// A file system in memory can only replace it.
	kept, err := io.ReadAll(io.NewSectionReader(f, 0, size))
	if err != nil {
		return err
	}
	return d.replace(name, kept)
}
