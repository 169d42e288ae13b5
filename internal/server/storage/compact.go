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
// So is one that is largely trimmed, since to trim the rest could leave too little history.

const (
	// leastWaste is the share of a file that is worth writing the rest again for.
	leastWaste = 1.0 / 64
	// leastTrimmed is that share for trimmed records. With less in every file, an Excess has history to spare.
	leastTrimmed = 1 - leastKept
	// usualTrimmed is the share of the limit that trimmed records may take before any file is
	// rewritten for them. Replicas' files end at different records, so the oldest always has some.
	usualTrimmed = leastTrimmed / 2
)

// compact frees a file's waste, if the log is over a limit other than 0, and reports whether it has. It
// then rests for as long as that took, which leaves the disk to appends half of the time.
func (l *recordLog) compact(limit uint64, floors []disk.Floor) bool {
	began := time.Now()
	if limit == 0 || began.Before(l.compactAt) {
		return false
	}
	defer func() { l.compactAt = time.Now().Add(time.Since(began)) }()
	files := l.wasteful(limit, floors)
	if files == nil || l.isClosing() {
		return false
	}
	if f, generation, err := l.rewrite(floors, files...); isDamage(err) {
		l.reindex(f, generation, err)
	}
	return files[0].deleted // Only the janitor sets it.
}

// wasteful returns the files to rewrite next, as one.
func (l *recordLog) wasteful(limit uint64, floors []disk.Floor) []*file {
	files := l.catalog.list()
	if l.sizeWith(files) <= limit {
		return nil
	}
	files = slices.DeleteFunc(files, l.isActive)
	if f := l.mostWasteful(files, floors); f != nil {
		return []*file{f}
	}
	return l.oldestTrimmed(files, limit, floors)
}

// oldestTrimmed returns the first files that are largely trimmed, if trimmed records take more room than usual.
func (l *recordLog) oldestTrimmed(files []*file, limit uint64, floors []disk.Floor) []*file {
	trimmed, total, kept := make(map[*file]float64), 0.0, l.keptShards()
	for shard, floor := range floors {
		if kept.has(record.ShardID(shard)) {
			l.catalog.between(record.ShardID(shard), disk.Floor{}, floor, func(f *file, bytes float64) bool {
				trimmed[f], total = trimmed[f]+bytes, total+bytes
				return true
			})
		}
	}
	if total < usualTrimmed*float64(limit) {
		return nil
	}
	return l.gather(files, trimmed)
}

// gather takes the first file that is largely trimmed, after the one before it if that is small. Each would
// otherwise leave a small file, for as long as a quiet shard's records are retained. While little is left of
// them it takes the next such files too, since a rewrite for each would not keep up with the appends.
func (l *recordLog) gather(files []*file, trimmed map[*file]float64) (chosen []*file) {
	var read, left float64
	small := leastTrimmed * float64(l.fileBytes)
	for _, f := range files {
		var size float64
		var sound bool
		l.catalog.inspect(f, func(c *contents) { size, sound = float64(c.size), c.spans > 0 && !l.awaitsRepair(c) })
		switch {
		case sound && trimmed[f] >= leastTrimmed*size:
			chosen, read, left = append(chosen, f), read+size, left+size-trimmed[f]
			if read >= float64(l.gatherBytes) || left >= small {
				return chosen
			}
		case read > 0:
			return chosen
		case sound && size < small:
			chosen, left = []*file{f}, size
		default:
			chosen, left = nil, 0
		}
	}
	if read == 0 {
		return nil
	}
	return chosen
}

func (l *recordLog) mostWasteful(files []*file, floors []disk.Floor) (worst *file) {
	kept, most := l.keptShards(), leastWaste
	for _, f := range files {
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

// isSplittable reports whether a file is well over the usual size, and not just by one large batch.
func (l *recordLog) isSplittable(f *file) (splittable bool) {
	l.catalog.inspect(f, func(c *contents) { splittable = c.Intact > 2*l.fileBytes && !f.isPiece })
	return splittable
}

func (l *recordLog) roomToRewrite(bytes int64) uint64 {
	return uint64(bytes+min(bytes, 2*l.fileBytes)) + maxLastRoom
}

// A piece is a file that a rewrite makes.
type piece struct {
	id    fileID
	data  []byte
	index logfile.Index
}

// rewrite replaces some neighbouring closed files by one of the first's age, with only the records that the floors need. A large
// file becomes several, of which the later ones are dated by its end.
// A crash may leave both, but never neither. If it can't read a file, it returns that.
func (l *recordLog) rewrite(floors []disk.Floor, files ...*file) (unread *file, generation int, err error) {
	var largest int64 // About the most that is left, since gather takes many only if little is.
	var awaitsRepair bool
	for _, f := range files {
		f.work.Lock()
		defer f.work.Unlock()
		if f.deleted {
			return nil, 0, nil
		}
		l.catalog.inspect(f, func(c *contents) { largest, awaitsRepair = max(largest, c.Intact), awaitsRepair || l.awaitsRepair(c) })
	}
	if awaitsRepair {
		return nil, 0, nil // The damage was found after the file was chosen.
	}
	if free, err := l.dir.fs.GetDiskUsage(l.dir.path); err == nil && free.AvailBytes < l.roomToRewrite(largest) {
		return nil, 0, nil
	}
	var pieces []*piece
	splits := largest > 2*l.fileBytes
	for _, f := range files {
		err := l.readIntact(f, func(b logfile.Batch) {
			if runs := neededRuns(b, floors); len(runs) > 0 {
				if len(pieces) == 0 || splits && pieces[len(pieces)-1].index.End >= l.fileBytes {
					pieces = append(pieces, &piece{id: fileID{files[0].number, rand.Uint64()}, data: make([]byte, 0, min(largest, 2*l.fileBytes))})
				}
				p := pieces[len(pieces)-1]
				batch := logfile.Encode(nil, p.id.salt, p.index.End, runs)
				p.index.Add(batch, nil)
				p.data = append(p.data, batch.Bytes...)
			}
		})
		if err != nil {
			return f, f.generation, err
		}
	}
	end, ok := l.catalog.endOf(files[len(files)-1])
	if !ok {
		end = l.clock.now()
	}
	for i := 1; i < len(pieces); i++ {
		pieces[i].id.number = max(end-min(end, uint64(len(pieces)-i)), files[0].number)
	}
	l.attempt(func() error { return l.swap(files, pieces) })
	return nil, 0, nil
}

// readIntact visits a file's batches, and fails unless they are all that the catalog knows of.
func (l *recordLog) readIntact(f *file, visit func(logfile.Batch)) error {
	var want logfile.Extent
	if l.catalog.inspect(f, func(c *contents) { want = c.Extent }); want.Intact == 0 {
		return nil
	}
	r, size, err := l.dir.open(f.logName)
	if err != nil {
		return err
	}
	defer r.Close()
	if logfile.Scan(r, size, f.salt, visit) != want {
		return logfile.ErrDamaged
	}
	return nil
}

// swap syncs the pieces before it deletes the old files. Without room for that, it leaves those as they are.
func (l *recordLog) swap(old []*file, pieces []*piece) error {
	for i, p := range pieces {
		if err := l.dir.replace(p.id.stem()+logSuffix, p.data); isNoRoom(err) {
			for _, made := range pieces[:i] {
				_ = l.dir.remove(made.id.stem() + logSuffix) // One that stays has true records.
			}
			return nil
		} else if err != nil {
			return err
		}
	}
	for _, p := range pieces {
		fresh := newFile(p.id)
		fresh.backfilled, fresh.isPiece = old[0].backfilled, true
		l.note.set(fileKey(p.id), uint64(p.index.End))
		fresh.work.Lock()
		l.catalog.addFile(fresh)
		err := l.saveSidecar(fresh, &p.index, p.index.End)
		if fresh.work.Unlock(); err != nil {
			return err
		}
	}
	for _, f := range old {
		if err := l.delete(f, len(old) <= gentleFiles); err != nil {
			return err
		}
	}
	return nil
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
