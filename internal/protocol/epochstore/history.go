package epochstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Nodes of different histories (shardmap/history.go) share no Raft group and no shard. To each other they are as
// good as silent, except that they ask for each other's status, and so get each other's maps. A node whose
// history is superseded leaves it at once, whether or not that still works:
//
//   - It follows a descendant that has it as a member, if it has had no part in its own history since the fork.
//   - Otherwise it stops, with its records and its map as they are, and stays so until an operator has chosen.
//
// A client that reaches both may bring the news too (notice.go). lab/model/histories has a model of that rule. Change that first.

// ErrSuperseded means that the node has heard of a history that supersedes its own. Whoever runs the node
// must not start it again under this identity without an operator's word, since it may not hear a second time.
var ErrSuperseded = errors.New("the cluster has gone on as another history")

// A call is the last that was heard from an address.
type call struct {
	addr    string
	history uint64
	at      time.Duration
}

// askSoon has the next round of questions include an address.
func (s *Store) askSoon(addr string) {
	if addr != "" && !slices.Contains(s.toAsk, addr) {
		s.toAsk = append(s.toAsk, addr)
	}
}

// consider takes up a map that a peer has sent, if it is newer.
func (s *Store) consider(m *shardmap.Map) {
	own := s.known()
	if m.Cluster != own.Cluster || s.isSwitching() || s.hasPartedFrom(m) {
		return
	}
	if m.History() == own.History() {
		s.publish(m)
		return
	}
	switch {
	case !m.Supersedes(own) || s.err != nil:
	case !s.mayFollow(m):
		s.giveWayTo(m)
	case s.log.savingSince == 0 && !s.Retiring() && (s.admits(m) || s.hasMember(m)):
		s.host.Log.Warn("following the cluster into a new history", "history", fmt.Sprintf("%016x", m.History()))
		s.begin(m, m.History() == s.pledge.order)
	}
}

// mayFollow reports whether m descends from this node's history, and the node can be its member without taking anything from that.
func (s *Store) mayFollow(m *shardmap.Map) bool {
	fork, descends := m.ChildOf(s.known().History())
	if !descends || !m.Has(s.host.ID()) || !s.hasRestedSince(fork) || s.hasVotedSinceMove(m, fork) {
		return false
	}
	return s.host.Map == nil || m.Addr(s.host.ID()) == s.host.From.Addr
}

// hasRestedSince reports whether this node has seen no sign that its own history has gone on from a fork.
func (s *Store) hasRestedSince(fork shardmap.History) bool {
	return s.known().Version <= fork.ForkedAt && (s.host.Map == nil || fork.ID == s.pledge.order || !s.Available())
}

// giveWayTo stops the node, and passes m on to the other members, which its own nodes may not know of or reach.
func (s *Store) giveWayTo(m *shardmap.Map) {
	own, why := s.known(), "began with a recovery, or with copies of the disks at other addresses"
	if _, gone := m.Tombstone(s.host.ID()); gone {
		why = "has given up this node's disk"
	}
	s.err = fmt.Errorf("%w: this node is in history %016x, and %016x, at %s, %s. The disk may have acknowledged writes which that one lacks",
		ErrSuperseded, own.History(), m.History(), addresses(m.Members), why)
	encoded := m.Encode()
	for _, member := range own.Members {
		s.host.To(member.Addr, peer.Control).Map = encoded
	}
}

// seekOtherHistories calls the addresses at which another history may be running, which need not know of this one's.
func (s *Store) seekOtherHistories(now time.Duration) {
	m := s.host.Map
	if m.History() == 0 || now-s.soughtAt < timing.RaftStatusMemory/2 && s.Leader() != s.host.ID() {
		return
	}
	s.soughtAt = now
	for _, addr := range slices.Concat(m.FormerAddresses(), s.Join) {
		if _, taken := m.MemberAt(addr); !taken {
			s.askSoon(addr)
		}
	}
}

// hasVotedSinceMove reports whether a fork was a move, this node a voter then, and its log newer: the parent has
// then gone on. Any other member may have entries that reached no voter, and so were never committed.
func (s *Store) hasVotedSinceMove(m *shardmap.Map, fork shardmap.History) bool {
	self, _ := m.Member(s.host.ID())
	lastTerm, lastIndex := s.log.last()
	return fork.LastTerm != 0 && (self.Voter || self.VotedUntil > fork.ForkedAt) && older(fork.LastTerm, fork.ForkedAt, lastTerm, lastIndex)
}

// isSwitching reports whether the first map of another history is on its way to the disk.
func (s *Store) isSwitching() bool {
	return s.host.Map != nil && s.log.applied != nil && s.log.applied.History() != s.host.Map.History()
}

// begin leaves the Raft group of this node's history, and starts a log from the map of a descendant.
//
// witnessed says that this boot was running when that history began. The disk has then lost nothing of it,
// so there is no restart check, and a lost Raft log of the parent no longer counts. Any other boot may be
// an old copy of a disk that has voted in the new history already.
func (s *Store) begin(m *shardmap.Map, witnessed bool) {
	s.raft, s.behind, s.fence, s.fenceRequests, s.farewell = nil, false, 0, nil, nil
	s.host.Disk.NoteTerm(0)
	s.log.own = s.log.own || witnessed
	s.log.begin(m, func() {
		clear(s.answers)
		clear(s.whereabouts)
		clear(s.visits)
		s.fence, s.fenceRequests, s.farewell, s.lastAsk, s.otherHistory = 0, nil, nil, 0, call{}
		if s.publish(m); s.host.Map == nil || s.host.Map.Recorded() != m || !witnessed || m.IsLone() {
			return
		}
		s.startRaft(m.Term)
		for _, member := range m.Members {
			s.host.To(member.Addr, peer.Control).Map = s.encodedMap()
		}
	})
}

// noteOtherHistory takes an answer from a node of another history, and the map that came with it, if any.
func (s *Store) noteOtherHistory(a answer, m *shardmap.Map) {
	s.otherHistory = call{a.from.Addr, a.History, a.at}
	if m != nil {
		s.consider(m)
	}
	if !a.Moved && s.noteLeftBehind(a.from) {
		s.host.To(a.from.Addr, peer.Control).Map = s.encodedMap()
	}
}

// noteLeftBehind reports whether a node that has published a map is in another history, and no member here that is about to follow.
// It stops as soon as it has this node's map, so this may be all that is ever heard of it.
func (s *Store) noteLeftBehind(from peer.Sender) bool {
	own := s.host.Map
	if own == nil || s.err != nil || own.History() == 0 || from.History == own.History() || own.Addr(from.Node) == from.Addr {
		return false
	}
	if s.leftBehind.at == 0 || s.leftBehind.history != from.History {
		s.host.Log.Warn("a node of another history is running", "node", from.Addr, "history", fmt.Sprintf("%016x", from.History))
	}
	s.leftBehind = call{from.Addr, from.History, s.host.Now()}
	return true
}

const chooseAdvice = "Each may have the only copy of some writes, so keep the disks of both until you have chosen one: see Histories in docs/disasters.md"

// OtherHistory says so if a node of another history has lately answered, or returns "".
func (s *Store) OtherHistory() string {
	c := s.otherHistory
	if c.at == 0 || s.host.Now()-c.at > timing.RaftStatusMemory {
		return ""
	}
	return fmt.Sprintf("%s is in history %016x, and this node in %016x, since one side has been recovered, or copied to other addresses. %s",
		c.addr, c.history, s.known().History(), chooseAdvice)
}

// LeftBehind says so for a day after this boot has told a node of another history to stop, or returns "".
func (s *Store) LeftBehind() string {
	c := s.leftBehind
	if c.at == 0 || s.host.Now()-c.at > timing.LeftBehindMemory {
		return ""
	}
	return fmt.Sprintf("nodes of history %016x have run beside this one, which supersedes it, and were told to stop. %s", c.history, chooseAdvice)
}
