// Package disk is what the protocol asks of a node's disk. Package storage
// provides it with real files, and the simulator with hostile memory.
package disk

import "github.com/harborline/tideline/internal/protocol/record"

// A Disk is used only in the node's turns, and no method blocks. Each done
// runs later, in a turn too, never during the call. There are no errors:
// a failed write or sync stops the node, and damaged data is simply absent.
// Neither side modifies a slice that it has passed or been passed.
//
// Whatever a Disk reports after it opens is synced.
type Disk interface {
	WAL
	History
	Packs
	Checkpoints
	RaftStore
	Health
	Note
}

// A WAL is the write-ahead log that all shards share. What it has synced, History holds.
type WAL interface {
	// Append queues a run for the log. A run is kept or lost whole. It may
	// overlap earlier runs of its epoch, with the same records, or leave a gap.
	// A crash loses only a suffix of the runs that were queued.
	// It keeps the records, but not the list of them, which the caller may use again.
	Append(run record.Run)
	// Sync calls done once every run queued so far is synced, in order of call.
	Sync(done func())
	// TestSync is Sync, but writes and syncs something even if no run is queued, and so
	// takes as long as the disk would over a run.
	TestSync(done func())
}

// Checkpoints keeps each shard's state at one offset.
type Checkpoints interface {
	// SaveCheckpoint atomically replaces a shard's checkpoint with one that
	// covers the records below next. A shard has one save under way at most.
	SaveCheckpoint(shard record.ShardID, next record.Offset, data []byte, done func())
	// RetireCheckpoint leaves the shard without a checkpoint, but keeps the file for an operator
	// if it can. It counts as a save.
	RetireCheckpoint(shard record.ShardID, done func())
	// DeleteCheckpoint is RetireCheckpoint, but keeps nothing.
	DeleteCheckpoint(shard record.ShardID, done func())
	// LoadCheckpoint gives the shard's checkpoint, or nil if it has no good one.
	LoadCheckpoint(shard record.ShardID, done func(data []byte))
	// Checkpointed returns the next of the shard's synced checkpoint, or 0 if
	// it has none or that one is known to be damaged.
	Checkpointed(shard record.ShardID) record.Offset
	// SetsAside counts the sets of checkpoints that earlier members of this cluster have left on the disk. It never falls.
	SetsAside() int
	// LoadSetAside gives a shard's checkpoint in one of those, or nil if it has no good one.
	LoadSetAside(set int, shard record.ShardID, done func(data []byte))
}

// Identity is who a data directory belongs to.
type Identity struct {
	// Node is random, and is synced when an empty directory is first opened.
	Node uint64
	// Cluster is 0 until the node has founded or joined one.
	Cluster uint64
	// New is true only in the boot that drew Node.
	New bool
}

// A RaftStore keeps who the node is, and its part of the epoch store.
type RaftStore interface {
	Identity() Identity
	// SaveCluster syncs the cluster's id.
	SaveCluster(cluster uint64, done func())
	// RaftLog returns the items that SaveRaft had left when the disk opened.
	// Damage shortens it to a prefix, or leaves an earlier state of it.
	RaftLog() [][]byte
	// SaveRaft syncs an item, after the others or, with replace, atomically in
	// their stead. One save is under way at most. It doesn't wait for the log.
	SaveRaft(item []byte, replace bool, done func())
}
