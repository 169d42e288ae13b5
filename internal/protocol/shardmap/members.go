package shardmap

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Op is what a MemberChange does.
type Op uint8

const (
	// Join adds a member that doesn't vote, at an address that is free.
	Join Op = iota
	// Remove and Replace drop a member, by an operator's word or its successor's.
	Remove
	Replace
	Promote
	Demote
	Drain
	MarkAway
	MarkBack
	// Rezone moves a member to another zone.
	Rezone
	// NoteSaved records that a member's disk has a version of the map.
	NoteSaved
	// Readdress moves a member to an address that is free.
	Readdress
	// Undrain calls off a drain. It needs api.ClusterVersion4.
	Undrain
)

// A MemberChange changes one member. Addr is for Join and Readdress, and Zone for Join and Rezone.
type MemberChange struct {
	Op   Op     `cbor:"1,keyasint"`
	ID   NodeID `cbor:"2,keyasint"`
	Addr string `cbor:"3,keyasint,omitempty"`
	Zone string `cbor:"4,keyasint,omitempty"`
	// Departure, if set, is which of all the cluster's departures a Remove must be, counted from 1.
	// One that was judged safe may no longer be so once another member has gone.
	Departure int `cbor:"5,keyasint,omitempty"`
	// Saved is the version for NoteSaved.
	Saved uint64 `cbor:"6,keyasint,omitempty"`
	// MovedAt is the member's own, for Readdress. A late copy then undoes no later move.
	MovedAt uint64 `cbor:"7,keyasint,omitempty"`
}

// Allows reports whether c would take effect.
func (m *Map) Allows(c MemberChange) bool {
	member, known := m.Member(c.ID)
	voters := len(m.VoterList())
	switch c.Op {
	case Join:
		_, gone := m.Tombstone(c.ID)
		_, taken := m.MemberAt(c.Addr)
		return c.ID != 0 && !known && !gone && !taken
	case Remove, Replace:
		// One voter alone would keep the map on one disk.
		return known && (!member.Voter || voters > 2) && (c.Departure == 0 || c.Departure == len(m.Gone)+1)
	case Promote:
		return known && !member.Voter && member.State == Active && voters <= Voters
	case Demote:
		return member.Voter && voters > Voters
	case Drain:
		return known && member.State != Draining && m.activeBesides(c.ID) >= Copies
	case Undrain:
		return known && member.State == Draining && m.ClusterVersion() >= api.ClusterVersion4
	case MarkAway:
		return known && member.State == Active
	case MarkBack:
		return known && member.State == Away
	case Rezone:
		return known && member.Zone != c.Zone
	case NoteSaved:
		return known && member.Saved < c.Saved
	case Readdress:
		_, taken := m.MemberAt(c.Addr)
		return known && !taken && member.MovedAt == c.MovedAt
	}
	return false
}

// activeBesides counts the other members that are neither being drained nor away.
func (m *Map) activeBesides(id NodeID) (n int) {
	for _, member := range m.Members {
		if member.State == Active && member.ID != id {
			n++
		}
	}
	return n
}

// cancelDrains keeps draining members if there would be too few without them, and reports whether it kept any.
func (m *Map) cancelDrains() (cancelled bool) {
	for i := range m.Members {
		if m.Members[i].State == Draining && m.activeBesides(0) < Copies {
			m.Members[i].State, cancelled = Active, true
		}
	}
	return cancelled
}

func (m *Map) changeMember(c MemberChange) {
	if !m.Allows(c) {
		return
	}
	m.Members = slices.Clone(m.Members)
	i := m.index(c.ID)
	switch c.Op {
	case Join:
		m.Members = append(m.Members, Member{ID: c.ID, Addr: c.Addr, Zone: c.Zone})
		if usual, inherits := m.inherit(c); inherits {
			m.setHomes(usual)
			return
		}
	case Remove, Replace:
		m.Gone = append(slices.Clip(m.Gone), Tombstone{ID: c.ID, Replaced: c.Op == Replace, Addr: m.Members[i].Addr, Zone: m.Members[i].Zone})
		m.Gone[len(m.Gone)-1].Unannounced = m.Tokens.Issued > 0 && m.ClusterVersion() >= api.ClusterVersionCertain
		m.Members = slices.Delete(m.Members, i, i+1)
		if c.Op == Replace {
			m.cover() // The successor is about to join and take over these homes, but it may die first.
			return
		}
		m.cancelDrains()
	case Promote:
		m.Members[i].Voter, m.Newcomer = true, c.ID
		return
	case Demote:
		m.Members[i].Voter, m.Members[i].VotedUntil = false, m.Version
		return
	case Drain:
		m.Members[i].State = Draining
	case Undrain:
		m.Members[i].State = Active
	case MarkAway:
		m.Members[i].State = Away
		if !m.cancelDrains() {
			m.cover()
			return
		}
	case MarkBack:
		m.Members[i].State = Active
		m.cover()
		return
	case Rezone:
		m.Members[i].Zone = c.Zone
	case Readdress:
		m.Members[i].Addr, m.Members[i].MovedAt = c.Addr, m.Version
		return
	case NoteSaved:
		m.Members[i].Saved = c.Saved
		return
	}
	m.rehome()
}

// WithAddresses returns m with some members at other addresses, or an address that two members would then share.
func (m *Map) WithAddresses(addrs map[NodeID]string) (next *Map, shared string) {
	next = new(*m)
	next.Members = slices.Clone(m.Members)
	taken := map[string]bool{}
	for i, member := range next.Members {
		addr := cmp.Or(addrs[member.ID], member.Addr)
		if taken[addr] {
			return nil, addr
		}
		next.Members[i].Addr, taken[addr] = addr, true
	}
	return next, ""
}

// Moved returns the first map of a history that goes on from m as it is. m must have every entry of the
// newest Raft log among the voters applied, and its members' new addresses.
func (m *Map) Moved(history uint64) *Map {
	next := m.branch(history)
	next.Version, next.Term = m.Version+1, m.Term+1
	next.Histories[len(next.Histories)-1].LastTerm = m.Term
	for id, s := range m.Shards {
		if s.Planned != nil && !s.IsAbandoned() && m.ClusterVersion() >= api.ClusterVersionCertain {
			next.edit(record.ShardID(id)).MovesSincePlan++
		}
	}
	return next
}
