package epochstore

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/shardmap"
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
	for _, h := range s.host.Map.Handovers() {
		closes = append(closes, h.Close())
	}
	c.Closes = append(closes, c.Closes...)
	return c
}

// repeatHandovers proposes the handovers again if one has waited since the last call. Its writer's proposal may have been lost.
func (s *Store) repeatHandovers() {
	earlier := s.unrecorded
	s.unrecorded = s.host.Map.Handovers()
	waits := func(h shardmap.Handover) bool {
		return s.host.Map.Recorded().Shards[h.Shard].Open().Epoch < h.Next.Epoch
	}
	if slices.ContainsFunc(earlier, waits) {
		s.host.Count(coverage.HandoverRepeated)
		s.RecordHandovers()
	}
}

// RecordHandovers proposes the closes of the handovers by which this node is ahead.
func (s *Store) RecordHandovers() { s.Propose(shardmap.Command{}) }
