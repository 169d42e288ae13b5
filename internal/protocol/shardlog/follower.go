package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
)

// This file is a follower's side of an append. What it takes goes to its disk
// as the writer's own records do, in replicate.go.

const (
	// maxEarlyRuns bounds what a shard holds for an epoch that it hasn't heard
	// of, and maxUnsyncedBytes what waits for a slow disk. Beyond them records
	// are dropped, and the writer sends them again.
	maxEarlyRuns     = 256
	maxUnsyncedBytes = 128 << 20
)

type earlyRun struct {
	from    peer.Sender
	message peer.Replicate
}

// onReplicate takes the next records of an unsealed epoch from its writer, and no others.
func (s *Shard) onReplicate(from peer.Sender, m peer.Replicate) {
	run := m.Run
	if run.Epoch > s.segment.Epoch {
		if len(s.early) < maxEarlyRuns {
			s.log.Count(coverage.RunBeforeMap)
			m.Run.Records = slices.Clone(run.Records) // The envelope's list is used again.
			s.early = append(s.early, earlyRun{from, m})
		}
		return
	}
	if !s.accepts(from, peer.At{Shard: s.ID, Epoch: run.Epoch}) {
		return
	}
	end := s.window.end()
	if run.First <= end && end < run.End() && s.log.unsyncedBytes < maxUnsyncedBytes {
		s.window.add(run.Epoch, run.Records[end-run.First:])
		s.log.dirty.add(s)
	}
	if gap := run.First > end; gap || m.Poll {
		s.acknowledge(gap)
	}
	s.learnCommit(m.Commit)
}

// accepts reports whether this node is an unsealed follower of the sender in
// that epoch. If it has sealed the epoch it says so, and nothing else: recovery
// may have lengthened its tail, which would mislead the writer.
func (s *Shard) accepts(from peer.Sender, at peer.At) bool {
	if at.Epoch < s.segment.Epoch || at.Epoch <= s.sealed {
		e := s.log.To(from.Addr, peer.Control)
		e.Deposed = append(e.Deposed, at)
		return false
	}
	return s.isReplica && at == s.at() && from.Replica() == s.segment.Writer()
}

func (s *Shard) acknowledge(gap bool) {
	s.require(s.open(), "a sealed follower acknowledges nothing")
	ack := peer.Ack{At: s.at(), Synced: s.synced}
	if gap {
		ack.Gap, ack.Tail = true, s.window.end()
	}
	e := s.log.ToNode(s.segment.Writer().Node, peer.Replication)
	e.Acks = append(e.Acks, ack)
}
