package storage

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// The times of the scrub's checks are saved, or a node that restarts often would never get
// through its log. The file is:
//
//	wall clock (8) | for each log file: salt (8), age of its last check (8) | checksum (4)
//
// The wall clock only adds the time for which the Store was closed. If it jumps forwards meanwhile,
// the log is checked early. If it jumps back, that one stop is not counted. Without a good
// table, a file counts as unchecked since it was last written, so damage here loses nothing.
const scrubTimesName = "scrubbed"

const scrubTimeBytes = 16

func (l *recordLog) saveScrubTimes() error {
	dir, now := l.env.dir, time.Now()
	if l.space.isFull() || dir.isBroken(scrubTimesName) {
		return nil
	}
	b := le.AppendUint64(nil, uint64(now.UnixNano()))
	for _, f := range l.catalog.list() {
		b = le.AppendUint64(le.AppendUint64(b, f.salt), uint64(max(now.Sub(*f.checkedAt.Load()), 0)))
	}
	if err := dir.replace(scrubTimesName, logfile.Seal(b, 0, 0)); !isNoRoom(err) && !isNoDescriptor(err) {
		return err
	}
	return nil
}

// loadScrubTimes sets checkedAt for the files that Open found.
func (l *recordLog) loadScrubTimes() {
	now := time.Now()
	sealed, _ := l.env.dir.readFile(scrubTimesName)
	sinceSave, ages := decodeScrubTimes(sealed, now)
	for _, f := range l.catalog.list() {
		age, listed := ages[f.salt]
		// A file that the table lacks was begun after it was saved.
		if age += sinceSave; !listed {
			if info, err := l.dir.fs.Stat(l.dir.join(f.logName)); err == nil {
				age = max(age, now.Sub(info.ModTime()))
			}
		}
		f.checkedAt.Store(new(now.Add(-age)))
	}
}

// decodeScrubTimes returns how long ago a table was saved, and its ages by salt. A damaged one is empty.
func decodeScrubTimes(sealed []byte, now time.Time) (sinceSave time.Duration, ages map[uint64]time.Duration) {
	b, ok := logfile.Unseal(sealed, 0)
	if !ok || len(b)%scrubTimeBytes != 8 {
		return 0, nil
	}
	ages = make(map[uint64]time.Duration, len(b)/scrubTimeBytes)
	for entry := range slices.Chunk(b[8:], scrubTimeBytes) {
		ages[le.Uint64(entry)] = time.Duration(le.Uint64(entry[8:]))
	}
	return max(now.Sub(time.Unix(0, int64(le.Uint64(b)))), 0), ages
}
