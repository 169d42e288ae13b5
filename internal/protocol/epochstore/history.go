package epochstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Nodes of different histories (shardmap/history.go) share no Raft group and no shard. To each other they are as
// good as silent, except that they ask for each other's status. A node that thereby gets the map of a descendant
//
//   - follows it as a member, or under a new identity if its disk was given up, provided that its own map is
//     from no later than the fork;
//   - otherwise stops if its disk was given up, so that no client takes the old history for the cluster; and
//   - otherwise stays where it is, and says so.
//
// But a node whose own epoch store works stays: the operator was wrong, and this side has writes of its own.
// A store whose voters have only just resumed, after a restart, a pause or a partition, doesn't count as working.
// lab/model/revival has a model of that rule. Change that first.

var errGivenUp = errors.New("`tideline recover` has given up this node's disk, and the cluster has gone on as a new history." +
	" The disk is from after the fork, so it may have acknowledged writes that the cluster lacks: keep it if you want those." +
	" If the recovery was a mistake, stop every node of the new history, and start this one again as it is." +
	" Otherwise, to add the node again, delete only the identity.* files, since it may have the only copy of some older records")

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
	if m.Cluster != own.Cluster || s.isSwitching() {
		return
	}
	if m.History() == own.History() {
		s.publish(m)
		return
	}
	fork, descends := m.ChildOf(own.History())
	if descends {
		s.descendant = m
	}
	_, givenUp := m.Tombstone(s.host.ID())
	switch _, lastIndex := s.log.last(); {
	case !descends || s.log.savingSince != 0 || s.Retiring():
	case s.host.Map != nil && m.History() != s.pledge.order && !(givenUp && s.isRevived(fork)) && s.mayStillWork():
	case givenUp && max(own.Version, lastIndex) > fork.ForkedAt:
		s.err = errGivenUp
	case own.Version > fork.ForkedAt, s.hasVotedSinceMove(m, fork):
	case s.admits(m) || s.host.Map == nil && s.hasMember(m):
		s.host.Log.Warn("following the cluster into a new history", "history", fmt.Sprintf("%016x", m.History()))
		s.begin(m, m.History() == s.pledge.order)
	}
}

// hasVotedSinceMove reports whether a fork was a move, this node a voter then, and its log newer: the parent has
// then gone on. Any other member may have entries that reached no voter, and so were never committed.
func (s *Store) hasVotedSinceMove(m *shardmap.Map, fork shardmap.History) bool {
	self, _ := m.Member(s.host.ID())
	lastTerm, lastIndex := s.log.last()
	return fork.LastTerm != 0 && (self.Voter || self.VotedUntil > fork.ForkedAt) && older(fork.LastTerm, fork.ForkedAt, lastTerm, lastIndex)
}

// noteOutage treats a long time without the store like a restart, since a recovery may have been right to give this node up meanwhile.
// It must run before availableAt is renewed: a node that thaws still believes in its old leader.
func (s *Store) noteOutage() {
	if now := s.host.Now(); now-s.availableAt > host.Padded(timing.RebuildDelay) && s.host.Map != nil && !s.outlived {
		s.resumedAt = now
		_, s.resumedIndex = s.log.last()
	}
}

// mayBeRevived reports whether the other voters' answers have yet to decide isRevived.
func (s *Store) mayBeRevived() bool { return s.descendant != nil && s.justResumed() }

func (s *Store) justResumed() bool { return s.host.Now()-s.resumedAt < 2*timing.RaftStatusMemory }

// isRevived reports whether this node has only just resumed, and no quorum of its history can have been working meanwhile.
// Crashed voters prove their disks and elect a leader before a survivor answers, which says nothing against the recovery.
func (s *Store) isRevived(fork shardmap.History) bool {
	return s.justResumed() && (s.resumedIndex <= fork.ForkedAt || s.mostVotersJustResumed())
}

// mostVotersJustResumed is false if another voter has answered that has been working for longer.
func (s *Store) mostVotersJustResumed() bool {
	voters, resumed := s.host.Map.VoterList(), 0
	for _, voter := range voters {
		if a := s.whereabouts[voter.ID]; voter.ID == s.host.ID() || s.isRecent(a) && a.JustResumed {
			resumed++
		} else if s.isRecent(a) {
			return false
		}
	}
	return 2*resumed > len(voters)
}

// mayStillWork reports, once a descendant is known, whether this node's history may have outlived its recovery.
// If it has, that stands for the rest of the boot, so that no later outage ends it.
func (s *Store) mayStillWork() bool {
	s.outlived = s.outlived || s.Available() && !s.justResumed()
	for _, a := range s.whereabouts {
		if a.Available && s.isRecent(a) {
			return true
		}
	}
	if s.raft == nil { // It has just started, and any member that runs has soon answered.
		return s.host.Now()-s.availableAt < timing.RaftStatusMemory/2
	}
	return s.outlived || !s.LongUnavailable()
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
		s.outlived, s.descendant = false, nil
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

// OtherHistory says so if a node of another history has lately answered, or returns "".
func (s *Store) OtherHistory() string {
	c := s.otherHistory
	if c.at == 0 || s.host.Now()-c.at > timing.RaftStatusMemory {
		return ""
	}
	return fmt.Sprintf("%s is in history %016x, and this node in %016x, since one side has been recovered, or copied to other addresses."+
		" Each may have the only copy of some writes: choose one, and stop the other's nodes, but keep their disks", c.addr, c.history, s.known().History())
}
