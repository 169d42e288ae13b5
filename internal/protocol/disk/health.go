package disk

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Health says how full a disk is, and how far it can be trusted.
type Health interface {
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

// Usage says how much room the disk has.
type Usage struct {
	Bytes uint64
	// Packed is the size of the records that have been moved into packs since the disk was opened.
	Packed uint64
	// PacksWithin is the longest that a record waits for that.
	PacksWithin time.Duration
	// ReadingFor is how long the oldest read that has begun has been under way, or a save of a
	// checkpoint, which holds up reads, beyond what its size excuses.
	ReadingFor time.Duration
	// Full is set while only the room kept for the map and the registry is left.
	Full bool
	// RanOut is set for a few seconds after a write has found no room at all.
	RanOut bool
	// Low is set well before Full, and whenever Full is. Repair waits meanwhile, so
	// that copies of old records never take the room that new ones need.
	Low bool
	// LowRoom is how much lies between Low and Full, and LowUsed how much of that is gone.
	LowRoom, LowUsed uint64
	// Tight is set well before Low, and whenever Low is. Copies for a node that is away
	// wait meanwhile, so that they never take the room that this node's own repair needs.
	Tight bool
	// SetAside names, while the disk is Low, the directories whose data it has stopped
	// using, but leaves for an operator to delete.
	SetAside []string
	// Limit is the log's limit on retained bytes, or 0. LogBytes is the part of Bytes that it limits.
	Limit, LogBytes uint64
	// NearLimit is set while the log,
	// with all that is no history, is within an eighth of that or over it.
	// BeyondLimit is set while it is over by more than an eighth.
	NearLimit, BeyondLimit bool
	// Purging is set, on a disk with a limit, while the sizes may count many events that the last Removals' trims remove.
	Purging bool
	// Keeps counts the calls of Keep that this Usage goes by.
	Keeps int
	// Excess is set while the history is over the limit. History is the intact records, each once, of the shards
	// that the node keeps, since all nodes follow a trim, and nothing else on one disk may cost them
	// theirs. Excess has, for each such shard, the floor that Drop needs to get back under the limit, by
	// giving up the records that are oldest by Age. However wrong the ages are, these
	// floors leave three quarters of the limit, even if the log then stays over it.
	Excess map[record.ShardID]Floor
}

// Checks says how far a disk can tell that it still has what it was given. A device can
// rot just after any read, so the most that can be promised is how soon that is found.
type Checks struct {
	// Doubted counts the files that a start had reason to doubt, and that have yet to be read.
	Doubted int
	// Oldest is the longest that anything has gone since it was written or read from the device.
	Oldest time.Duration
	// Period is how long it may go.
	Period time.Duration
}

// Overdue reports whether damage may have gone unseen for longer than the period.
func (c Checks) Overdue() bool { return c.Oldest > c.Period }

// Problems says why the disk's copies can't be relied on, if they can't.
func (c Checks) Problems() (problems []string) {
	if c.Doubted > 0 {
		problems = append(problems, fmt.Sprintf("restarted, and still checking its log for damage (files left: %d): don't replace another disk yet", c.Doubted))
	}
	if c.Overdue() {
		problems = append(problems, fmt.Sprintf("the scrub is overdue: part of the disk was last checked %.0f s ago, and the period is %v."+
			" Don't replace another disk until it has caught up. If it doesn't, the disk is too slow: raise --scrub-period", c.Oldest.Seconds(), c.Period))
	}
	return problems
}
