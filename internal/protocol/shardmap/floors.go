package shardmap

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Each shard has a floor for each namespace, below which that namespace's events are gone.
// Retention (retention.go) and quotas raise them, and the horizon is the lowest.

var noFloors = record.Floors{{}}

// Floors returns where each namespace's retained events begin, in the order of Map.Namespaces.
func (s *Shard) Floors() record.Floors {
	if s.floors == nil {
		return noFloors
	}
	return s.floors
}

// Floors returns those of one shard.
func (m *Map) Floors(shard record.ShardID) record.Floors { return m.Shards[shard].Floors() }

func (s *Shard) agedBy() []record.Offset {
	if s.AgedBy == nil {
		return []record.Offset{s.Aged}
	}
	return s.AgedBy
}

// setAged takes an offset for each namespace, and keeps the slice.
func (m *Map) setAged(s *Shard, aged []record.Offset) {
	for i := range aged {
		if leap, inside := s.LeapOver(aged[i]); inside { // A floor becomes a cursor.
			aged[i] = leap.Offsets.To
		}
	}
	if s.Aged = slices.Max(aged); m.Table != nil {
		s.AgedBy = aged
	}
	m.moveHorizon(s)
}

func (m *Map) moveHorizon(s *Shard) {
	s.Horizon = min(slices.Min(s.agedBy()), s.Saved)
	s.floors = m.floorsOf(s)
	s.prune(s.Base())
	s.dropExpiredVolumes()
	if m.ClusterVersion() >= api.ClusterVersion4 {
		s.dropOldLeaps()
	}
}

func (m *Map) floorsOf(s *Shard) record.Floors {
	if m.Table == nil && s.Horizon == 0 {
		return nil
	}
	table := m.Namespaces()
	floors := make(record.Floors, len(table))
	for i, aged := range s.agedBy() {
		floors[i] = record.Floor{Prefix: table[i].Prefix, Offset: max(min(aged, s.Saved), s.Horizon)}
	}
	return floors
}

// floorsFollow says which stream's floor is lower than it was, or returns nil.
func (s *Shard) floorsFollow(old *Shard) error {
	is, was := s.Floors(), old.Floors()
	for i, floor := range is {
		before := was[min(i, len(was)-1)]
		if before.Prefix != floor.Prefix {
			before = was[was.Index([]byte(floor.Prefix))]
		}
		if floor.Offset < before.Offset {
			return fmt.Errorf("the floor of %q has fallen from %d to %d", floor.Prefix, before.Offset, floor.Offset)
		}
	}
	return nil
}
