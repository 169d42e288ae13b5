package shardmap

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// Successor returns the node that takes a shard over if its writer fails while its followers are well, or 0 if
// it has no follower. It is a hint for clients: placement passes over a follower that is silent, slow or restarted.
func (m *Map) Successor(id record.ShardID) (successor NodeID) {
	s := m.Shards[id]
	for i, r := range s.Open().Replicas {
		if i > 0 && m.Has(r.Node) && (successor == 0 || s.CompareWriters(id, r.Node, successor) < 0) {
			successor = r.Node
		}
	}
	return successor
}

// CompareWriters orders two healthy nodes that could write the shard, the preferred one first.
func (s *Shard) CompareWriters(id record.ShardID, a, b NodeID) int {
	return cmp.Or(cmp.Compare(s.HomeRank(a), s.HomeRank(b)), cmp.Compare(Affinity(id, a), Affinity(id, b)))
}

// HomeRank returns a node's place among the shard's homes, or Copies if it is not a home.
func (s *Shard) HomeRank(node NodeID) int {
	if i := slices.Index(s.Homes, node); i >= 0 {
		return i
	}
	return Copies
}
