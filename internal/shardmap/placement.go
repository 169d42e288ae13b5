package shardmap

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/record"
)

// Affinity ranks a node for a shard, the same everywhere. Breaking ties by it
// scatters any one node's shards over all the others.
func Affinity(shard record.ShardID, node NodeID) uint64 {
	x := uint64(node) ^ (uint64(shard)+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A placement is homes being rearranged. Moving a home copies a shard's
// history, so it starts from the present homes and moves few.
type placement struct {
	nodes []NodeID // those that may be homes
	zone  map[NodeID]string
	load  map[NodeID]int
	homes [][]NodeID
}

// rehome gives every shard its homes among the active members: in as many zones
// as possible, and then as evenly as possible.
func (m *Map) rehome() {
	p := placement{zone: map[NodeID]string{}, load: map[NodeID]int{}}
	for _, n := range m.Members {
		if n.State == Active {
			p.nodes = append(p.nodes, n.ID)
			p.zone[n.ID] = n.Zone
		}
	}
	for _, s := range m.Shards {
		kept := slices.DeleteFunc(slices.Clone(s.Homes), func(n NodeID) bool { return !slices.Contains(p.nodes, n) })
		for _, n := range kept {
			p.load[n]++
		}
		p.homes = append(p.homes, kept)
	}
	for shard := range p.homes {
		p.fill(shard)
	}
	for p.improve() {
	}
	p.spreadWriters()
	for shard, homes := range p.homes {
		if !slices.Equal(homes, m.Shards[shard].Homes) {
			m.edit(record.ShardID(shard)).Homes = homes
		}
	}
}

// crowding counts a shard's homes, other than except, that are in n's zone.
func (p *placement) crowding(shard int, n, except NodeID) (count int) {
	for _, home := range p.homes[shard] {
		if home != except && p.zone[home] == p.zone[n] {
			count++
		}
	}
	return count
}

// best returns the node that would best join a shard's homes if except left them.
func (p *placement) best(shard int, except NodeID) (best NodeID) {
	id := record.ShardID(shard)
	for _, n := range p.nodes {
		if slices.Contains(p.homes[shard], n) {
			continue
		}
		if best == 0 || cmp.Or(
			cmp.Compare(p.crowding(shard, n, except), p.crowding(shard, best, except)),
			cmp.Compare(p.load[n], p.load[best]),
			cmp.Compare(Affinity(id, n), Affinity(id, best))) < 0 {
			best = n
		}
	}
	return best
}

func (p *placement) fill(shard int) {
	for len(p.homes[shard]) < min(Copies, len(p.nodes)) {
		n := p.best(shard, 0)
		p.homes[shard] = append(p.homes[shard], n)
		p.load[n]++
	}
}

// improve moves at most one home of each shard, and reports whether it moved any.
func (p *placement) improve() (moved bool) {
	for shard, homes := range p.homes {
		if len(homes) == 0 {
			continue
		}
		from := slices.MaxFunc(homes, func(a, b NodeID) int {
			return cmp.Or(cmp.Compare(p.crowding(shard, a, a), p.crowding(shard, b, b)), cmp.Compare(p.load[a], p.load[b]))
		})
		to := p.best(shard, from)
		if to != 0 && cmp.Or(
			cmp.Compare(p.crowding(shard, to, from), p.crowding(shard, from, from)),
			cmp.Compare(p.load[to]+1, p.load[from])) < 0 {
			homes[slices.Index(homes, from)] = to
			p.load[from]--
			p.load[to]++
			moved = true
		}
	}
	return moved
}

// spreadWriters reorders homes until the first places are even. The second home
// takes over from a dead writer, so those are scattered.
func (p *placement) spreadWriters() {
	writes := map[NodeID]int{}
	for _, homes := range p.homes {
		if len(homes) > 0 {
			writes[homes[0]]++
		}
	}
	for moved := true; moved; {
		moved = false
		for _, homes := range p.homes {
			for i := 1; i < len(homes); i++ {
				if writes[homes[i]]+1 < writes[homes[0]] {
					writes[homes[0]]--
					writes[homes[i]]++
					homes[0], homes[i] = homes[i], homes[0]
					moved = true
				}
			}
		}
	}
	for shard, homes := range p.homes {
		if id := record.ShardID(shard); len(homes) == Copies && Affinity(id, homes[1]) < Affinity(id, homes[2]) {
			homes[1], homes[2] = homes[2], homes[1]
		}
	}
}
