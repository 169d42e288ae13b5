package shardmap

import (
	"cmp"
	"slices"
)

// Nodes batch by pair, so a node that shared shards with every other would send
// ever smaller batches as the cluster grew. A large cluster therefore uses only
// as many different sets of homes as it has nodes. Each node is in three of these
// copysets, and so has at most six partners.
//
// The map doesn't list the copysets: they are read back from the shards' homes.

// SmallCluster is the most members that can all be each other's partners.
const SmallCluster = 1 + Copies*(Copies-1)

// Partners returns the nodes that have work in common with id, as homes or as
// replicas of the same shard. In a small cluster that is taken to be all of them.
func (m *Map) Partners(id NodeID) map[NodeID]bool {
	partners := map[NodeID]bool{}
	if len(m.Members) <= SmallCluster {
		for _, member := range m.Members {
			partners[member.ID] = true
		}
		return partners
	}
	for _, s := range m.Shards {
		if _, replica := s.Open().On(id); !replica && !slices.Contains(s.Homes, id) {
			continue
		}
		for _, home := range s.Homes {
			partners[home] = true
		}
		for _, r := range s.Open().Replicas {
			partners[r.Node] = true
		}
	}
	return partners
}

// copysets returns count sets of homes to start from: those in use, less the ones
// that have lost the most members, or with empty ones added.
func (p *placement) copysets(shards [][]NodeID, count int) (sets [][]NodeID) {
	seen := map[[Copies]NodeID]bool{}
	for _, homes := range shards {
		key := copysetOf(homes)
		if !seen[key] {
			seen[key], sets = true, append(sets, p.kept(homes))
		}
	}
	slices.SortStableFunc(sets, func(a, b []NodeID) int { return cmp.Compare(len(b), len(a)) })
	return append(sets, make([][]NodeID, count)...)[:count]
}

// copysetOf returns a key that is the same for the same homes in any order.
func copysetOf(homes []NodeID) (key [Copies]NodeID) {
	copy(key[:], slices.Sorted(slices.Values(homes)))
	return key
}

// deal shares the shards evenly among the copysets. Those that can keep the most
// of their homes choose first.
func deal(homes, sets [][]NodeID) {
	share, extra := len(homes)/len(sets), len(homes)%len(sets)
	taken, dealt := make([]int, len(sets)), make([]bool, len(homes))
	for keep := Copies; keep >= 0; keep-- {
		for shard, old := range homes {
			for i := 0; i < len(sets) && !dealt[shard]; i++ {
				if taken[i] > share || taken[i] == share && extra == 0 || overlap(old, sets[i]) < keep {
					continue
				}
				if taken[i] == share {
					extra--
				}
				taken[i]++
				homes[shard], dealt[shard] = inOrderOf(old, sets[i], shard), true
			}
		}
	}
}

func overlap(a, b []NodeID) (count int) {
	for _, n := range a {
		if slices.Contains(b, n) {
			count++
		}
	}
	return count
}

// inOrderOf returns set with the old homes first, so that a writer stays if it can.
// The new ones begin at a place that varies with rotation.
func inOrderOf(old, set []NodeID, rotation int) (homes []NodeID) {
	for _, n := range slices.Concat(old, set[rotation%len(set):], set) {
		if slices.Contains(set, n) && !slices.Contains(homes, n) {
			homes = append(homes, n)
		}
	}
	return homes
}
