package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/stamp"
)

// This file turns syncs into a commit. The writer counts its own and those that
// its followers acknowledge, and then tells the followers.

func (s *Shard) onSynced(epoch record.Epoch, tail record.Offset) {
	if epoch != s.segment.Epoch || !s.open() {
		return
	}
	s.require(s.synced <= tail, "syncs finish in order")
	s.stampRecords(stamp.SyncSeen, s.synced, tail)
	s.synced = tail
	if s.writer != nil {
		s.advanceCommit(stamp.CommittedBySync)
	} else {
		s.acknowledge(false)
	}
}

func (s *Shard) onAck(from peer.Sender, ack peer.Ack) {
	f := s.follower(from, ack.At)
	if f == nil || !s.open() || ack.Synced > s.tail {
		return
	}
	if ack.Synced > f.synced {
		f.noteSynced(ack.Synced)
		if f.sent < s.tail {
			s.log.dirty.add(s)
		}
	}
	if ack.Gap && !f.rewound && f.synced <= ack.Tail && ack.Tail < f.sent {
		s.log.Count(coverage.Rewound)
		f.rewind(ack.Tail)
		s.log.dirty.add(s)
	}
	s.advanceCommit(stamp.CommittedByAck)
}

// advanceCommit commits what any two replicas have synced.
func (s *Shard) advanceCommit(why stamp.Point) {
	tails := append(make([]record.Offset, 0, shardmap.Copies), s.synced)
	for i := range s.writer.followers {
		tails = append(tails, s.writer.followers[i].synced)
	}
	if commit := syncedOnTwo(tails); commit > s.commit {
		s.stampRecords(why, s.commit, commit)
		s.commit = commit
		s.checkInvariants()
		if s.tail < s.window.end() {
			s.log.dirty.add(s) // More may be storable now.
		}
		s.log.untold.add(s)
		s.applySoon()
	}
}

// syncedOnTwo returns the first offset that fewer than two replicas have synced. tails
// has one entry for each replica, silent ones included, and is sorted in place.
func syncedOnTwo(tails []record.Offset) record.Offset {
	slices.Sort(tails)
	return tails[len(tails)-2]
}

// tellCommits tells followers of commits that no later record has carried.
func (l *Log) tellCommits() {
	l.untold.drain(func(s *Shard) {
		if !s.Serving() {
			return
		}
		for i := range s.writer.followers {
			if f := &s.writer.followers[i]; f.told < s.commit && !f.waiting && s.canSend(f) {
				s.send(f, nil, false)
			}
		}
	})
}

func (s *Shard) learnCommit(commit record.Offset) {
	s.commit = max(s.commit, commit)
	s.applyInTime()
}
