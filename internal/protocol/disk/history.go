package disk

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// History is the records that a disk holds: reading them, taking copies from peers, and letting them go.
type History interface {
	// Held returns the offsets of an epoch that are synced and not known to be
	// damaged. The caller may keep the result.
	Held(shard record.ShardID, epoch record.Epoch) record.Ranges
	// HeldFrom is Held for an epoch and all later ones, in order.
	HeldFrom(shard record.ShardID, epoch record.Epoch) []record.Stretch
	// Read answers q from what is held. Damage that it meets leaves Held, in
	// whole runs, before done is called. So a page that gets nowhere means one of two things. If Held
	// lacks the record, this disk has lost it or never had it. If Held still has it, it is only
	// unavailable, and a later read may succeed. A fault that may pass must never shorten Held,
	// since records that no member holds are reported as lost.
	Read(q record.Query, done func(record.Page))
	// Skim asks q about one stretch after another, and counts those at the front that are wholly
	// held and have no match. It may stop at any of them, so it says nothing about the next.
	Skim(q record.Query, stretches []record.Stretch, done func(passed int))
	// Backfill syncs a run of old records that repair has copied from a peer, and
	// then calls done. They were all first written at least age ago. The disk keeps
	// them apart from new records, so that their room is free when they expire.
	// Backfills are not ordered with appends, and one is under way at most.
	Backfill(run record.Run, age time.Duration, done func())
	// Age returns how long ago, at least, a held record was first written: here if
	// it was appended, or on a peer if it was backfilled. It is measured by Clock, and
	// is 0 if the disk can't tell. Ages only decide what is copied and what is Excess first.
	Age(shard record.ShardID, epoch record.Epoch, offset record.Offset) time.Duration
	// Clock returns the time by which the disk dates its records. It is no wall clock, and
	// may stand still while the disk is closed, but stays ahead of the dates that it gave.
	Clock() time.Duration
	// AdvanceClock moves Clock on to a peer's, if it is behind. All disks thereby agree on
	// a record's age, however long each was closed.
	AdvanceClock(to time.Duration)
	// Drop lets the disk delete each shard's records below its floor. floors is
	// indexed by shard.
	Drop(floors []Floor)
	// Keep says, by shard, whose records are history. Until it is called, all are. Once Usage
	// counts the call, the disk deletes nothing more by floors that had been replaced before it.
	Keep(shards []bool)
}

// A Floor is the position of the first record of a shard that is still needed.
type Floor struct {
	Epoch  record.Epoch
	Offset record.Offset
}

// Above reports whether an epoch's records below end may go. All of an earlier
// epoch's may: any at or above Offset lie past its closed end.
func (f Floor) Above(epoch record.Epoch, end record.Offset) bool {
	return epoch < f.Epoch || end <= f.Offset
}

// Raise returns the lowest floor, from f up, that is above an epoch's records below end.
func (f Floor) Raise(epoch record.Epoch, end record.Offset) Floor {
	if epoch > f.Epoch || (epoch == f.Epoch && end > f.Offset) {
		return Floor{epoch, end}
	}
	return f
}
