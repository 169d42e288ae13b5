package epochstore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// When many links fail, two replicas that can talk may be far from the epoch store. This
// file carries their closes there, and the map back, over whatever links are left.

// detour returns the member that is nearest to a leader, and how many links are between that one and the leader.
//
// News of a leader's death takes a while to reach everyone, and meanwhile nodes would each
// offer the other a way. So only one that has long been without the store looks for a detour.
func (s *Store) detour() (next shardmap.NodeID, hops int) {
	if s.host.Now()-s.availableAt < timing.DetourAfter {
		return 0, 0
	}
	// Nodes that count on each other count up to this, which no real way is as long as.
	hops = len(s.host.Map.Members) - 1
	for _, m := range s.view().Members {
		if m.ID != s.host.ID() && m.Reachable && m.Answering && m.Said.Hops > 0 && m.Said.Hops < hops {
			next, hops = m.ID, m.Said.Hops
		}
	}
	return next, hops
}

// hops is what the node says as peer.Health.Hops, if it is not linked to a leader itself.
func (s *Store) hops() int {
	if s.relay() != 0 {
		return 2
	}
	if next, hops := s.detour(); next != 0 {
		return hops + 1
	}
	return 0
}

// HasDetour reports whether a store that is not Available seems to have a quorum, some way off.
// That is less sure, so it is worth sealing only a shard whose appends are waiting.
func (s *Store) HasDetour() bool {
	next, _ := s.detour()
	return next != 0
}

// tellSilentWriters sends the map to the members that have kept a shard through a long silence.
// A close can get through just as links fail, and leave the writer that it names with no way to
// ask for the map. A link that works only towards that node is enough to tell it.
func (s *Store) tellSilentWriters(now time.Duration) {
	if now-s.toldAt < timing.UnaskedMapGap {
		return
	}
	s.toldAt = now
	for _, m := range s.view().Members {
		writes := func(shard *shardmap.Shard) bool { return shard.Open().Writer() == m.Replica() }
		if m.Boot != 0 && !m.Reachable && m.Silence > timing.UnaskedMapGap && slices.ContainsFunc(s.host.Map.Shards, writes) {
			s.host.To(m.Addr, peer.Control).Map = s.encodedMap()
		}
	}
}

func (s *Store) onUnaskedMap(encoded []byte) {
	if m, err := shardmap.Decode(encoded); err == nil {
		s.consider(m)
	}
}
