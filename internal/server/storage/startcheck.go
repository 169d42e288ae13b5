package storage

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Open believes the sidecars, and the scrub may take its whole period to reach a file. Yet a status with no
// problem says that the next disk may be lost. So the files that a start has reason to doubt are
// read at once, at full speed, and are a problem until then:
//
//   - Those that were written to, replaced or copied since the Store last knew them to be good.
//     A sidecar's modification time is a stamp, made from the change time that its log file
//     had then. No program can set a change time. Stamps are compared only for equality, so the
//     clock may be wrong, and one that a power cut loses costs only a check.
//   - The newest, up to startCheckBytes, which is all of a small log.
//
// Open reads all the other files that can't be made again.

// stampOffset keeps a copy, which gives both files the same time, from seeming stamped.
const stampOffset = -time.Minute

// stampFor returns the stamp for f as it is now, or zero if the file system has no change times.
func (l *recordLog) stampFor(f *file) time.Time {
	var info unix.Stat_t
	if !l.hasFileTimes || unix.Stat(l.dir.join(f.logName), &info) != nil {
		return time.Time{}
	}
	return time.Unix(info.Ctim.Unix()).Add(stampOffset)
}

func (l *recordLog) hasStamp(f *file, stamp time.Time) bool {
	if !l.hasFileTimes {
		return true
	}
	info, err := os.Stat(l.dir.join(f.sidecarName))
	return err == nil && info.ModTime().Equal(stamp)
}

// setStamp needs f's work lock.
func (l *recordLog) setStamp(f *file, stamp time.Time) {
	if !stamp.IsZero() && !l.hasStamp(f, stamp) {
		_ = os.Chtimes(l.dir.join(f.sidecarName), time.Time{}, stamp) // If this fails, the next start checks the file.
	}
}

// doubted has the files that are still to be checked.
type doubted struct {
	wake signal

	mu    sync.Mutex
	queue []*file
	// left also counts those whose result the node has yet to hear of.
	left int
}

func (d *doubted) add(f *file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue, d.left = append(d.queue, f), d.left+1
	d.wake.notify()
}

func (d *doubted) take() (f *file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.queue) > 0 {
		f, d.queue = d.queue[0], d.queue[1:]
	}
	return f
}

func (d *doubted) done() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.left--
}

// doubtNewest is for Open.
func (l *recordLog) doubtNewest() {
	budget := l.startCheckBytes
	for _, f := range slices.Backward(l.catalog.list()) {
		if budget <= 0 {
			return
		}
		// Each file takes a few reads, however small it is.
		l.catalog.inspect(f, func(c *contents) { budget -= max(c.size, directBytes) })
		if f.believed {
			l.doubted.add(f)
		}
	}
}

// doubtPacks counts the packs as one more file, until they have all been looked at.
func (s *Store) doubtPacks() {
	if l := s.records; !l.packs.dir.isMissing() {
		l.doubted.left++
		end := l.packs.nextID
		s.background.Go(func() {
			if l.packs.checkAfterStart(end) {
				l.deliver(l.doubted.done)
			}
		})
	}
}

func (s *Store) runStartCheck() {
	for {
		select {
		case <-s.records.doubted.wake:
			s.records.checkDoubted()
		case <-s.closing:
			return
		}
	}
}

func (l *recordLog) checkDoubted() {
	reader := new(fileReader)
	for f := l.doubted.take(); f != nil; f = l.doubted.take() {
		for !l.check(f, reader, l.countScrubbed) {
			if !l.sleep(rereadRest) {
				return
			}
		}
		// Between turns, so that no status has neither this problem nor the damage that was found.
		l.deliver(l.doubted.done)
	}
}

func (d *doubted) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.left
}
