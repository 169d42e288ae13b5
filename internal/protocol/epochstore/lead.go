package epochstore

import (
	"go.etcd.io/raft/v3"

	"github.com/harborline/tideline/internal/protocol/health"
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
	if h.Hops = 1; !h.Led {
		h.Hops = s.hops()
	}
	h.Voting = !h.Led && s.log.savingSince != 0 && s.host.Now()-s.log.savingSince > timing.SlowSync
}

// givesWay reports whether a voter should leave the lead to others. One that is relieved or
// slow to sync does, but only if they could do better without it.
func (s *Store) givesWay(id shardmap.NodeID) bool {
	view := s.view()
	if !isUnwilling(view.Member(id)) {
		return false
	}
	return s.CanSpare(id) && view.Any(func(m *health.Member) bool { return m.Voter && m.Reachable && !isUnwilling(m) })
}

func isUnwilling(m *health.Member) bool {
	return m.Reachable && (m.Relieved || m.Fault == health.SlowDisk)
}

func votes(m *health.Member) bool { return m.Voter }

func (s *Store) view() *health.View { return s.detector.View() }

func (s *Store) hasQuorum(term uint64) bool {
	return s.view().Majority(votes, func(m *health.Member) bool {
		return m.ID == s.host.ID() || (m.Reachable && m.Said.Term != 0 && m.Said.Term <= term)
	})
}

// CanSpare reports whether the reachable voters would be a quorum without a member.
func (s *Store) CanSpare(id shardmap.NodeID) bool {
	others := func(m *health.Member) bool { return m.Voter && m.ID != id }
	return s.view().Majority(others, func(m *health.Member) bool { return m.Reachable })
}

// Leader returns the reachable node that leads with a quorum, or 0.
func (s *Store) Leader() (leader shardmap.NodeID) {
	var term uint64
	members := s.view().Members
	for i := range members {
		if m := &members[i]; m.Said.Leads && m.Said.Term > term && m.Reachable && !s.givesWay(m.ID) {
			leader, term = m.ID, m.Said.Term
		}
	}
	return leader
}

// relay returns another node that is linked to a leader, or 0.
func (s *Store) relay() shardmap.NodeID {
	for _, member := range s.host.Map.Members {
		if s.isLed(member) && s.view().Member(member.ID).Answering {
			return member.ID
		}
	}
	return 0
}

// isLed takes the word only of a near member, since a far one may be seconds dead.
func (s *Store) isLed(member shardmap.Member) bool {
	m := s.view().Member(member.ID)
	return m.ID != s.host.ID() && m.Near && m.Said.Led && m.Reachable
}

// Available reports whether the epoch store had a quorum a heartbeat ago, and
// this node a way to it. Only then is a shard worth sealing.
func (s *Store) Available() bool { return s.Leader() != 0 || s.relay() != 0 }

// lead does a leader's work, or sees to it that there is a leader.
func (s *Store) lead() {
	now := s.host.Now()
	s.behind = s.behind && !s.mayElect(s.log.last())
	if s.raft.BasicStatus().RaftState != raft.StateLeader {
		s.learnCommit()
		s.campaign(now)
		return
	}
	s.campaignAt, s.leaderlessAt = 0, 0
	if now-s.lastTick >= timing.RaftTick {
		s.lastTick = now
		s.raft.Tick()
	}
	s.shedFourthVoter()
	m := s.host.Map
	// A step of the age doesn't wait for the next round of duties, or those waits would add up.
	stepAt := s.agedAt + host.Padded(m.AgeStep())
	if justDue := s.lastDuty < stepAt && stepAt <= now; now-s.lastDuty < timing.LeaderDutyGap && !justDue || s.Leader() != s.host.ID() {
		return
	}
	s.lastDuty = now
	// A change that can't be committed would only make the keepers forget their farewells.
	if change, ok := s.nextMemberChange(); ok && m.Allows(change) && s.view().Majority(votes, canSync) {
		s.Propose(shardmap.Command{Member: &change})
	}
	if now >= stepAt && m.Aging() && m.UnconfirmedRecovery() == 0 {
		s.Propose(shardmap.Command{Advance: &shardmap.Advance{From: m.Age, Waited: m.AgeStep()}})
	}
}
