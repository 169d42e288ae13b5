package shardmap

import (
	"cmp"
	"slices"
)

// Of any two histories of a cluster, one supersedes the other, whose nodes stop when they hear of it.
// lab/model/histories has a model of that. Change it first.

// Supersedes reports whether m's history descends from the other's, or has the higher rank where the two parted.
// Nothing that either does later changes the answer.
func (m *Map) Supersedes(other *Map) bool {
	return slices.CompareFunc(m.Histories, other.Histories, func(a, b History) int {
		if a.ID == b.ID {
			return 0
		}
		return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.ID, b.ID))
	}) > 0
}

// Succeeding returns m, which is the first map of a history, with its rank and the parent's addresses that it has left.
func (m *Map) Succeeding(parent *Map, rank int64) *Map {
	next := *m
	next.Histories = slices.Clone(m.Histories)
	own := &next.Histories[len(next.Histories)-1]
	own.Rank = rank
	for _, member := range parent.Members {
		if _, kept := m.MemberAt(member.Addr); !kept {
			own.Left = append(own.Left, member.Addr)
		}
	}
	return &next
}

// FormerAddresses returns those at which an ancestor of the map's history may be running.
func (m *Map) FormerAddresses() (addrs []string) {
	for _, h := range m.Histories {
		addrs = append(addrs, h.Left...)
	}
	return addrs
}
