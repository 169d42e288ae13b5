package disk

import (
	"slices"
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
	// Remove has the disk purge some of a shard's records, soon, and any such that it gets later. Their offsets stay in
	// Held, and reads find what a record.Thinner leaves of them. A later Removal takes the place of an earlier.
	Remove(shard record.ShardID, removal *record.Removal)
	// Refill puts records in the place of their stubs or holes, unless the last Removal removes them, and syncs that. They
	// must be held, and in order of offset. If done is given false, it may have left some out, and a later call may succeed.
	Refill(shard record.ShardID, entries []record.Entry, done func(all bool))
	// Reconcile refills, below an offset, the records that the disk has twice: once whole, and once as a stub or a hole.
	// A crash may leave such, and the disk may find them at any time until Checks has nothing Doubted. done is as for Refill.
	Reconcile(shard record.ShardID, below record.Offset, done func(all bool))
	// SaveRefilled replaces the node's account of its refills, and syncs that. A disk without room is left
	// with none, rather than wait. One save is under way at most.
	SaveRefilled(data []byte, done func())
	// Refilled returns the account that the disk had when it opened, or nil if it had no good one.
	Refilled() []byte
	// Streams gives the first names that may have an event in q's range which q's Removal spares, in order. It may give some that
	// have none, and fewer than the limit. It has left out none up to through, which is empty if there are no more.
	Streams(q StreamQuery, done func(names []string, through string, ok bool))
	// Sizes divides q's range into q.Limit equal parts, and gives about how many bytes of events each has in the namespace
	// with q's prefix, but for those that q's Removal removes. It may take long, and gives nil if it can't read them.
	Sizes(q StreamQuery, done func(bytes []uint64))
	// Keep says, by shard, whose records are history. Until it is called, all are. Once Usage
	// counts the call, the disk deletes nothing more by floors that had been replaced before it.
	Keep(shards []bool)
}

// A StreamQuery asks about the streams of a shard whose names have a prefix, and come after one.
type StreamQuery struct {
	Shard         record.ShardID
	Prefix, After string
	Range         record.Range
	Limit         int
	// Rough lets Sizes count all of a long history's records as the namespace's, and so read nothing.
	Rough bool
	// RoundUp has Sizes err on the high side, where it doesn't count exactly.
	RoundUp bool
	// Uncommitted has records that the disk holds from beyond their epochs' closed ends. Sizes leaves them out.
	Uncommitted []record.Stretch
	// Void has offsets without records. They take no room in the parts of Sizes, since one leap would fill nearly all.
	Void    Void
	Removal *record.Removal
}

// IsUncommitted reports whether a record is among Uncommitted.
func (q *StreamQuery) IsUncommitted(e record.Entry) bool {
	return slices.ContainsFunc(q.Uncommitted, func(s record.Stretch) bool {
		return s.Epoch == e.Epoch && s.Range.From <= e.Offset && e.Offset < s.Range.To
	})
}

// MayHaveUncommitted reports whether any of Uncommitted lies in a range of offsets.
func (q *StreamQuery) MayHaveUncommitted(r record.Range) bool {
	return slices.ContainsFunc(q.Uncommitted, func(s record.Stretch) bool { return s.Range.From < r.To && r.From < s.Range.To })
}

// Spread adds to sizes, which is an answer to Sizes, the part of a stream's events that counts. They have
// so many bytes, and are taken to lie evenly in a range.
func (q *StreamQuery) Spread(sizes []uint64, stream []byte, r record.Range, bytes uint64) {
	if q.Counts(stream) {
		q.SpreadFrom(sizes, q.Removal.StartOf(stream), r, bytes)
	}
}

// Counts reports whether a stream is in the namespace that Sizes is asked about.
func (q *StreamQuery) Counts(stream []byte) bool {
	floors := q.Removal.Floors
	return floors[floors.Index(stream)].Prefix == q.Prefix
}

// SpreadFrom is Spread for any records, of which those from start on count.
func (q *StreamQuery) SpreadFrom(sizes []uint64, start record.Offset, r record.Range, bytes uint64) {
	counted := r.Within(q.Range)
	first, last := q.Void.rank(r.From), q.Void.rank(r.To)
	before := func(at record.Offset) uint64 {
		return uint64(float64(bytes) * float64(at-first) / float64(last-first))
	}
	base, width := q.Void.rank(q.Range.From), q.width()
	for at, to := q.Void.rank(max(counted.From, start)), q.Void.rank(counted.To); at < to; {
		part := (at - base) / width
		end := min(base+(part+1)*width, to)
		sizes[part] += before(end) - before(at)
		at = end
	}
}

// width returns how many offsets each part of Sizes has, without the void ones.
func (q *StreamQuery) width() record.Offset {
	return (q.Void.rank(q.Range.To)-q.Void.rank(q.Range.From))/record.Offset(q.Limit) + 1
}

// PartStart returns where a part of Sizes begins. The last parts may lie beyond the range.
func (q *StreamQuery) PartStart(part int) record.Offset {
	return max(q.Range.From, q.Void.atRank(q.Void.rank(q.Range.From)+record.Offset(part)*q.width()))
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
