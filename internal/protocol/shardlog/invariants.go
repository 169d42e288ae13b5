package shardlog

import (
	"fmt"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The checks here stay on in production. One that fails is a bug, and the node
// stops: the cluster survives the loss of a node, but not one that answers wrongly.

// checkInvariants checks the order of a replica's offsets:
//
//	epoch's start <= synced <= tail <= window end
//
// and on the writer, for itself and for each follower:
//
//	commit <= tail < commit + skip     sent <= tail     follower's synced <= tail
//
// A follower can hear of a commit beyond its tail, and any replica can load a
// checkpoint from beyond it, so applied is not in the first line.
func (s *Shard) checkInvariants() {
	s.require(s.segment.Start <= s.synced && s.synced <= s.tail, "what is synced lies between the epoch's start and the tail")
	s.require(s.tail <= s.window.end(), "the disk is given only what is in the window")
	s.require(s.log.pendingBytes >= 0 && s.log.unsyncedBytes >= 0, "bytes are given back only once")
	if !s.Serving() {
		return
	}
	s.require(s.commit <= s.tail, "a writer commits only what it has stored")
	s.require(s.tail < s.commit+shardmap.EpochSkip, "a writer stores nothing at the next epoch's offsets")
	for i := range s.writer.followers {
		f := &s.writer.followers[i]
		s.require(f.sent <= s.tail && f.synced <= s.tail, "no follower is ahead of its writer")
	}
}

// require stops the node unless an invariant holds.
func (s *Shard) require(holds bool, invariant string) {
	if !holds {
		s.broken(invariant)
	}
}

func (s *Shard) broken(invariant string) {
	panic(fmt.Sprintf("broken invariant: %s: shard %d, epoch %d from %d, sealed %d, window %d to %d, tail %d, synced %d, commit %d, applied %d",
		invariant, s.ID, s.segment.Epoch, s.segment.Start, s.sealed, s.window.start, s.window.end(), s.tail, s.synced, s.commit, s.state.applied))
}
