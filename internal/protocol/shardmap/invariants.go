package shardmap

import (
	"errors"
	"fmt"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Follows says why m can't be a later version of old, or returns nil. Every node
// checks each map that it takes up.
func (m *Map) Follows(old *Map) error {
	if m.Cluster != old.Cluster || len(m.Shards) != len(old.Shards) {
		return errors.New("the cluster or its number of shards has changed")
	}
	if m.Term > old.Term+raftMargin/2 {
		return nil // The epoch store was rebuilt, perhaps from a map that was older than old.
	}
	if m.ClusterVersion() < old.ClusterVersion() {
		return fmt.Errorf("the cluster version has gone back from %d to %d", old.ClusterVersion(), m.ClusterVersion())
	}
	for id, s := range m.Shards {
		if s == old.Shards[id] {
			continue
		}
		if was := old.Shards[id].Open(); old.IsAhead(record.ShardID(id)) {
			if is, _, kept := s.Segment(was.Epoch); kept && len(is.Replicas) > 0 && (is.Start != was.Start || is.Writer() != was.Writer()) {
				return fmt.Errorf("shard %d: a handover began %v, and the map has %v", id, was, is)
			}
		}
		if err := s.follows(old.Recorded().Shards[id]); err != nil {
			return fmt.Errorf("shard %d: %w", id, err)
		}
	}
	return nil
}

func (s *Shard) follows(old *Shard) error {
	was, is := old.Open(), s.Open()
	if is.Epoch < was.Epoch || is.Start < was.Start {
		return fmt.Errorf("epoch %d from %d comes after epoch %d from %d", is.Epoch, is.Start, was.Epoch, was.Start)
	}
	if same, _, kept := s.Segment(was.Epoch); kept && same.Start != was.Start {
		return fmt.Errorf("the start of epoch %d has moved from %d to %d", was.Epoch, was.Start, same.Start)
	}
	if s.Start() > s.Saved {
		return fmt.Errorf("the epochs below %d are forgotten, with checkpoints at %d", s.Start(), s.Saved)
	}
	if s.Horizon < old.Horizon || s.Horizon > s.Saved {
		return fmt.Errorf("the horizon has moved from %d to %d, with checkpoints at %d", old.Horizon, s.Horizon, s.Saved)
	}
	return s.floorsFollow(old)
}
