// Package disk is what the protocol asks of a node's disk. Package storage
// provides it with real files, and the simulator with hostile memory.
package disk

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Identity is who a data directory belongs to.
type Identity struct {
	// Node is random, and is synced when an empty directory is first opened.
	Node uint64
	// Cluster is 0 until the node has founded or joined one.
	Cluster uint64
	// New is true only in the boot that drew Node.
	New bool
}

// Usage says how much room the disk has.
type Usage struct {
	Bytes uint64
	// ReadingFor is how long the oldest read that has begun has been under way.
	ReadingFor time.Duration
	// Full is set while only the room kept for the map and the registry is left.
	Full bool
	// Low is set well before Full, and whenever Full is. Repair waits meanwhile, so
	// that copies of old records never take the room that new ones need.
	Low bool
	// Tight is set well before Low, and whenever Low is. Copies for a node that is away
	// wait meanwhile, so that they never take the room that this node's own repair needs.
	Tight bool
	// SetAside names, while the disk is Low, the directories whose data it has stopped
	// using, but leaves for an operator to delete.
	SetAside []string
	// Limit is the log's limit on retained bytes, or 0.
	Limit uint64
	// NearLimit is set while the log,
	// with all that is no history, is within an eighth of that or over it.
	// BeyondLimit is set while it is over by more than an eighth.
	NearLimit, BeyondLimit bool
	// Keeps counts the calls of Keep that this Usage goes by.
	Keeps int
	// Excess is set while the history is over the limit. History is the intact records, each once, of the shards
	// that the node keeps, since all nodes follow a trim, and nothing else on one disk may cost them
	// theirs. Excess has, for each such shard, the floor that Drop needs to get back under the limit, by
	// giving up the records that are oldest by Age. However wrong the ages are, these
	// floors leave three quarters of the limit, even if the log then stays over it.
	Excess map[record.ShardID]Floor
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

// A Disk is used only in the node's turns, and no method blocks. Each done
// runs later, in a turn too, never during the call. There are no errors:
// a failed write or sync stops the node, and damaged data is simply absent.
// Neither side modifies a slice that it has passed or been passed.
//
// Whatever a Disk reports after it opens is synced.
type Disk interface {
	Identity() Identity
	// SaveCluster syncs the cluster's id.
	SaveCluster(cluster uint64, done func())

	// Append queues a run for the log. A run is kept or lost whole. It may
	// overlap earlier runs of its epoch, with the same records, or leave a gap.
	// A crash loses only a suffix of the runs that were queued.
	Append(run record.Run)
	// Sync calls done once every run queued so far is synced, in order of call.
	Sync(done func())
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
	// TestSync is Sync, but writes and syncs something even if no run is queued, and so
	// takes as long as the disk would over a run.
	TestSync(done func())
	// Held returns the offsets of an epoch that are synced and not known to be
	// damaged. The caller may keep the result.
	Held(shard record.ShardID, epoch record.Epoch) record.Ranges
	// HeldFrom is Held for an epoch and all later ones, in order.
	HeldFrom(shard record.ShardID, epoch record.Epoch) []record.Stretch
	// Read answers q from what is held. Damage that it meets leaves Held, in
	// whole runs, before done is called.
	Read(q record.Query, done func(record.Page))
	// Skim asks q about one stretch after another, and counts those at the front that are wholly
	// held and have no match. It may stop at any of them, so it says nothing about the next.
	Skim(q record.Query, stretches []record.Stretch, done func(passed int))
	// Drop lets the disk delete each shard's records below its floor. floors is
	// indexed by shard.
	Drop(floors []Floor)
	// Keep says, by shard, whose records are history. Until it is called, all are. Once Usage
	// counts the call, the disk deletes nothing more by floors that had been replaced before it.
	Keep(shards []bool)

	// SaveCheckpoint atomically replaces a shard's checkpoint with one that
	// covers the records below next. A shard has one save under way at most.
	SaveCheckpoint(shard record.ShardID, next record.Offset, data []byte, done func())
	// RetireCheckpoint leaves the shard without a checkpoint, but keeps the file for an operator
	// if it can. It counts as a save.
	RetireCheckpoint(shard record.ShardID, done func())
	// LoadCheckpoint gives the shard's checkpoint, or nil if it has no good one.
	LoadCheckpoint(shard record.ShardID, done func(data []byte))
	// Checkpointed returns the next of the shard's synced checkpoint, or 0 if
	// it has none or that one is known to be damaged.
	Checkpointed(shard record.ShardID) record.Offset

	// RaftLog returns the items that SaveRaft had left when the disk opened.
	// Damage shortens it to a prefix, or leaves an earlier state of it.
	RaftLog() [][]byte
	// SaveRaft syncs an item, after the others or, with replace, atomically in
	// their stead. One save is under way at most. It doesn't wait for the log.
	SaveRaft(item []byte, replace bool, done func())

	Usage() Usage
	// ScrubEvery has the disk read all that it holds, from the device, at least once in each period.
	ScrubEvery(period time.Duration)
	Checks() Checks

	// Damage is 0 unless the disk has lost data, in this boot or an earlier one, since
	// ClearDamage. Each finding gives it a new value. What a crash leaves half written
	// is not damage.
	Damage() uint64
	// LostRecords reports whether some of that damage was to the log of records.
	LostRecords() bool
	// MarkDamaged is a finding by the protocol. It is synced before any later SaveRaft is.
	MarkDamaged()
	// ClearDamage makes Damage 0, if it still has the given value and there is room to
	// sync that. Either way it calls done.
	ClearDamage(finding uint64, done func())
}
