package shardmap

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A Swap has two shards exchange their homes, to even out the disks. Each node stays a home of as many shards,
// with the same partners, and each shard keeps its zones. So no later change of members has a reason to undo it.
type Swap struct {
	Shards [2]record.ShardID `cbor:"1,keyasint"`
	// Homes are those that each has beforehand, in any order.
	Homes [2][]NodeID `cbor:"2,keyasint"`
}

// hasHomes reports whether a shard's homes are these, and none is temporary.
func (m *Map) hasHomes(id record.ShardID, homes []NodeID) bool {
	return m.HasShard(id) && m.Shards[id].Usual == nil && len(homes) == Copies && copysetOf(m.Shards[id].Homes) == copysetOf(homes)
}

// Swapped reports whether the map has a swap's result.
func (m *Map) Swapped(s Swap) bool {
	return m.hasHomes(s.Shards[0], s.Homes[1]) && m.hasHomes(s.Shards[1], s.Homes[0])
}

// RefusesSwap says why a swap would do nothing, or returns "".
func (m *Map) RefusesSwap(s Swap) string {
	switch {
	case m.Limited:
		return "a node has had --max-bytes, and one at that limit would delete history to make room for a new shard"
	case slices.ContainsFunc(m.Members, func(n Member) bool { return n.State != Active }):
		return "a member is away or draining"
	case !m.hasHomes(s.Shards[0], s.Homes[0]) || !m.hasHomes(s.Shards[1], s.Homes[1]):
		return "the shards' homes have changed"
	}
	return ""
}

func (m *Map) swap(s Swap) {
	if m.RefusesSwap(s) == "" && s.Shards[0] != s.Shards[1] {
		a, b := m.edit(s.Shards[0]), m.edit(s.Shards[1])
		a.Homes, b.Homes = inOrderOf(a.Homes, b.Homes, 0), inOrderOf(b.Homes, a.Homes, 0)
	}
}
