package epochstore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A handover puts the node's map ahead of Raft: see shardmap/handover.go. Only memory holds the
// difference. If every node forgets it, a recovery of the old epoch arrives at the same close.

// TakeUp gives the node a map with those of the handovers that are news to it.
func (s *Store) TakeUp(handovers []shardmap.Handover) {
	if m := s.host.Map.WithHandovers(handovers); m != s.host.Map && s.err == nil {
		s.host.Map = m
		s.onMap()
	}
}

// withHandovers has a command first record the handovers by which this node is ahead. It may be about
// the epochs that they began, and an offset of one of those must not enter the map while the epoch
// before is open there: a recovery would take it for a committed offset of that epoch.
func (s *Store) withHandovers(c shardmap.Command) shardmap.Command {
	var closes []shardmap.Close
	for _, h := range s.handoversFor(c) {
		closes = append(closes, h.Close())
	}
	c.Closes = append(closes, c.Closes...)
	return c
}

// handoversFor leaves out those of the shards that a command is known not to concern.
func (s *Store) handoversFor(c shardmap.Command) []shardmap.Handover {
	handovers := s.host.Map.Handovers()
	if len(handovers) == 0 || !isByShard(c) {
		return handovers
	}
	concerned := map[record.ShardID]bool{}
	for _, closing := range c.Closes {
		// The close that records a handover needs no other.
		concerned[closing.Shard] = concerned[closing.Shard] || closing.Epoch >= s.host.Map.Shards[closing.Shard].Open().Epoch
	}
	for _, p := range c.Plans {
		concerned[p.Shard] = true
	}
	for _, p := range c.Progress {
		concerned[p.Shard] = true
	}
	return slices.DeleteFunc(handovers, func(h shardmap.Handover) bool { return !concerned[h.Shard] })
}

// An epochOf is one epoch of one shard.
type epochOf struct {
	shard record.ShardID
	epoch record.Epoch
}

// repeatHandovers proposes those again that have waited for long enough. The first proposal may have been lost.
func (s *Store) repeatHandovers(now time.Duration) {
	earlier := s.unrecorded
	s.unrecorded = map[epochOf]timing.Repeat{}
	var due []shardmap.Handover
	for _, h := range s.host.Map.Handovers() {
		began := epochOf{h.Shard, h.Next.Epoch}
		repeat, seen := earlier[began]
		if !seen {
			repeat.Sent(now)
		} else if repeat.Due(now, s.patienceWith(h)) {
			repeat.Sent(now)
			due = append(due, h)
		}
		s.unrecorded[began] = repeat
	}
	if len(due) > 0 {
		s.host.Count(coverage.HandoverRepeated)
		s.RecordHandovers(due)
	}
}

// patienceWith leaves a handover to the replicas of its epoch, whose checkpoints wait for it, unless they seem unable.
func (s *Store) patienceWith(h shardmap.Handover) time.Duration {
	if _, replica := h.Next.On(s.host.ID()); replica {
		return timing.AskGap
	}
	return timing.OthersRecordAfter
}

// RecordHandovers proposes the closes of handovers.
func (s *Store) RecordHandovers(handovers []shardmap.Handover) {
	var c shardmap.Command
	for _, h := range handovers {
		c.Closes = append(c.Closes, h.Close())
	}
	if len(c.Closes) > 0 {
		s.Propose(c)
	}
}
