package history

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// IncompleteShards counts the shards of which this node should keep the history, and lacks some
// that a peer may be able to give it. While it is not 0, wiping another node may destroy a last copy.
//
// Another node's state never adds to it. Copies that a temporary home makes for an absent member
// are left out, or one death would make every survivor unready. So is what no member has.
func (h *History) IncompleteShards() (shards int) {
	h.forgetLosses()
	for _, s := range h.shards {
		if s.keeps() && !s.Info().IsTemporaryHome(h.ID()) && s.isIncomplete() {
			shards++
		}
	}
	return shards
}

func (s *Shard) isIncomplete() bool {
	// Repair looks only at the epochs that are closed, or that this node is a replica of.
	if open := s.Info().Open(); !s.IsHome() || !s.replica.Progress().IsReplica && len(open.Replicas) < shardmap.Copies {
		return true
	}
	gaps, more := s.likelyGaps()
	if slices.ContainsFunc(gaps, func(g gap) bool { return !s.isKnownLost(g) }) {
		return true
	}
	stateIsLost := slices.ContainsFunc(s.all.losses, func(seen seenLoss) bool { return seen.Shard == s.ID && seen.in == 0 })
	return !stateIsLost && (more || s.LacksCheckpoint() || s.lacksState())
}

// isKnownLost reports whether every member has lately said that it has no record of a gap.
func (s *Shard) isKnownLost(g gap) bool {
	return slices.ContainsFunc(s.all.losses, func(seen seenLoss) bool {
		return seen.Shard == s.ID && seen.in == g.epoch && seen.Range.From <= g.From && g.To <= seen.Range.To
	})
}
