package storage

import (
	"time"
)

// Stats counts what a Store has done since it was opened.
type Stats struct {
	// Syncs counts the log's batches, and SyncTime is what writing and syncing
	// them took.
	Syncs    uint64
	SyncTime time.Duration
	// WrittenBytes is the size of those batches.
	WrittenBytes uint64
	// Damage counts the times that a file was found damaged.
	Damage        uint64
	ScrubbedBytes uint64
	// PackedBytes counts the records that were moved from the log into packs.
	PackedBytes uint64
	// UnpackedBytes is the size of the closed log files that now wait for that.
	UnpackedBytes uint64
}

// Stats returns the Store's counters.
func (s *Store) Stats() Stats {
	return Stats{
		Syncs:         s.syncs.Load(),
		SyncTime:      time.Duration(s.syncNanos.Load()),
		WrittenBytes:  s.writtenBytes.Load(),
		Damage:        s.damage.Load(),
		ScrubbedBytes: s.scrubbedBytes.Load(),
		PackedBytes:   s.packedBytes.Load(),
		UnpackedBytes: s.unpackedBytes.Load(),
	}
}
