package shardmap

import (
	"math"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A state that has gone on without lost records may have gone back, and nothing that is left says where. Nor does
// anything say which locks those records granted, or for how long. So the shard is in doubt about both from its fork
// on, and shard/unconfirmed.go refuses what rests on them. All of this needs api.ClusterVersionCertain.

// Doubts names each kind of doubt by the version of the map with its fork, or has 0 for none.
type Doubts struct {
	// State lasts until an operator takes the values, fences, groups and streams as they are.
	State uint64 `cbor:"1,keyasint,omitempty"`
	// Locks lasts until every holder from before the loss has had to stop.
	Locks uint64 `cbor:"2,keyasint,omitempty"`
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
		all = Doubts{max(all.State, s.Doubts.State), max(all.Locks, s.Doubts.Locks)}
	}
	return all
}

// HasEnded reports whether to end some doubts would change nothing.
func (m *Map) HasEnded(ended Doubts) bool {
	return !slices.ContainsFunc(m.Shards, func(s *Shard) bool { return s.Doubts.without(ended) != s.Doubts })
}

// GivenUp says that a shard has given records up since its last fork. Its state may have applied them all, and then needs none.
type GivenUp struct {
	// OutwaitedThrough is the last epoch in which a fork finds no holder of a lock running, by the operator's word, or 0.
	OutwaitedThrough record.Epoch `cbor:"1,keyasint,omitempty"`
}

// noteGivenUp follows an order that gives up some of a shard's records.
func (m *Map) noteGivenUp(s *Shard, locksOutwaited bool) {
	switch {
	case m.ClusterVersion() < api.ClusterVersionCertain:
	case !locksOutwaited:
		s.GivenUp = &GivenUp{}
	case m.endsOnAGuess(s):
		s.GivenUp = &GivenUp{math.MaxInt64}
	default: // If its state still has those records, it goes on renewing their locks.
		s.GivenUp = &GivenUp{s.Open().Epoch}
	}
}

// beginDoubts is for a shard's next fork. One that a new writer only repeats begins none.
func (m *Map) beginDoubts(s *Shard, f Fork) {
	if s.GivenUp == nil && !s.losesMore(f) {
		return
	}
	if s.GivenUp == nil || f.Epoch > s.GivenUp.OutwaitedThrough {
		s.Doubts.Locks = m.Version
	}
	s.Doubts.State, s.GivenUp = m.Version, nil
}

// losesMore reports whether f skips records that the last fork didn't. Those were in checkpoints that have since gone.
func (s *Shard) losesMore(f Fork) bool {
	var harmless record.Ranges
	for _, r := range slices.Concat(s.Skipped, s.Inherited, record.Ranges{s.Fork.passed()}) {
		harmless = harmless.Add(r)
	}
	return f.Epoch != s.Fork.Epoch && slices.ContainsFunc(harmless.Gaps(f.passed()), s.Lost.Overlaps)
}

func (m *Map) endDoubts(ended Doubts) {
	for id, s := range m.Shards {
		if left := s.Doubts.without(ended); left != s.Doubts {
			m.edit(record.ShardID(id)).Doubts = left
		}
	}
}
