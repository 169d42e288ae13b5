package api

import "time"

// StreamsMachine is the state machine that has the trims. The others are the operations on streams, for a Command.
const (
	StreamsMachine = "streams"
	// OpTrimStream takes an offset, as a uvarint, and removes the stream's events below it.
	OpTrimStream   = "streams.trim"
	OpDeleteStream = "streams.delete"
	// OpListStreams is a look-up by prefix. It takes a ListStreamsRequest's after and limit, and gives a ListStreamsResponse.
	OpListStreams = "streams.list"
	// OpStreamHead is a look-up that gives, as its revision, the if_next with which an append would now succeed.
	// Its end is the offset after the stream's last record, even if that is a deletion.
	OpStreamHead = "streams.head"
	// OpUnsureTrims is a look-up of the trims and deletions that a recovery has left out, and that would still remove something.
	// It takes an offset to begin at, as a uvarint. Each entry's data is such an offset too, below which it asked to
	// remove events. The answer's revision is where the next page begins, or 0.
	OpUnsureTrims = "streams.unsure"
	// OpUnsureChanges is the same for the changes of groups and fences that it has left out. Each entry's
	// data is an UnsureChange, and then the lock of a fence.
	OpUnsureChanges = "state.unsure"
	// OpRemoved is a look-up of what is left of removed events and of deletions, for a backup. It takes the offsets to
	// begin and end at, as uvarints, and gives floors. The answer's revision is where the next page begins.
	OpRemoved = "streams.removed"
	// OpInheritTrim gives a stream a head and a trim, as if all its events had been trimmed. Only a restore sends it.
	OpInheritTrim = "streams.inherit"
	// InheritNoHead and InheritNoTrim are arguments by which it gives only one of the two.
	InheritNoHead, InheritNoTrim = "\x01", "\x02"
)

const (
	// MaxShardTrimBytes bounds what a shard remembers of trimmed and deleted streams. Each takes TrimBytes more than its name.
	MaxShardTrimBytes = 4 << 20
	TrimBytes         = 64
	// SpareTrimBytes is room beyond that for namespaces which have under a quarter as much, so that one can't keep the others from erasing.
	SpareTrimBytes = 1 << 20
	// HeadsKeptFor is how long a conditional append stays exact after retention has removed the stream's last event.
	HeadsKeptFor = 30 * 24 * time.Hour
	// MaxListedStreams is the most streams in one page of a listing.
	MaxListedStreams = 10_000
)

// An UnsureChange says what an unsure record asked of a group or a fence.
type UnsureChange byte

// The changes that a recovery doesn't carry out as they were asked.
const (
	UnsureGroupDeletion UnsureChange = iota + 1
	UnsureGroupReset
	UnsureStreamFenceRemoval
	UnsureCursorFenceRemoval
)
