package shardlog

import (
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/tally"
)

// This file turns syncs into a commit. The writer counts its own and those that
// its followers acknowledge, and then tells the followers.

func (s *Shard) onSynced(epoch record.Epoch, tail record.Offset) {
	if epoch != s.segment.Epoch || !s.open() {
		return
	}
	if s.synced = tail; s.writer != nil {
		s.advanceCommit()
	} else {
		s.acknowledge(false)
	}
}

func (s *Shard) onAck(from peer.Sender, ack peer.Ack) {
	f := s.follower(from, ack.At)
	if f == nil || !s.open() || ack.Synced > s.tail {
		return
	}
	f.synced = max(f.synced, ack.Synced)
	if ack.Gap && !f.rewound && f.synced <= ack.Tail && ack.Tail < f.sent {
		s.log.Count(tally.Rewound)
		f.sent, f.rewound = ack.Tail, true
		s.log.dirty.add(s)
	}
	s.advanceCommit()
}

// advanceCommit commits what any two replicas have synced.
func (s *Shard) advanceCommit() {
	first, second := s.synced, s.segment.Start
	for i := range s.writer.followers {
		synced := s.writer.followers[i].synced
		first, second = max(first, synced), max(second, min(first, synced))
	}
	if second > s.commit {
		s.commit = second
		s.log.untold.add(s)
		s.applyWindow()
	}
}

// tellCommits tells followers of commits that no later record has carried.
func (l *Log) tellCommits() {
	l.untold.drain(func(s *Shard) {
		if !s.Serving() {
			return
		}
		for i := range s.writer.followers {
			if f := &s.writer.followers[i]; f.told < s.commit {
				s.send(f, false)
			}
		}
	})
}

func (s *Shard) learnCommit(commit record.Offset) {
	s.commit = max(s.commit, commit)
	s.applyWindow()
}
