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
	m, view := s.host.Map, s.view()
	quorumWith := view.Majority(votes, func(v *health.Member) bool { return v.Reachable })
	quorumWithout := view.Majority(votes, func(v *health.Member) bool { return v.Reachable && v.ID != s.host.ID() })
	replaceable := len(m.VoterList()) > shardmap.Voters || m.NextVoter(s.couldVote) != 0
	return quorumWith && !quorumWithout && replaceable
}

// couldVote reports whether a member is in a state to be given a vote, however slow it is.
func (s *Store) couldVote(n shardmap.Member) bool {
	m := s.view().Member(n.ID)
	return m.Usable && m.Said.Term != 0
}

// couldVotePromptly reports whether a member could vote, and has no fault.
func (s *Store) couldVotePromptly(n shardmap.Member) bool {
	return s.couldVote(n) && s.view().Member(n.ID).Fault == health.None
}

// keepsVoteForZone reports whether a voter is only slow, and the voters would cover fewer
// zones without it. A zone that is far away is slow for good, and if it lost its vote,
// the loss of another zone would stop the store.
func (s *Store) keepsVoteForZone(voter *health.Member) bool {
	zones := map[string]bool{}
	for _, member := range s.host.Map.Members {
		if member.State == shardmap.Active && s.couldVotePromptly(member) {
			zones[member.Zone] = true
		}
	}
	return voter.IsSlow() && !zones[voter.Zone] && len(zones) < shardmap.Voters
}

// isFailing reports whether a voter should lose its vote. With one that is limping, every
// close would wait for it if a second failed.
func (s *Store) isFailing(n shardmap.Member) bool {
	voter := s.view().Member(n.ID)
	switch {
	case voter.State != shardmap.Active:
		return true
	case voter.Fault == health.Silent:
		return voter.Silence > timing.ReplaceVoterAfter
	}
	limping := (voter.Relieved || voter.Fault == health.SlowDisk) && voter.FaultFor > timing.ReplaceVoterAfter
	return limping && voter.ID != s.host.ID() && !s.keepsVoteForZone(voter)
}

// nextMemberChange returns the most pressing change that the members need.
func (s *Store) nextMemberChange() (shardmap.MemberChange, bool) {
	if change, ok := s.nextVoterChange(); ok {
		return change, true
	}
	for _, m := range s.view().Members {
		switch {
		case m.State == shardmap.Active && m.Fault == health.Silent && m.Silence > s.AwayAfter:
			return shardmap.MemberChange{Op: shardmap.MarkAway, ID: m.ID}, true
		case m.State == shardmap.Away && m.Usable:
			return shardmap.MemberChange{Op: shardmap.MarkBack, ID: m.ID}, true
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
	failing := slices.IndexFunc(voters, s.isFailing)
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
		next = m.NextVoter(s.couldVotePromptly)
		// A slow voter is better than none, but no better than another that is slow.
		if next == 0 && (failing < 0 || !s.view().Member(voters[failing].ID).IsSlow()) {
			next = m.NextVoter(s.couldVote)
		}
	case crowded >= 0:
		next = m.NextVoter(func(n shardmap.Member) bool { return s.couldVote(n) && !sharesZone(n) })
	}
	return shardmap.MemberChange{Op: shardmap.Promote, ID: next}, next != 0
}
