package shardmap

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// coverForAway returns each shard's usual homes, with a temporary home in place of
// each member that is away, or disk that is replaced. No other home moves: a node that gave up a shard now
// would miss its records, and have to copy them when the absent member returned.
func (m *Map) coverForAway(usual [][]NodeID) [][]NodeID {
	p := m.newPlacement(Active)
	for _, homes := range usual {
		p.sets = append(p.sets, p.kept(homes))
	}
	for _, n := range slices.Concat(p.sets...) {
		p.load[n]++
	}
	// In a large cluster the shards of a copyset stay together, or the nodes that
	// cover would gain a partner for each shard.
	covers := map[[Copies]NodeID][]NodeID{}
	for shard, s := range m.Shards {
		present, copyset := len(p.sets[shard]), copysetOf(usual[shard])
		preferred := s.Homes
		if len(m.Members) > SmallCluster && covers[copyset] != nil {
			preferred = covers[copyset]
		}
		p.cover(shard, preferred)
		covers[copyset] = p.sets[shard][present:]
	}
	spreadWriters(p.sets)
	return p.sets
}

// cover completes a set. Unless that would crowd a zone, it takes the preferred
// nodes, which may have copied the history already.
func (p *placement) cover(set int, preferred []NodeID) {
	rank := func(n NodeID) int {
		if slices.Contains(preferred, n) {
			return 0
		}
		return 1
	}
	for len(p.sets[set]) < min(Copies, len(p.nodes)) {
		candidates := slices.DeleteFunc(slices.Clone(p.nodes), func(n NodeID) bool { return slices.Contains(p.sets[set], n) })
		best := slices.MinFunc(candidates, func(a, b NodeID) int {
			return cmp.Or(
				cmp.Compare(p.crowding(set, a, 0), p.crowding(set, b, 0)),
				cmp.Compare(rank(a), rank(b)),
				cmp.Compare(p.load[a], p.load[b]),
				cmp.Compare(Affinity(record.ShardID(set), a), Affinity(record.ShardID(set), b)))
		})
		p.sets[set] = append(p.sets[set], best)
		p.load[best]++
	}
}

// withHeirs returns a shard's usual homes, with a temporary home in place of each
// that an operator has since removed or drained: it has copied the history already.
// The place of a replaced disk is left for its successor.
func (m *Map) withHeirs(s *Shard) []NodeID {
	homes := slices.Clone(s.usualHomes())
	heirs := slices.DeleteFunc(slices.Clone(s.Homes), func(n NodeID) bool { return slices.Contains(homes, n) })
	for i, home := range homes {
		member, _ := m.Member(home)
		tombstone, gone := m.Tombstone(home)
		leaving := member.State == Draining || (gone && !tombstone.Replaced)
		if leaving && len(heirs) > 0 {
			homes[i], heirs = heirs[0], heirs[1:]
		}
	}
	return homes
}
