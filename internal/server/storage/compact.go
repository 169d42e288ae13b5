package storage

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// Damaged bytes, and the records of shards that the node doesn't keep, move no horizon
// (excess.go). So they would hold the log over its limit for as long as the history
// that shares their files is retained. Instead, such a file is written again without them.

// leastWaste is the share of a file that is worth writing the rest again for.
const leastWaste = 1.0 / 64

// compact frees the most wasteful file's waste, if the log is over a limit other than 0. It
// then rests for as long as that took, which leaves the disk to appends half of the time.
func (l *recordLog) compact(limit uint64, floors []disk.Floor) {
	began := time.Now()
	if limit == 0 || began.Before(l.compactAt) {
		return
	}
	defer func() { l.compactAt = time.Now().Add(time.Since(began)) }()
	if f := l.mostWasteful(limit, floors); f != nil && !l.isClosing() {
		if generation, err := l.rewrite(f, floors); isDamage(err) {
			l.reindex(f, generation, err)
		}
	}
}

func (l *recordLog) mostWasteful(limit uint64, floors []disk.Floor) (worst *file) {
	files, size := l.catalog.list(), uint64(0)
	for _, f := range files {
		l.catalog.inspect(f, func(c *contents) { size += uint64(c.size) })
	}
	if size <= limit {
		return nil
	}
	kept, most := l.keptShards(), leastWaste
	for _, f := range slices.DeleteFunc(files, l.isActive) {
		l.catalog.inspect(f, func(c *contents) {
			if share := c.waste(kept, floors) / float64(max(c.size, 1)); share >= most && !l.awaitsRepair(c) {
				worst, most = f, share
			}
		})
	}
	return worst
}

// awaitsRepair reports whether a file's damaged bytes must stay: they may be the last copy, and yet prove readable.
// One that can't be opened has no known size, and so no bytes that count as damaged.
func (l *recordLog) awaitsRepair(in *contents) bool {
	return (in.damaged > 0 || in.spans == 0) && l.sound.finding.Load() != 0
}

// waste returns about how much of a file is damaged, or is of shards that are not kept and may go.
// Trimmed history counts too if only those shards keep the file, since no trim of this node's frees it.
func (in *contents) waste(kept keptShards, floors []disk.Floor) float64 {
	var released, trimmed int64
	var hasHistory, hasOthers bool
	for _, p := range in.parts {
		mayGo := floorOf(floors, p.shard).Above(p.last.epoch, p.last.offset+1)
		switch isKept := kept.has(p.shard); {
		case isKept && mayGo:
			trimmed += int64(p.bytes)
		case isKept:
			hasHistory = true
		case mayGo:
			released, hasOthers = released+int64(p.bytes), true
		default:
			hasOthers = true
		}
	}
	if hasHistory || !hasOthers {
		trimmed = 0
	}
	return float64(in.damaged) + in.room(released+trimmed)
}

// rewrite replaces a closed file by one of the same age, with only the records that the floors
// need. A crash may leave both, but never neither. It returns an error if it can't read f.
func (l *recordLog) rewrite(f *file, floors []disk.Floor) (generation int, err error) {
	f.work.Lock()
	defer f.work.Unlock()
	var want logfile.Extent
	var awaitsRepair bool
	l.catalog.inspect(f, func(c *contents) { want, awaitsRepair = c.Extent, l.awaitsRepair(c) })
	if awaitsRepair {
		return f.generation, nil // The damage was found after the file was chosen.
	}
	if free, err := l.dir.fs.GetDiskUsage(l.dir.path); err == nil && free.AvailBytes < uint64(2*want.Intact)+maxLastRoom {
		return f.generation, nil
	}
	fresh := newFile(fileID{f.number, rand.Uint64()})
	fresh.backfilled = f.backfilled
	data, index := make([]byte, 0, want.Intact), new(logfile.Index)
	if want.Intact > 0 {
		r, size, err := l.dir.open(f.logName)
		if err != nil {
			return f.generation, err
		}
		defer r.Close()
		found := logfile.Scan(r, size, f.salt, func(b logfile.Batch) {
			if runs := neededRuns(b, floors); len(runs) > 0 {
				batch := logfile.Encode(nil, fresh.salt, index.End, runs)
				index.Add(batch, nil)
				data = append(data, batch.Bytes...)
			}
		})
		if found != want {
			return f.generation, logfile.ErrDamaged
		}
	}
	l.attempt(func() error { return l.swap(f, fresh, data, index) })
	return f.generation, nil
}

// swap syncs fresh before it deletes old. Without room for that, it leaves old as it is.
func (l *recordLog) swap(old, fresh *file, data []byte, index *logfile.Index) error {
	if len(data) > 0 {
		if err := l.dir.replace(fresh.logName, data); isNoRoom(err) {
			return nil
		} else if err != nil {
			return err
		}
		fresh.work.Lock()
		defer fresh.work.Unlock()
		l.catalog.addFile(fresh)
		if err := l.saveSidecar(fresh, index, index.End); err != nil {
			return err
		}
	}
	return l.delete(old, true)
}

// neededRuns returns a batch's records that are not below their floors. They alias the batch.
func neededRuns(b logfile.Batch, floors []disk.Floor) (runs []record.Run) {
	b.Walk(func(shard record.ShardID, e record.Entry, _ int64) {
		if floorOf(floors, shard).Above(e.Epoch, e.Offset+1) {
			return
		}
		if n := len(runs); n == 0 || runs[n-1].Shard != shard || runs[n-1].Epoch != e.Epoch || runs[n-1].End() != e.Offset {
			runs = append(runs, record.Run{Shard: shard, Epoch: e.Epoch, First: e.Offset})
		}
		last := &runs[len(runs)-1]
		last.Records = append(last.Records, e.Record)
	})
	return runs
}
