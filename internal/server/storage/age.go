package storage

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A limit on retained bytes gives up the first files, and with them all earlier
// records of their shards on every node. So a file's place must follow the age of
// its records, and not the time at which they reached this disk. A live file is
// numbered with the time at which it was begun, and a backfilled one with the time
// at which its newest records were written on a peer.

const (
	// A backfilled run may join a file of records that are a little older, or each
	// small repair would leave a file of its own. A little is this share of the
	// time that the log covers, and at least minAgeSlack.
	ageSlackShare = 64
	minAgeSlack   = 100 * time.Millisecond
)

// A clock counts microseconds since 1970. It reads the wall clock only once, and
// never runs behind a file's number, so the time of day can't reorder the files.
type clock struct {
	started time.Time
	origin  uint64
}

func startClock(newestFile uint64) clock {
	now := time.Now()
	return clock{started: now, origin: max(micros(now.Sub(time.Unix(0, 0))), newestFile+1)}
}

func (c clock) now() uint64 { return c.origin + micros(time.Since(c.started)) }

// ago returns the time that was age before now.
func (c clock) ago(age time.Duration) uint64 {
	now := c.now()
	return now - min(micros(age), now)
}

func micros(d time.Duration) uint64 { return uint64(max(d.Microseconds(), 0)) }

// age returns how long ago a record was first written, to within about a file. No
// record is newer than the number of the file after its own.
func (l *recordLog) age(key logfile.Segment, offset record.Offset) time.Duration {
	s, held := l.catalog.find(key, offset)
	if !held || s.file == l.live.active.Load() {
		return 0
	}
	next, ok := l.catalog.numberAfter(s.file.number)
	if !ok {
		return 0
	}
	now := l.clock.now()
	return time.Duration(now-min(next, now)) * time.Microsecond
}

// writeBackfill writes and syncs a run whose records were all written by the given time.
func (l *recordLog) writeBackfill(run record.Run, writtenBy uint64) error {
	slack := l.ageSlack()
	// The peer's clock may have jumped. Records are never older than those before them.
	if before := l.catalog.fileBefore(run); before != nil {
		writtenBy = max(writtenBy, before.number+1)
	}
	if writtenBy > l.lastBackfill+slack {
		l.closeIfActive(l.backfill.active.Load())
	} else if l.lastBackfill > 0 {
		// A peer gives one age for a whole file of its own. Repair goes backwards, so of
		// two files that seem as old, the later has the older records.
		writtenBy = min(writtenBy, l.lastBackfill-1)
	}
	if l.backfill.active.Load() == nil {
		l.lastBackfill = writtenBy
	}
	return l.writeBatch(&l.backfill, []record.Run{run}, writtenBy)
}

func (l *recordLog) ageSlack() uint64 {
	now := l.clock.now()
	oldest, ok := l.catalog.numberAfter(0)
	if !ok {
		oldest = now
	}
	return max((now-min(oldest, now))/ageSlackShare, micros(minAgeSlack))
}
