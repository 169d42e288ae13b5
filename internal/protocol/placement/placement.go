// Package placement decides which nodes serve each shard. It is arithmetic only, on a
// snapshot of what one node knows, and any choice made here is safe: it can only cost time.
//
//	review.go     when an epoch should end, and which node ends it
//	replicas.go   who is in the next one
//	balance.go    which of a shard's homes should write it, by measured load
package placement

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A Cluster is one node's view of the members.
type Cluster struct {
	Self  shardmap.NodeID
	Nodes []Node
	// Linked reports whether two members hear each other.
	Linked func(a, b shardmap.NodeID) bool
}

// A Node is a member, and how it is doing.
type Node struct {
	shardmap.Member
	health.Verdict
	Fault health.Fault
	// Boot is the one that it was last heard under, or 0.
	Boot shardmap.Boot
	// Stopping is set while it is heard, and hands over its work in order to stop.
	Stopping bool
	// Partner is set if it has shards in common with Self.
	Partner bool
}

// A Shard is one node's view of a shard.
type Shard struct {
	ID record.ShardID
	*shardmap.Shard
	// Sealed is set if this node has sealed the open epoch.
	Sealed bool
	// Writing is set if this node is the open epoch's writer, and unsealed. Followers is then
	// what it knows of each, in the segment's order.
	Writing   bool
	Followers [shardmap.Copies - 1]Follower
}

// A Follower is what a writer knows of one.
type Follower struct {
	// Ready is set if it could take over without catching up.
	Ready bool
	// LeftBehind is set if it lacks records that the writer no longer has in memory.
	LeftBehind bool
}

var formerMember = &Node{Verdict: health.Verdict{Excluded: true, Relieved: true}}

// node returns a member, or formerMember.
func (c *Cluster) node(id shardmap.NodeID) *Node {
	for i := range c.Nodes {
		if c.Nodes[i].ID == id {
			return &c.Nodes[i]
		}
	}
	return formerMember
}

func (n *Node) replica() shardmap.Replica { return shardmap.Replica{Node: n.ID, Boot: n.Boot} }

// restarted reports whether a replica's node is known to run under another boot now.
func (c *Cluster) restarted(r shardmap.Replica) bool {
	boot := c.node(r.Node).Boot
	return boot != 0 && boot != r.Boot
}

// earned reports whether a node may be given this shard. As its share grows, it earns its
// shards in an order that every node agrees on.
func (n *Node) earned(s Shard) bool {
	const steps = 1024
	return float64(shardmap.Affinity(s.ID, n.ID)%steps) < n.Share*steps
}

// homeRank is a node's place among the shard's homes, or after them all.
func (s Shard) homeRank(node shardmap.NodeID) int {
	if i := slices.Index(s.Homes, node); i >= 0 {
		return i
	}
	return shardmap.Copies
}

// prefer orders true before false.
func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
