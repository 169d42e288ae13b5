// Package stamp names the points that an append and a failover pass, so that their waits can be split into stages.
//
// A stamp has no time: whoever takes it reads a clock. Records are sampled by their offset, so
// every replica and the client agree on the sample, and nothing is added to a message or a disk.
package stamp

import "github.com/harborline/tideline/internal/protocol/record"

// A Point is a place on the way of a record, or a step of a shard's change of epoch.
type Point uint8

// The points of a record, in order.
const (
	// Read is when the writer's node has taken the request from its socket.
	Read Point = iota
	Numbered
	// Each replica passes these four: a turn gives the record to the log, its batch begins, that is synced, and a turn learns so.
	Stored
	SyncBegan
	Synced
	SyncSeen
	// The writer commits it on learning of its own sync, or of a follower's.
	CommittedBySync
	CommittedByAck
	// Answered is when its acknowledgement is encoded for the socket.
	Answered
	// RecordPoints counts the above.
	RecordPoints
)

// The steps of a change of epoch, in order. All but the last may be repeated.
const (
	Sealing = RecordPoints + iota
	TailSafe
	CloseProposed
	// CloseAtLeader is when the epoch store's leader gives the close to Raft.
	CloseAtLeader
	// EpochEntered is stamped by the new writer.
	EpochEntered
)

// Every is how many records there are for each that is stamped.
const Every = 64

// Sampled reports whether the record at an offset is stamped.
func Sampled(offset record.Offset) bool { return offset%Every == 0 }

// A Stamp says that a record has reached a point. That of a step has no Offset.
type Stamp struct {
	Point  Point
	Shard  record.ShardID
	Epoch  record.Epoch
	Offset record.Offset
}

// A Sink takes stamps as they happen, from any goroutine, and must not block. A nil Sink ignores them.
type Sink func(Stamp)

// Records stamps the sample of the records from one offset to just below another.
func (sink Sink) Records(p Point, shard record.ShardID, epoch record.Epoch, from, to record.Offset) {
	if sink == nil {
		return
	}
	for offset := (from + Every - 1) / Every * Every; offset < to; offset += Every {
		sink(Stamp{p, shard, epoch, offset})
	}
}

// Step stamps a step in the ending of an epoch, or its entering.
func (sink Sink) Step(p Point, shard record.ShardID, epoch record.Epoch) {
	if sink != nil {
		sink(Stamp{Point: p, Shard: shard, Epoch: epoch})
	}
}
