package shardmap

import (
	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A state that has gone on without lost records may have gone back, and nothing that is left says where. Nor does
// anything say which locks those records granted, or for how long. So the shard is in doubt about both from its fork
// on, and node/unsure.go refuses what rests on them. All of this needs api.ClusterVersionCertain.

// Doubts names each kind of doubt by the version of the map that gave the records up, or has 0 for none.
type Doubts struct {
	// State lasts until an operator takes the values, fences, groups and streams as they are.
	State uint64 `cbor:"1,keyasint,omitempty"`
	// Locks lasts until every holder from before the loss has had to stop.
	Locks uint64 `cbor:"2,keyasint,omitempty"`
}

func (d Doubts) with(other Doubts) Doubts {
	return Doubts{max(d.State, other.State), max(d.Locks, other.Locks)}
}

// without returns those that are later than the ended ones, so that a late command covers no further loss.
func (d Doubts) without(ended Doubts) Doubts {
	if d.State <= ended.State {
		d.State = 0
	}
	if d.Locks <= ended.Locks {
		d.Locks = 0
	}
	return d
}

// Doubts returns the latest that any shard has.
func (m *Map) Doubts() (all Doubts) {
	for _, s := range m.Shards {
		all = all.with(s.Doubts)
	}
	return all
}

// DoubtsState reports whether a shard's state from before its fork may be wrong.
func (m *Map) DoubtsState(s *Shard) bool {
	if s.Doubts.State != 0 {
		return true
	}
	// A recovery in an earlier cluster version leaves only its pin.
	return s.Fork.Epoch > s.RebuiltIn && m.UnconfirmedRecovery() != 0
}

// HasEnded reports whether to end some doubts would change nothing.
func (m *Map) HasEnded(ended Doubts) bool {
	for _, s := range m.Shards {
		if !s.hasEnded(ended) {
			return false
		}
	}
	return true
}

func (s *Shard) hasEnded(ended Doubts) bool {
	return s.Doubts.without(ended) == s.Doubts && s.DueDoubts.without(ended) == s.DueDoubts
}

// expectDoubts is for a shard whose records are being given up. Its state may have applied them all, and then never forks.
func (m *Map) expectDoubts(s *Shard, locksOutwaited bool) {
	if m.ClusterVersion() < api.ClusterVersionCertain {
		return
	}
	if s.DueDoubts = (Doubts{State: m.Version}); !locksOutwaited {
		s.DueDoubts.Locks = m.Version
	}
}

func (m *Map) endDoubts(ended Doubts) {
	for id, s := range m.Shards {
		if !s.hasEnded(ended) {
			s = m.edit(record.ShardID(id))
			s.Doubts, s.DueDoubts = s.Doubts.without(ended), s.DueDoubts.without(ended)
		}
	}
}
