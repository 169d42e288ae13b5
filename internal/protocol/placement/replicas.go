package placement

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Successors returns the replicas of a shard's next epoch, the writer first, or nil.
// The writer is the first of the candidates that is not relieved, or else the first
// that can serve at all.
func (c *Cluster) Successors(s Shard, candidates []shardmap.NodeID) []shardmap.Replica {
	i := slices.IndexFunc(candidates, func(id shardmap.NodeID) bool { return !c.node(id).Relieved })
	if i < 0 {
		i = slices.IndexFunc(candidates, func(id shardmap.NodeID) bool { return !c.node(id).Excluded })
	}
	if i < 0 {
		return nil
	}
	return c.replicas(s, c.node(candidates[i]))
}

// replicas returns the best replicas for an epoch with this writer: its homes if they
// are well, and stand-ins for those that aren't.
func (c *Cluster) replicas(s Shard, writer *Node) []shardmap.Replica {
	open := s.Open().Replicas
	present := func(n *Node) bool { return slices.Contains(open, n.replica()) }
	welcome := func(n *Node) bool { return !n.Relieved && (present(n) || n.earned(s)) }

	chosen := append(make([]shardmap.Replica, 0, shardmap.Copies), writer.replica())
	usable := func(n *Node) bool {
		if n.Flapping && !present(n) && len(chosen) >= 2 {
			return false // Each of its faults would cost every shard two epochs, which the map must keep.
		}
		return !n.Excluded && c.Linked(writer.ID, n.ID) && !slices.Contains(chosen, n.replica())
	}
	sharesZone := func(n *Node) bool {
		return slices.ContainsFunc(chosen, func(r shardmap.Replica) bool { return c.node(r.Node).Zone == n.Zone })
	}
	// Commits don't wait for the third replica, so even a slow one is better than losing a zone.
	// Otherwise a zone that is merely far away would lose its copies for good.
	addsZone := func(n *Node) bool { return len(chosen) == 2 && n.State == shardmap.Active && !sharesZone(n) }
	better := func(a, b *Node) bool {
		return cmp.Or(
			prefer(addsZone(a), addsZone(b)),
			prefer(!a.Relieved, !b.Relieved),
			prefer(a.State == shardmap.Active, b.State == shardmap.Active),
			prefer(welcome(a), welcome(b)),
			cmp.Compare(s.homeRank(a.ID), s.homeRank(b.ID)),
			prefer(present(a), present(b)),
			prefer(!sharesZone(a), !sharesZone(b)),
			prefer(a.Partner, b.Partner),
			cmp.Compare(shardmap.Affinity(s.ID, a.ID), shardmap.Affinity(s.ID, b.ID)),
		) < 0
	}

	for _, id := range s.Homes {
		if home := c.node(id); len(chosen) < shardmap.Copies && usable(home) && welcome(home) {
			chosen = append(chosen, home.replica())
		}
	}
	for len(chosen) < shardmap.Copies {
		var best *Node
		for i := range c.Nodes {
			if n := &c.Nodes[i]; usable(n) && (best == nil || better(n, best)) {
				best = n
			}
		}
		if best == nil {
			break
		}
		chosen = append(chosen, best.replica())
	}
	return chosen
}

// nextWriter returns the follower that would best take over from this node, among
// those that are acceptable, or 0.
func (c *Cluster) nextWriter(s Shard, acceptable func(*Node) bool) shardmap.NodeID {
	var best *Node
	for i, r := range s.Open().Replicas[1:] {
		n := c.node(r.Node)
		if !s.Followers[i].Ready || !acceptable(n) || c.restarted(r) || len(c.replicas(s, n)) < 2 {
			continue
		}
		if best == nil || compareWriters(s, n, best) < 0 {
			best = n
		}
	}
	if best == nil {
		return 0
	}
	return best.ID
}

// compareWriters orders two nodes that could write a shard. Among those that are well,
// the order of the homes decides, which balance.go has chosen to spread the load.
func compareWriters(s Shard, a, b *Node) int {
	return cmp.Or(
		prefer(!a.Relieved, !b.Relieved),
		prefer(a.Share > 0, b.Share > 0),
		cmp.Compare(s.homeRank(a.ID), s.homeRank(b.ID)),
		cmp.Compare(shardmap.Affinity(s.ID, a.ID), shardmap.Affinity(s.ID, b.ID)))
}
