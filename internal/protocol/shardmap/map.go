// Package shardmap is the map: the cluster's members, and each shard's homes
// and chain of segments. The epoch store replicates it by applying the same
// commands in the same order on every node.
//
// Homes are chosen in placement.go and, in a large cluster, copysets.go, or under a limit on
// retained bytes limited.go. While a member is away, away.go chooses who covers for it.
//
// A Map is never modified. Apply returns a new one that shares what is unchanged.
package shardmap

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
)

// Copies is how many homes a shard has, and how many replicas an epoch wants.
const Copies = 3

// Voters is how many members vote in the epoch store. The check that a
// restarted voter makes (see package epochstore) is only sound for three.
const Voters = 3

// NodeID names a disk, not a machine: a wiped node comes back with a new one.
type NodeID uint64

// Boot names one run of a node's process.
type Boot uint64

// State says whether a member may be a home.
type State uint8

const (
	Active State = iota
	// Away is a member that has been down long enough for others to take its place.
	Away
	Draining
)

func (s State) String() string { return [...]string{"active", "away", "draining"}[s] }

// A Member is a node of the cluster.
type Member struct {
	ID    NodeID `cbor:"1,keyasint"`
	Addr  string `cbor:"2,keyasint"`
	Zone  string `cbor:"3,keyasint,omitempty"`
	Voter bool   `cbor:"4,keyasint,omitempty"`
	State State  `cbor:"5,keyasint,omitempty"`
	// VotedUntil is the version of the map in which it last lost its vote, or 0.
	VotedUntil uint64 `cbor:"6,keyasint,omitempty"`
	// Introduced is set, in a cluster with tokens, once the others count it. See introduced.go.
	Introduced bool `cbor:"18,keyasint,omitempty"`
	// MovedAt is the version of the map in which it last changed its address while the cluster ran, or 0.
	MovedAt uint64 `cbor:"200,keyasint,omitempty"`
	// Saved is a version of the map that its disk has had. Only a draining member keeps it current.
	Saved uint64 `cbor:"7,keyasint,omitempty"`
	// Archive is how it uses the archive, by its own latest report.
	Archive ArchiveFlags `cbor:"230,keyasint,omitzero"`
}

// HasVoted reports whether the member is a voter in this map or in any earlier one.
func (n Member) HasVoted() bool { return n.Voter || n.VotedUntil != 0 }

// A Tombstone is a former member, whose disk counts as lost.
type Tombstone struct {
	ID NodeID `cbor:"1,keyasint"`
	// Replaced means that another disk took its address. Otherwise an operator removed it.
	Replaced bool `cbor:"2,keyasint,omitempty"`
	// Addr is where it was, which some node's --join may still say.
	Addr string `cbor:"3,keyasint,omitempty"`
	Zone string `cbor:"20,keyasint,omitempty"`
	// Unannounced needs api.ClusterVersionCertain. See introduced.go.
	Unannounced bool `cbor:"21,keyasint,omitempty"`
}

// Settings are chosen when the cluster is founded, and MaxEventBytes never changes.
type Settings struct {
	// Retention is that of the default namespace.
	Retention     time.Duration `cbor:"1,keyasint"`
	MaxEventBytes int           `cbor:"2,keyasint"`
	// Version is 0 in a map from before there were versions, so use Map.ClusterVersion.
	Version api.ClusterVersion `cbor:"3,keyasint,omitempty"`
}

// A Map is one version of the map.
type Map struct {
	Cluster uint64 `cbor:"1,keyasint"`
	// Version and Term are those of the last Raft entry applied, which makes
	// any map a Raft snapshot.
	Version  uint64      `cbor:"2,keyasint"`
	Term     uint64      `cbor:"3,keyasint"`
	Settings Settings    `cbor:"4,keyasint"`
	Members  []Member    `cbor:"5,keyasint"`
	Gone     []Tombstone `cbor:"6,keyasint,omitempty"`
	Shards   []*Shard    `cbor:"7,keyasint"`
	// TermBegan is the version of the first entry of Term, or 0. It needs api.ClusterVersionCertain: see leaps.go.
	TermBegan uint64 `cbor:"211,keyasint,omitempty"`
	// LeaptIn is the last term in which every shard was told to leap, or 0.
	LeaptIn uint64 `cbor:"219,keyasint,omitempty"`
	// LeapsConfirmed is the version up to which an operator knows that leaps have left records out, or 0.
	LeapsConfirmed uint64 `cbor:"217,keyasint,omitempty"`
	// Age is the clock that retention runs on. See retention.go.
	Age time.Duration `cbor:"8,keyasint,omitempty"`
	// Tokens are here so that every node can check one by itself.
	Tokens access.Tokens `cbor:"9,keyasint,omitempty"`
	// SkippedTokens is how many serials recoveries have passed over.
	SkippedTokens access.TokenID `cbor:"136,keyasint,omitempty"`
	// Floor is the least offset and epoch that may follow a guessed end. See floor.go.
	Floor uint64 `cbor:"10,keyasint,omitempty"`
	// Restore is the one that has claimed the cluster, or nil.
	Restore *Restore `cbor:"157,keyasint,omitempty"`
	// Histories has those that recoveries have begun, from the oldest to the map's own. See history.go.
	Histories []History `cbor:"200,keyasint,omitempty"`
	// Limited is set once any node has had a limit on retained bytes. See limited.go.
	Limited bool `cbor:"130,keyasint,omitempty"`
	// Table has the namespaces, or is nil until one is set: use Namespaces. TableRevision counts
	// its changes, and TableChanges has the ids of the latest. See namespaces.go.
	Table         Namespaces `cbor:"133,keyasint,omitempty"`
	TableRevision uint64     `cbor:"134,keyasint,omitempty"`
	TableChanges  []uint64   `cbor:"135,keyasint,omitempty"`
	// Fills needs api.ClusterVersionCertain.
	Fills []Fill `cbor:"137,keyasint,omitempty"`
	// CallOffs needs api.ClusterVersion4. See quotatrims.go.
	CallOffs []CallOffCount `cbor:"138,keyasint,omitempty"`
	// Newcomer is the member that was last given a vote.
	Newcomer NodeID `cbor:"29,keyasint,omitempty"`
	// Pins keep events from ageing out. See pins.go.
	Pins []RetentionPin `cbor:"64,keyasint,omitempty"`
	// Eras keep copies of the cluster apart in the archive. See eras.go.
	Eras Eras `cbor:"230,keyasint,omitzero"`
	// Finish stops the writes, so that the archive can get them all. See finish.go.
	Finish Finish `cbor:"232,keyasint,omitzero"`

	// recorded is the map that this one is ahead of, or nil. See handover.go.
	recorded *Map
}

// Found returns a new cluster's first map. Its shards are in epoch 0, which has
// no replicas and no records.
func Found(cluster uint64, founders []Member, shards int, settings Settings) *Map {
	m := &Map{Cluster: cluster, Version: 1, Term: 1, Settings: settings, Members: slices.Clone(founders)}
	for range Voters {
		next := m.NextVoter(func(Member) bool { return true })
		m.Members[m.index(next)].Voter = true
	}
	for range shards {
		m.Shards = append(m.Shards, &Shard{Epochs: Epochs{Segments: []Segment{{}}}})
	}
	homes := m.placeUsualHomes()
	evenWriters(homes)
	m.setHomes(homes)
	return m
}

// Member returns the member with this id.
func (m *Map) Member(id NodeID) (Member, bool) {
	if i := m.index(id); i >= 0 {
		return m.Members[i], true
	}
	return Member{}, false
}

// MemberAt returns the member with this address.
func (m *Map) MemberAt(addr string) (Member, bool) {
	if i := slices.IndexFunc(m.Members, func(n Member) bool { return n.Addr == addr }); i >= 0 {
		return m.Members[i], true
	}
	return Member{}, false
}

// Addr returns a member's address, or "" for a node that is not one.
func (m *Map) Addr(id NodeID) string {
	if i := m.index(id); i >= 0 {
		return m.Members[i].Addr
	}
	return ""
}

// Has reports whether id is a member.
func (m *Map) Has(id NodeID) bool { return m.index(id) >= 0 }

// Tombstone returns what is known of a former member.
func (m *Map) Tombstone(id NodeID) (Tombstone, bool) {
	if i := slices.IndexFunc(m.Gone, func(t Tombstone) bool { return t.ID == id }); i >= 0 {
		return m.Gone[i], true
	}
	return Tombstone{}, false
}

// Knows reports whether a member is at addr, or ever was.
func (m *Map) Knows(addr string) bool {
	_, ok := m.MemberAt(addr)
	return ok || slices.ContainsFunc(m.Gone, func(t Tombstone) bool { return t.Addr == addr })
}

// Vacancies returns the addresses whose disks were replaced by ones that have yet to join.
func (m *Map) Vacancies() (addrs []string) {
	for i, t := range m.Gone {
		_, taken := m.MemberAt(t.Addr)
		if t.Replaced && !taken && !slices.ContainsFunc(m.Gone[i+1:], func(later Tombstone) bool { return later.Addr == t.Addr }) {
			addrs = append(addrs, t.Addr)
		}
	}
	return addrs
}

// VoterList returns the members that vote.
func (m *Map) VoterList() []Member {
	voters := make([]Member, 0, Voters+1)
	for i := range m.Members {
		if m.Members[i].Voter {
			voters = append(voters, m.Members[i])
		}
	}
	return voters
}

// VoterCount is the length of VoterList, without an allocation.
func (m *Map) VoterCount() (count int) {
	for i := range m.Members {
		if m.Members[i].Voter {
			count++
		}
	}
	return count
}

// NextVoter returns the best usable member to make a voter, or 0 if there is
// none: an active one, in a zone that has no usable voter if possible.
func (m *Map) NextVoter(usable func(Member) bool) NodeID {
	var best NodeID
	for _, n := range m.Members {
		if n.Voter || n.State != Active || !usable(n) {
			continue
		}
		if !slices.ContainsFunc(m.Members, func(v Member) bool { return v.Voter && v.Zone == n.Zone && usable(v) }) {
			return n.ID
		}
		if best == 0 {
			best = n.ID
		}
	}
	return best
}

func (m *Map) index(id NodeID) int {
	for i := range m.Members {
		if m.Members[i].ID == id {
			return i
		}
	}
	return -1
}

// Encode returns the bytes of the recorded map.
func (m *Map) Encode() []byte {
	return codec.Append(nil, m.Recorded())
}

// Decode parses and checks what Encode returned.
func Decode(b []byte) (*Map, error) {
	m := new(Map)
	if err := codec.Decode(b, m); err != nil {
		return nil, fmt.Errorf("decode map: %w", err)
	}
	if m.Cluster == 0 || m.Version == 0 || len(m.Shards) == 0 ||
		slices.ContainsFunc(m.Shards, func(s *Shard) bool { return s == nil || len(s.Segments) == 0 || slices.Contains(s.Past, nil) }) ||
		slices.ContainsFunc(m.Members, func(n Member) bool { return n.ID == 0 || n.State > Draining }) {
		return nil, errors.New("decode map: incomplete")
	}
	for _, s := range m.Shards {
		if len(s.agedBy()) != len(m.Namespaces()) || len(s.agedBy()) == 0 || m.Namespaces()[0].Prefix != "" {
			return nil, errors.New("decode map: the floors don't fit the namespaces")
		}
		s.floors = m.floorsOf(s)
	}
	return m, nil
}

// edit replaces a shard by a copy that the caller may assign fields of.
func (m *Map) edit(id record.ShardID) *Shard {
	s := *m.Shards[id]
	m.Shards[id] = &s
	return &s
}
