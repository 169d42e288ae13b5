package storage

import (
	"fmt"
	"io"
	"time"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	scrubBytesPerSecond = 50 << 20
	// After a pass, the scrub rests this many times as long as the pass took.
	scrubRestFactor = 4
)

// runScrub reads everything from the device now and then, so that damage to data that nobody
// asks for is found while the other copies are still good.
func (s *Store) runScrub() {
	for rest := s.scrubDelay; s.sleep(rest); {
		began := time.Now()
		s.identity.scrub()
		if why := s.raft.scrub(); why != nil {
			s.metadata.submit(func() { s.attempt(func() error { return s.raft.rebuild(why) }) })
		}
		shards, _ := s.checkpoints.list()
		for _, shard := range shards {
			if !s.paceScrub(len(s.checkpoints.load(s.checkpoints.dir.onDevice(), shard))) {
				return
			}
		}
		reader := new(fileReader)
		s.records.scrubGroups(reader)
		for _, f := range s.records.damagedFirst() {
			// What was just written has had no time to rot.
			if began.Sub(f.created) >= s.scrubRest && !s.isClosing() {
				s.records.scrub(f, reader)
			}
		}
		rest = max(s.scrubRest, scrubRestFactor*time.Since(began))
	}
}

// damagedFirst lists the files, and begins with those whose records may only seem to be lost.
func (l *recordLog) damagedFirst() []*file {
	var damaged, others []*file
	for _, f := range l.catalog.list() {
		l.catalog.inspect(f, func(c *contents) {
			if l.awaitsRepair(c) {
				damaged = append(damaged, f)
			} else {
				others = append(others, f)
			}
		})
	}
	return append(damaged, others...)
}

// paceScrub accounts for n bytes, and returns false if the Store is closing.
func (e *env) paceScrub(n int) bool {
	return e.countScrubbed(n) && e.sleep(time.Duration(n)*time.Second/scrubBytesPerSecond)
}

// countScrubbed is paceScrub at full speed.
func (e *env) countScrubbed(n int) bool {
	e.scrubbedBytes.Add(uint64(n))
	return !e.isClosing()
}

func (l *recordLog) scrub(f *file, reader *fileReader) { l.check(f, reader, l.paceScrub) }

// check sees that a file still has the batches that the catalog expects. It reports
// whether the catalog is now known to be right about it.
func (l *recordLog) check(f *file, reader *fileReader, pace func(n int) bool) (checked bool) {
	stamp := l.stampFor(f) // The check says nothing of a later change.
	var want logfile.Extent
	f.work.Lock()
	generation, saved := f.generation, f.index == nil
	l.catalog.inspect(f, func(c *contents) { want = c.Extent })
	f.work.Unlock()

	err := l.scrubBatches(f, reader, want, saved, pace)
	if err == nil && saved {
		var size int64
		_, size, err = reader.checkSidecar(l.dir.onDevice(), f)
		pace(int(size))
	}
	if isUnreadable(err) && !l.isClosing() {
		l.reindex(f, generation, err)
	}
	f.work.Lock()
	defer f.work.Unlock()
	if f.deleted || f.generation != generation {
		return true
	}
	if err == nil && saved && !l.isClosing() {
		l.setStamp(f, stamp)
	}
	return err == nil
}

// scrubBatches opens the file by name, since a handle would outlive its removal.
func (l *recordLog) scrubBatches(f *file, reader *fileReader, want logfile.Extent, whole bool, pace func(n int) bool) error {
	r, size, err := l.dir.onDevice().open(f.logName)
	if err != nil {
		if want.Intact == 0 {
			return nil // Its loss is already known.
		}
		return err
	}
	defer r.Close()
	if !whole {
		size = min(size, want.End)
	}
	return compareExtents(reader.Scan(pacedReader{r, l.env, pace}, size, f.salt, func(logfile.Batch) {}), want)
}

func compareExtents(found, want logfile.Extent) error {
	if found != want {
		return fmt.Errorf("%w: %d bytes are intact, not %d", logfile.ErrDamaged, found.Intact, want.Intact)
	}
	return nil
}

// A pacedReader reads at the rate that pace allows, and not at all once the Store is closing.
type pacedReader struct {
	r    io.ReaderAt
	env  *env
	pace func(n int) bool
}

func (p pacedReader) ReadAt(b []byte, pos int64) (int, error) {
	if p.env.isClosing() {
		return 0, io.ErrClosedPipe
	}
	n, err := p.r.ReadAt(b, pos)
	p.pace(n)
	return n, err
}
