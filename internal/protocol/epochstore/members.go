package epochstore

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/tally"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// NeededToReplaceVoter reports whether the store would lose its quorum if this node
// stopped now, but would not once an absent voter has been replaced.
func (s *Store) NeededToReplaceVoter() bool {
	m := s.host.Map
	voters, others := m.VoterList(), 0
	for _, voter := range voters {
		if voter.ID != s.host.ID() && s.detector.Reachable(voter.ID) {
			others++
		}
	}
	replaceable := len(voters) > shardmap.Voters || m.NextVoter(s.couldVote) != 0
	return s.isVoter(m) && 2*others <= len(voters) && 2*(others+1) > len(voters) && replaceable
}

// couldVote reports whether a member is in a state to be given a vote.
func (s *Store) couldVote(n shardmap.Member) bool {
	return s.detector.Fit(n.ID) && !s.detector.Limping(n.ID) && s.detector.Health(n.ID).Term != 0
}

// keepsVoteForZone reports whether a voter is only slow, and the voters would cover fewer
// zones without it. A zone that is far away is slow for good, and if it lost its vote,
// the loss of another zone would stop the store.
func (s *Store) keepsVoteForZone(voter shardmap.Member) bool {
	zones := map[string]bool{}
	for _, member := range s.host.Map.Members {
		if member.State == shardmap.Active && s.couldVote(member) {
			zones[member.Zone] = true
		}
	}
	_, fault := s.detector.Verdict(voter.ID)
	return fault == health.Slow && !zones[voter.Zone] && len(zones) < shardmap.Voters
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
	failing := slices.IndexFunc(voters, func(v shardmap.Member) bool {
		// With one voter limping, every close would wait for it if a second failed.
		limping := s.detector.Limping(v.ID) && s.detector.Condition(v.ID).For > timing.ReplaceVoterAfter && v.ID != s.host.ID()
		silent := s.detector.Silence(v.ID) > timing.ReplaceVoterAfter && s.detector.Down(v.ID)
		return v.State != shardmap.Active || (limping && !s.keepsVoteForZone(v)) || silent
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
		next = m.NextVoter(s.couldVote)
	case crowded >= 0:
		next = m.NextVoter(func(n shardmap.Member) bool { return s.couldVote(n) && s.detector.Steady(n.ID) && !sharesZone(n) })
	}
	return shardmap.MemberChange{Op: shardmap.Promote, ID: next}, next != 0
}
