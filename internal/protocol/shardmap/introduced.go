package shardmap

import "slices"

// Any number of nodes can join while most of the older members are cut off, and those then go on
// counting majorities by their old list. A member is introduced once half of each earlier list are
// known to have a map with it, so that no majority can still go by a list without it.
//
// Likewise, a removed or replaced node may be running among members that are cut off, which go on counting it.
// Its removal is announced once half of each list that had it are known to have a map without it.
//
// Either is also done once most voters have had that map for so long that no older list gives a lease (auth/introductions.go).

// MemberLists returns each list of members that most of its members may still go by, less those that have left.
func (m *Map) MemberLists() (lists [][]Member) {
	// Members are in the order in which they joined.
	shortest := len(m.Members)
	if slices.ContainsFunc(m.Members, func(n Member) bool { return n.Introduced }) {
		for !m.Members[shortest-1].Introduced {
			shortest--
		}
	}
	for size := shortest; size <= len(m.Members); size++ {
		lists = append(lists, m.Members[:size])
	}
	return lists
}

// Unintroduced returns the members that have yet to be introduced.
func (m *Map) Unintroduced() (ids []NodeID) {
	for _, n := range m.Members {
		if !n.Introduced {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

func (m *Map) introduce(ids []NodeID) {
	if len(ids) == 0 {
		return
	}
	m.Members = slices.Clone(m.Members)
	for i, n := range m.Members {
		m.Members[i].Introduced = n.Introduced || slices.Contains(ids, n.ID)
	}
}

// Unannounced returns the removed nodes that a majority may still count.
func (m *Map) Unannounced() (ids []NodeID) {
	for _, t := range m.Gone {
		if t.Unannounced {
			ids = append(ids, t.ID)
		}
	}
	return ids
}

func (m *Map) announce(ids []NodeID) {
	for i, t := range m.Gone {
		if slices.Contains(ids, t.ID) {
			m.Gone = slices.Clone(m.Gone)
			m.Gone[i].Unannounced = false
		}
	}
}
