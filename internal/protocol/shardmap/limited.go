package shardmap

import (
	"cmp"
	"slices"
)

// A node that is at its limit on retained bytes makes room for a new home by deleting
// history, on every node. That holds even if it gives up another home, since shards differ in
// size. So where there is a limit, homes go only to places that are empty and to nodes that
// have none, unless a shard lacks a zone. The price is that a large cluster that changes ends up
// with more partners.

// arrangeSparingly completes the sets, and gives a share to each node that had no home.
func (p *placement) arrangeSparingly(sets [][]NodeID) {
	homes := slices.Concat(sets...)
	p.complete(sets)
	for _, n := range p.nodes {
		if !slices.Contains(homes, n) {
			p.giveShare(n)
		}
	}
	for set := range sets {
		p.addZones(set)
	}
}

// addZones moves a set's homes for as long as that adds a zone. A temporary home that has
// become an heir was chosen among the members that were present, and may crowd one.
func (p *placement) addZones(set int) {
	for i, from := range p.sets[set] {
		if to := p.best(set, from); to != 0 && p.crowding(set, to, from) < p.crowding(set, from, from) {
			p.sets[set][i] = to
			p.load[from]--
			p.load[to]++
		}
	}
}

// giveShare gives n each place in which it adds a zone. It also takes places from the nodes
// that it can replace at no cost in zones, down to the mean of their loads and its own.
func (p *placement) giveShare(n NodeID) {
	gain := func(set int, from NodeID) int { return p.crowding(set, from, from) - p.crowding(set, n, from) }
	peers, total := map[NodeID]bool{n: true}, p.load[n]
	for set, homes := range p.sets {
		for _, home := range homes {
			if !peers[home] && !slices.Contains(homes, n) && gain(set, home) == 0 {
				peers[home], total = true, total+p.load[home]
			}
		}
	}
	fair := total / len(peers)
	for set, homes := range p.sets {
		if slices.Contains(homes, n) {
			continue
		}
		from := slices.MaxFunc(homes, func(a, b NodeID) int {
			return cmp.Or(cmp.Compare(gain(set, a), gain(set, b)), cmp.Compare(p.load[a], p.load[b]))
		})
		if g := gain(set, from); g > 0 || (g == 0 && p.load[n] < fair && p.load[from] > fair) {
			homes[slices.Index(homes, from)] = n
			p.load[from]--
			p.load[n]++
		}
	}
}
