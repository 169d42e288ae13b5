package placement

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// WriterZones are those whose nodes should write, such as the ones near the clients. Empty is all of them.
// The other nodes come last among a shard's homes, so they write it only while no preferred one can.
type WriterZones []string

func (z WriterZones) prefers(m *shardmap.Map, id shardmap.NodeID) bool {
	if len(z) == 0 {
		return true
	}
	return slices.ContainsFunc(m.Members, func(n shardmap.Member) bool { return n.ID == id && slices.Contains(z, n.Zone) })
}

// order returns a copy of homes with the preferred ones first, and how many at its front may change places with each other.
func (z WriterZones) order(m *shardmap.Map, homes []shardmap.NodeID) (ordered []shardmap.NodeID, eligible int) {
	ordered = slices.Clone(homes)
	slices.SortStableFunc(ordered, func(a, b shardmap.NodeID) int { return prefer(z.prefers(m, a), z.prefers(m, b)) })
	if eligible = slices.IndexFunc(ordered, func(id shardmap.NodeID) bool { return !z.prefers(m, id) }); eligible <= 0 {
		eligible = len(ordered)
	}
	return ordered, eligible
}

// reorders returns those that put the preferred homes first. They need no measure of load.
func (z WriterZones) reorders(m *shardmap.Map) (plan []shardmap.Reorder) {
	for id := 0; id < len(m.Shards) && len(z) > 0; id++ {
		if homes, _ := z.order(m, m.Shards[id].Homes); !slices.Equal(homes, m.Shards[id].Homes) {
			plan = append(plan, shardmap.Reorder{Shard: record.ShardID(id), Homes: homes})
		}
	}
	return plan
}
