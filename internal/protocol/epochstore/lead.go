package epochstore

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Describe fills in the epoch store's part of the node's health.
func (s *Store) Describe(h *peer.Health) {
	if s.raft != nil {
		status := s.raft.BasicStatus()
		h.Term = status.GetTerm()
		h.Leads = status.RaftState == raft.StateLeader && !s.givesWay(s.host.ID()) && s.hasQuorum(h.Term)
	}
	leader := s.Leader()
	h.Led = h.Leads || leader != 0 && leader != s.host.ID()
	h.Voting = !h.Led && s.log.savingSince != 0 && s.host.Now()-s.log.savingSince > timing.SlowSync
}

// givesWay reports whether a voter should leave the lead to others. One that is limping
// or stopping does, but only if they could do better without it. A stopping leader gives
// way at once, so that the election is over before any shard is sealed to wait for it.
func (s *Store) givesWay(id shardmap.NodeID) bool {
	unwilling := func(id shardmap.NodeID) bool { return s.detector.Limping(id) || s.detector.Health(id).Leaving }
	return unwilling(id) && s.CanSpare(id) && slices.ContainsFunc(s.host.Map.VoterList(), func(voter shardmap.Member) bool {
		return s.detector.Reachable(voter.ID) && !unwilling(voter.ID)
	})
}

func (s *Store) hasQuorum(term uint64) bool {
	voters, with := 0, 0
	for _, member := range s.host.Map.Members {
		if !member.Voter {
			continue
		}
		voters++
		if theirs := s.detector.Health(member.ID).Term; member.ID == s.host.ID() || s.detector.Reachable(member.ID) && theirs != 0 && theirs <= term {
			with++
		}
	}
	return 2*with > voters
}

// CanSpare reports whether the reachable voters would be a quorum without a member.
func (s *Store) CanSpare(id shardmap.NodeID) bool {
	var voters, with int
	for _, voter := range s.host.Map.VoterList() {
		if voter.ID == id {
			continue
		}
		if voters++; s.detector.Reachable(voter.ID) {
			with++
		}
	}
	return 2*with > voters
}

// Leader returns the reachable node that leads with a quorum, or 0.
func (s *Store) Leader() (leader shardmap.NodeID) {
	var term uint64
	for _, member := range s.host.Map.Members {
		if h := s.detector.Health(member.ID); h.Leads && h.Term > term && s.detector.Reachable(member.ID) && !s.givesWay(member.ID) {
			leader, term = member.ID, h.Term
		}
	}
	return leader
}

// relay returns another node that is linked to a leader, or 0.
func (s *Store) relay() shardmap.NodeID {
	for _, member := range s.host.Map.Members {
		if s.isLed(member) {
			return member.ID
		}
	}
	return 0
}

// isLed takes the word only of a near member, since a far one may be seconds dead.
func (s *Store) isLed(member shardmap.Member) bool {
	d := s.detector
	return member.ID != s.host.ID() && d.Near(member.ID) && d.Health(member.ID).Led && d.Reachable(member.ID)
}

// Available reports whether the epoch store had a quorum a heartbeat ago, and
// this node a way to it. Only then is a shard worth sealing.
func (s *Store) Available() bool {
	// Sealing by the map of a lost store would turn an end that is known into a guess.
	return s.host.Map.Version != s.lostMap && (s.Leader() != 0 || s.relay() != 0)
}

// lead does a leader's work, or sees to it that there is a leader.
func (s *Store) lead() {
	now := s.host.Now()
	s.behind = s.behind && !s.mayElect(s.log.last())
	if s.raft.BasicStatus().RaftState != raft.StateLeader {
		s.learnCommit()
		s.campaign(now)
		return
	}
	s.campaignAt = 0
	if now-s.lastTick >= timing.RaftTick {
		s.lastTick = now
		s.raft.Tick()
	}
	if now-s.lastDuty < timing.LeaderDutyGap || s.Leader() != s.host.ID() {
		return
	}
	s.lastDuty = now
	m := s.host.Map
	if change, ok := s.nextMemberChange(); ok && m.Allows(change) {
		s.Propose(shardmap.Command{Member: &change})
	}
	if now-s.agedAt >= host.Padded(m.AgeStep()) && m.Aging() {
		s.Propose(shardmap.Command{Advance: &shardmap.Advance{From: m.Age}})
	}
}
