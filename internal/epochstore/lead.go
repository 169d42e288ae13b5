package epochstore

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/harborline/tideline/internal/host"
	"github.com/harborline/tideline/internal/peer"
	"github.com/harborline/tideline/internal/shardmap"
	"github.com/harborline/tideline/internal/tally"
)

const (
	raftTick = 50 * time.Millisecond
	// Voters stand for election campaignGap apart, and again after campaignRetry or so.
	campaignGap   = 30 * time.Millisecond
	campaignRetry = 150 * time.Millisecond
	// longestElection bounds the time that a vote under way is given, which doubles.
	longestElection = 10 * time.Second
	// briskElection is time enough for a vote that waits for no slowSync.
	briskElection = 400 * time.Millisecond
	slowSync      = 50 * time.Millisecond
	dutyEvery     = 100 * time.Millisecond
	// voterPatience is how long a voter may be silent before another takes its vote.
	voterPatience = 10 * time.Second
)

// Describe fills in the epoch store's part of the node's health.
func (s *Store) Describe(h *peer.Health) {
	if s.raft != nil {
		status := s.raft.BasicStatus()
		h.Term = status.GetTerm()
		h.Leads = status.RaftState == raft.StateLeader && !s.givesWay(h.Stuck) && s.hasQuorum(h.Term)
	}
	leader := s.Leader()
	h.Led = h.Leads || leader != 0 && leader != s.host.ID()
	h.Voting = !h.Led && s.log.savingSince != 0 && s.host.Now()-s.log.savingSince > slowSync
}

// givesWay reports whether this node, with a disk that is stuck or not, should
// leave the lead to others. It does only if they could do better without it.
func (s *Store) givesWay(stuck bool) bool {
	return stuck && s.CanSpare(s.host.ID()) && slices.ContainsFunc(s.host.Map.VoterList(), func(voter shardmap.Member) bool {
		return voter.ID != s.host.ID() && s.detector.Reachable(voter.ID) && !s.detector.Health(voter.ID).Stuck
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
		if h := s.detector.Health(member.ID); h.Leads && h.Term > term && s.detector.Reachable(member.ID) {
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
	if now-s.lastTick >= raftTick {
		s.lastTick = now
		s.raft.Tick()
	}
	if now-s.lastDuty < dutyEvery || s.Leader() != s.host.ID() {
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

func (s *Store) campaign(now time.Duration) {
	voters := s.log.applied.VoterList()
	// While another voter follows a leader, the trouble is this node's own link.
	if !s.isVoter(s.log.applied) || s.behind || s.givesWay(s.detector.Health(s.host.ID()).Stuck) ||
		s.Leader() != 0 || slices.ContainsFunc(voters, s.isLed) {
		s.campaignAt = 0
		return
	}
	term := s.raft.BasicStatus().GetTerm()
	if s.campaignAt == 0 {
		s.campaignAt, s.electionTerm, s.electionTime, s.patientUntil = now, term, campaignRetry, 0
		for _, voter := range voters {
			if voter.ID < s.host.ID() && s.detector.Reachable(voter.ID) {
				s.campaignAt += campaignGap
			}
		}
	}
	s.leaveTimeToVote(now, term, voters)
	if now >= s.campaignAt {
		s.campaignAt = now + s.jittered(campaignRetry)
		s.host.Count(tally.Campaigned)
		_ = s.raft.Campaign() // It never fails.
	}
}

// leaveTimeToVote puts off standing. A vote takes a sync at the candidate and then
// one at a voter, so on slow disks a fixed pace would cut short every election, for
// ever. But lost messages and restarts spoil elections too, and waiting is no cure
// for those. So each term gets longer, but only while some voter is in fact syncing.
func (s *Store) leaveTimeToVote(now time.Duration, term uint64, voters []shardmap.Member) {
	if term != s.electionTerm {
		s.campaignAt, s.patientUntil = now+s.jittered(min(s.electionTime, briskElection)), now+s.jittered(s.electionTime)
		s.electionTerm, s.electionTime = term, min(2*s.electionTime, longestElection)
	}
	if since := s.log.savingSince; since != 0 {
		s.patientUntil = max(s.patientUntil, now+min(2*(now-since), longestElection))
	}
	syncing := func(voter shardmap.Member) bool {
		return s.detector.Reachable(voter.ID) && s.detector.Health(voter.ID).Voting
	}
	if now < s.patientUntil && s.campaignAt < now+campaignRetry && slices.ContainsFunc(voters, syncing) {
		s.campaignAt = now + s.jittered(campaignRetry)
	}
}

// jittered returns between d and twice that.
func (s *Store) jittered(d time.Duration) time.Duration {
	return d + time.Duration(s.host.Rand.Int64N(int64(d)))
}

// nextMemberChange returns the most pressing change that the members need.
func (s *Store) nextMemberChange() (shardmap.MemberChange, bool) {
	if change, ok := s.nextVoterChange(); ok {
		return change, true
	}
	for _, n := range s.host.Map.Members {
		switch {
		case n.State == shardmap.Active && s.detector.Silence(n.ID) > s.AwayAfter && s.detector.Down(n.ID):
			return shardmap.MemberChange{Op: shardmap.MarkAway, ID: n.ID}, true
		case n.State == shardmap.Away && s.detector.Steady(n.ID):
			return shardmap.MemberChange{Op: shardmap.MarkBack, ID: n.ID}, true
		}
	}
	return shardmap.MemberChange{}, false
}

// nextVoterChange replaces a voter that is failing, or that shares its zone with
// another while some zone has none. It adds one first, so that the map is never
// on fewer disks.
func (s *Store) nextVoterChange() (shardmap.MemberChange, bool) {
	m := s.host.Map
	voters := m.VoterList()
	sharesZone := func(n shardmap.Member) bool {
		return slices.ContainsFunc(voters, func(v shardmap.Member) bool { return v.Zone == n.Zone && v.ID != n.ID })
	}
	usable := func(n shardmap.Member) bool { return s.detector.Fit(n.ID) && s.detector.Health(n.ID).Term != 0 }
	failing := slices.IndexFunc(voters, func(v shardmap.Member) bool {
		return v.State != shardmap.Active || s.detector.Silence(v.ID) > voterPatience && s.detector.Down(v.ID)
	})
	crowded := slices.IndexFunc(voters, func(v shardmap.Member) bool { return v.ID != s.host.ID() && sharesZone(v) })

	var next shardmap.NodeID
	switch {
	case len(voters) > shardmap.Voters:
		extra := failing
		if extra < 0 {
			extra = crowded
		}
		if extra < 0 {
			extra = slices.IndexFunc(voters, func(v shardmap.Member) bool { return v.ID != s.host.ID() })
		}
		s.host.Count(tally.VoterReplaced)
		return shardmap.MemberChange{Op: shardmap.Demote, ID: voters[extra].ID}, true
	case len(voters) < shardmap.Voters || failing >= 0:
		next = m.NextVoter(usable)
	case crowded >= 0:
		next = m.NextVoter(func(n shardmap.Member) bool { return usable(n) && s.detector.Steady(n.ID) && !sharesZone(n) })
	}
	return shardmap.MemberChange{Op: shardmap.Promote, ID: next}, next != 0
}
