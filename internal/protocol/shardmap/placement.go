package shardmap

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Affinity ranks a node for a shard, the same everywhere. Breaking ties by it
// scatters any one node's shards over all its partners.
func Affinity(shard record.ShardID, node NodeID) uint64 {
	x := uint64(node) ^ (uint64(shard)+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// A placement is sets of homes being rearranged: one for each shard, or in a
// large cluster one for each copyset. Moving a home copies history, so it starts
// from the present homes and moves few.
type placement struct {
	nodes []NodeID // those that may be homes
	zone  map[NodeID]string
	load  map[NodeID]int
	sets  [][]NodeID
	// triesEveryHome is false where an earlier release's Raft log must replay to the same homes. That tries only
	// the most loaded of a set, which may be in a zone that has no better node.
	triesEveryHome bool
}

// newPlacement returns an empty placement among the members in the given states.
func (m *Map) newPlacement(states ...State) *placement {
	p := &placement{zone: map[NodeID]string{}, load: map[NodeID]int{}, triesEveryHome: m.ClusterVersion() >= api.ClusterVersion5}
	for _, n := range m.Members {
		if slices.Contains(states, n.State) {
			p.nodes = append(p.nodes, n.ID)
			p.zone[n.ID] = n.Zone
		}
	}
	return p
}

// rehome gives every shard its homes, when the members that are staying have changed.
func (m *Map) rehome() { m.setHomes(m.placeUsualHomes()) }

// cover gives every shard its homes, and moves no usual one. A member that is away keeps its
// place among those, and others only cover for it (away.go). It has those shards' history on its
// disk, so when it returns it has to copy only what it missed. A replaced disk is covered for in
// the same way, until its successor joins.
func (m *Map) cover() { m.setHomes(m.usualHomes()) }

// usualHomes returns a copy of each shard's usual homes.
func (m *Map) usualHomes() [][]NodeID {
	usual := make([][]NodeID, len(m.Shards))
	for shard, s := range m.Shards {
		usual[shard] = slices.Clone(s.usualHomes())
	}
	return usual
}

// inherit returns the usual homes with a new member in the places of the disk that it has
// replaced, if that had any and was in the same zone. No other node then has anything to copy.
func (m *Map) inherit(join MemberChange) (usual [][]NodeID, inherits bool) {
	isPredecessor := func(home NodeID) bool {
		t, gone := m.Tombstone(home)
		return gone && t.Addr == join.Addr && t.Zone == join.Zone
	}
	usual = m.usualHomes()
	for _, homes := range usual {
		if i := slices.IndexFunc(homes, isPredecessor); i >= 0 {
			homes[i], inherits = join.ID, true
		}
	}
	return usual, inherits
}

func (m *Map) setHomes(usual [][]NodeID) {
	spreadWriters(usual)
	homes := m.coverForAway(usual)
	for shard, s := range m.Shards {
		if slices.Equal(usual[shard], homes[shard]) {
			usual[shard] = nil
		}
		if !slices.Equal(homes[shard], s.Homes) || !slices.Equal(usual[shard], s.Usual) {
			edited := m.edit(record.ShardID(shard))
			edited.Homes, edited.Usual = homes[shard], usual[shard]
		}
	}
}

// placeUsualHomes spreads the shards over the members that are staying: in as many
// zones as possible, and then as evenly as possible.
func (m *Map) placeUsualHomes() [][]NodeID {
	p := m.newPlacement(Active, Away)
	before := make([][]NodeID, len(m.Shards))
	homes := make([][]NodeID, len(m.Shards))
	for shard, s := range m.Shards {
		before[shard] = m.withHeirs(s)
		homes[shard] = p.kept(before[shard])
	}
	switch {
	case m.Limited:
		p.arrangeSparingly(homes)
	case len(m.Members) <= SmallCluster || len(p.nodes) <= Copies:
		p.arrange(homes)
	default:
		sets := p.copysets(before, min(len(p.nodes), len(homes)))
		p.arrange(sets)
		deal(homes, sets)
	}
	return homes
}

// kept returns a copy of homes without the nodes that may no longer be one.
func (p *placement) kept(homes []NodeID) []NodeID {
	return slices.DeleteFunc(slices.Clone(homes), func(n NodeID) bool { return !slices.Contains(p.nodes, n) })
}

// arrange completes the sets, and evens them out.
func (p *placement) arrange(sets [][]NodeID) {
	p.complete(sets)
	for p.improve() {
	}
}

func (p *placement) complete(sets [][]NodeID) {
	p.sets = sets
	for _, n := range slices.Concat(sets...) {
		p.load[n]++
	}
	for set := range sets {
		p.fill(set)
	}
}

// crowding counts a set's homes, other than except, that are in n's zone.
func (p *placement) crowding(set int, n, except NodeID) (count int) {
	for _, home := range p.sets[set] {
		if home != except && p.zone[home] == p.zone[n] {
			count++
		}
	}
	return count
}

// best returns the node that would best join a set's homes if except left them.
func (p *placement) best(set int, except NodeID) (best NodeID) {
	id := record.ShardID(set)
	for _, n := range p.nodes {
		if slices.Contains(p.sets[set], n) {
			continue
		}
		if best == 0 || cmp.Or(
			cmp.Compare(p.crowding(set, n, except), p.crowding(set, best, except)),
			cmp.Compare(p.load[n], p.load[best]),
			cmp.Compare(Affinity(id, n), Affinity(id, best))) < 0 {
			best = n
		}
	}
	return best
}

func (p *placement) fill(set int) {
	for len(p.sets[set]) < min(Copies, len(p.nodes)) {
		n := p.best(set, 0)
		p.sets[set] = append(p.sets[set], n)
		p.load[n]++
	}
}

// improve moves at most one home of each set, and reports whether it moved any.
func (p *placement) improve() (moved bool) {
	for set, homes := range p.sets {
		if len(homes) == 0 {
			continue
		}
		worstFirst := slices.SortedStableFunc(slices.Values(homes), func(a, b NodeID) int {
			return cmp.Or(cmp.Compare(p.crowding(set, b, b), p.crowding(set, a, a)), cmp.Compare(p.load[b], p.load[a]))
		})
		if !p.triesEveryHome {
			worstFirst = worstFirst[:1]
		}
		for _, from := range worstFirst {
			if p.relieve(set, from) {
				moved = true
				break
			}
		}
	}
	return moved
}

// relieve gives one of a set's homes to a better node, and reports whether there was one.
func (p *placement) relieve(set int, from NodeID) bool {
	to := p.best(set, from)
	if to == 0 || cmp.Or(
		cmp.Compare(p.crowding(set, to, from), p.crowding(set, from, from)),
		cmp.Compare(p.load[to]+1, p.load[from])) >= 0 {
		return false
	}
	p.sets[set][slices.Index(p.sets[set], from)] = to
	p.load[from]--
	p.load[to]++
	return true
}

// spreadWriters reorders homes until the first places are even. The second home
// takes over from a dead writer, so those are scattered.
func spreadWriters(shards [][]NodeID) {
	writes := map[NodeID]int{}
	for _, homes := range shards {
		if len(homes) > 0 {
			writes[homes[0]]++
		}
	}
	for moved := true; moved; {
		moved = false
		for _, homes := range shards {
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
	for shard, homes := range shards {
		if id := record.ShardID(shard); len(homes) == Copies && Affinity(id, homes[1]) < Affinity(id, homes[2]) {
			homes[1], homes[2] = homes[2], homes[1]
		}
	}
}

// evenWriters finishes what spreadWriters leaves: a node with two more first places than another with
// which it shares no shard that it writes. It passes the places along a chain of shards. Only a first map
// gets this, since the entries of existing Raft logs must go on placing homes as they did.
func evenWriters(shards [][]NodeID) {
	spreadWriters(shards)
	writes := map[NodeID]int{}
	for _, homes := range shards {
		writes[homes[0]]++
	}
	var seen map[NodeID]bool
	// shed gives one of a node's first places to a node that has fewer than below.
	var shed func(from NodeID, below int) bool
	shed = func(from NodeID, below int) bool {
		seen[from] = true
		for _, homes := range shards {
			for i := 1; i < len(homes) && homes[0] == from; i++ {
				if to := homes[i]; !seen[to] && (writes[to] < below || shed(to, below)) {
					homes[0], homes[i] = to, from
					writes[from]--
					writes[to]++
					return true
				}
			}
		}
		return false
	}
	for moved := true; moved; {
		moved = false
		for _, from := range slices.Sorted(maps.Keys(writes)) {
			seen = map[NodeID]bool{}
			moved = shed(from, writes[from]-1) || moved
		}
	}
}
