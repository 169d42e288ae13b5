package storage

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/disk"
	"github.com/harborline/tideline/internal/record"
)

// runJanitor does the log's slow chores, off the path of appends.
func (s *Store) runJanitor() {
	ticker := time.NewTicker(s.tick)
	defer ticker.Stop()
	cooled := time.Now()
	for {
		select {
		case <-s.janitorWake:
		case <-ticker.C:
		case <-s.closing:
			return
		}
		if floors := s.records.floors.Load(); floors != nil {
			s.records.drop(*floors)
		}
		s.records.saveSidecars()
		s.measure()
		if time.Since(cooled) >= s.mapFor {
			s.records.handles.cool()
			cooled = time.Now()
		}
	}
}

// measure brings Usage up to date.
func (s *Store) measure() {
	logBytes, excess := s.records.measure(s.space.maxBytes)
	_, checkpointBytes := s.checkpoints.list()
	s.space.update(logBytes+checkpointBytes, excess)
}

// drop deletes the files that have only records below their shards' floors.
func (l *recordLog) drop(floors []disk.Floor) {
	floor := func(s *span) disk.Floor {
		if int(s.Shard) < len(floors) {
			return floors[s.Shard]
		}
		return disk.Floor{}
	}
	needed := func(s *span) bool { return !floor(s).Above(s.Epoch, s.To) }
	expiring := func(s *span) bool { return floor(s).Above(s.Epoch, s.From+1) }

	// On a quiet node the active file would never fill, and so never go.
	if f := l.active.Load(); f != nil {
		var due bool
		l.catalog.inspect(f, func(c contents) {
			due = slices.ContainsFunc(c.spans, expiring) &&
				(time.Since(f.created) >= l.minFileAge || !slices.ContainsFunc(c.spans, needed))
		})
		if due {
			l.closeIfActive(f)
		}
	}

	// A file in which nothing could be read may yet prove readable, so it goes
	// only together with a newer one.
	newerWent := false
	for _, f := range slices.Backward(l.catalog.list()) {
		f.work.Lock()
		goes := f != l.active.Load()
		l.catalog.inspect(f, func(c contents) {
			goes = goes && !slices.ContainsFunc(c.spans, needed) && (len(c.spans) > 0 || newerWent)
		})
		if goes && !l.isClosing() {
			newerWent = true
			l.attempt(func() error { return l.delete(f) })
		}
		f.work.Unlock()
	}
}

// delete removes a closed file. It needn't be synced: a file that comes back
// after a crash holds true records, and goes again.
func (l *recordLog) delete(f *file) error {
	f.deleted, f.index = true, nil
	l.catalog.removeFile(f)
	// Closing before the removal leaves the slow freeing of blocks to this
	// goroutine, outside any lock. Closing after catches readers that were late.
	l.handles.forget(f.logName, f.sidecarName)
	defer l.handles.forget(f.logName, f.sidecarName)
	// The sidecar goes first, so that one without a log file means damage.
	if err := l.dir.remove(f.sidecarName); err != nil {
		return err
	}
	return l.dir.remove(f.logName)
}

// measure returns the log's size and, if that is over a limit other than 0, the
// floors that would let enough of its oldest files go.
func (l *recordLog) measure(limit uint64) (size uint64, excess map[record.ShardID]record.Offset) {
	for _, f := range slices.Backward(l.catalog.list()) {
		l.catalog.inspect(f, func(c contents) {
			if size += uint64(c.size); limit == 0 || size <= limit {
				return
			}
			if excess == nil {
				excess = make(map[record.ShardID]record.Offset)
			}
			for _, s := range c.spans {
				excess[s.Shard] = max(excess[s.Shard], s.To)
			}
		})
	}
	return size, excess
}
