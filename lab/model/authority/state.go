package authority

import (
	"fmt"
	"math/bits"
)

const (
	maxNodes   = 6
	maxEntries = 6
	// The first foundingVoters of the founders vote.
	foundingVoters = 3
)

// An id numbers the nodes in the order in which they joined.
type id uint8

func (n id) String() string { return fmt.Sprint("n", int(n)+1) }

// A set has a bit for each node.
type set uint8

func only(n id) set        { return 1 << n }
func firstNodes(n int) set { return 1<<n - 1 }

func (s set) has(n id) bool { return s&only(n) != 0 }
func (s set) size() int     { return bits.OnesCount8(uint8(s)) }

func (s set) isMostOf(all set) bool { return 2*(s&all).size() > all.size() }
func (s set) isHalfOf(all set) bool { return 2*(s&all).size() >= all.size() }

// An age says when the question behind a lease was asked. It is all that the model keeps of time.
type age uint8

const (
	// lapsed is no lease at all.
	lapsed age = iota
	// early was asked before the revocation was established, and so lapses during the revocation's wait.
	early
	// recent was asked afterwards, or the revocation has yet to be established.
	recent
)

type status uint8

const (
	absent status = iota
	running
	// behind has restarted on an old disk, and not caught up.
	behind
)

type node struct {
	status status
	// version is how many entries of the log its map has.
	version uint8
	// told is set if it has heard of the revocation ahead of its map.
	told bool
	// lease is its right to accept the token. arriving is the one that answers on their way will give it.
	lease, arriving age
	// backing is its right to get a lease from most members, which most voters renew. Its age is as to the long wait.
	backing age
}

type operation uint8

const (
	revoke operation = iota
	join
	remove
	promote
	demote
	// introduce introduces the entry's node, and all that joined before it.
	introduce
	// announce says that no majority still counts the entry's node, which has been removed.
	announce
	// outwait introduces the members and announces the removals of the map that the long wait was for.
	outwait
)

// An entry is a committed change of the map.
type entry struct {
	operation operation
	node      id
}

type phase uint8

const (
	pending phase = iota
	established
	enforced
)

type state struct {
	nodes   [maxNodes]node
	log     [maxEntries]entry
	entries uint8
	phase   phase
	left    budget
	// longWait is how far the wait for the voters' backing to lapse has come, and waitedFor is the version that it is for.
	longWait  phase
	waitedFor uint8
}

// A budget is how many steps of each kind may still be taken.
type budget struct{ joins, removals, announcements, voterChanges, introductions, longWaits, oldDisks, questions, relays uint8 }

// A clusterMap is what a node reads from the first entries of the log.
type clusterMap struct {
	members, voters, introduced set
	// unannounced has the removed nodes that a majority may still count.
	unannounced set
	// joined counts the nodes that have ever been members.
	joined  int
	revoked bool
	// votersSince is the version in which the voters last changed.
	votersSince uint8
}

func (m clusterMap) apply(e entry, version uint8) clusterMap {
	voters := m.voters
	switch e.operation {
	case revoke:
		m.revoked = true
	case join:
		m.members, m.joined = m.members|only(e.node), m.joined+1
	case remove:
		m.members, m.voters = m.members&^only(e.node), m.voters&^only(e.node)
		m.unannounced |= only(e.node)
	case announce:
		m.unannounced &^= only(e.node)
	case promote, demote:
		m.voters ^= only(e.node)
	case introduce:
		m.introduced |= firstNodes(int(e.node) + 1)
	}
	if m.voters != voters {
		m.votersSince = version
	}
	return m
}

// shortestList returns where the shortest list of members that most may still go by ends, as in shardmap.Map.MemberLists.
func (m clusterMap) shortestList() int {
	if known := m.introduced & m.members; known != 0 {
		return bits.Len8(uint8(known))
	}
	return m.joined
}

// key orders nodes by their state.
func (n node) key() int {
	key := int(n.status)<<16 | int(n.version)<<8 | int(n.backing)<<6 | int(n.lease)<<4 | int(n.arriving)<<1
	if n.told {
		key++
	}
	return key
}

// canonical sorts the founders that have the same role, and that no entry singles out.
func (c config) canonical(s state) state {
	var named set
	for _, e := range s.log[:s.entries] {
		if e.operation != revoke && e.operation != introduce && e.operation != outwait {
			named |= only(e.node)
		}
	}
	for a := range id(c.founders) {
		for b := range a {
			alike := (a < foundingVoters) == (b < foundingVoters) && !named.has(a) && !named.has(b)
			if alike && s.nodes[a].key() < s.nodes[b].key() {
				s.nodes[a], s.nodes[b] = s.nodes[b], s.nodes[a]
			}
		}
	}
	return s
}
