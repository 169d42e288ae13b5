package detector

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// partnerships gives what shardmap.Map.Partners would. The map may change hundreds of times
// a second, each time in a few of thousands of shards, so it looks only at those.
type partnerships struct {
	in *shardmap.Map
	// shared counts the shards that two nodes have in common, and of has the answers so far.
	shared map[[2]shardmap.NodeID]int
	of     map[shardmap.NodeID]map[shardmap.NodeID]bool
}

// isPartner reports whether a node has shards in common with this one.
func (d *Detector) isPartner(id shardmap.NodeID) bool { return d.partnersOf(d.host.ID())[id] }

func (d *Detector) partnersOf(id shardmap.NodeID) map[shardmap.NodeID]bool {
	return d.partnerships.partners(d.host.Map, id)
}

func (p *partnerships) partners(m *shardmap.Map, id shardmap.NodeID) map[shardmap.NodeID]bool {
	if p.in != m {
		p.follow(m)
	}
	if p.of[id] == nil {
		p.of[id] = map[shardmap.NodeID]bool{}
		for _, member := range m.Members {
			if len(m.Members) <= shardmap.SmallCluster || p.shared[[2]shardmap.NodeID{id, member.ID}] > 0 {
				p.of[id][member.ID] = true
			}
		}
	}
	return p.of[id]
}

func (p *partnerships) follow(m *shardmap.Map) {
	if p.in == nil {
		p.shared = map[[2]shardmap.NodeID]int{}
	}
	for i, s := range m.Shards {
		if p.in == nil {
			p.count(s, 1)
		} else if old := p.in.Shards[i]; old != s && (!slices.Equal(old.Open().Replicas, s.Open().Replicas) || !slices.Equal(old.Homes, s.Homes)) {
			p.count(old, -1)
			p.count(s, 1)
		}
	}
	p.in, p.of = m, map[shardmap.NodeID]map[shardmap.NodeID]bool{}
}

func (p *partnerships) count(s *shardmap.Shard, step int) {
	nodes := append(make([]shardmap.NodeID, 0, 4*shardmap.Copies), s.Homes...)
	for _, r := range s.Open().Replicas {
		if !slices.Contains(nodes, r.Node) {
			nodes = append(nodes, r.Node)
		}
	}
	for _, a := range nodes {
		for _, b := range nodes {
			p.shared[[2]shardmap.NodeID{a, b}] += step
		}
	}
}
