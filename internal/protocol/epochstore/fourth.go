package epochstore

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// While a vote moves there are four voters, of which one has usually failed. If the newcomer
// fails too, the other two are no majority, though they were one before and would be one after.
// So the demotion that ends the move is committed as soon as two voters have it that are voters
// both before the move and after it. Every quorum that could elect a leader, among the three
// before, the four, or the three after, has one of those two. So does every restart check.
// lab/model/restart checks this.
//
// Taking the failed voter's vote first would be simpler, but would leave the map with two
// voters, where the loss of one disk is the loss of the store.

// shedFourthVoter has a leader of four voters get back to three, even without a majority.
func (s *Store) shedFourthVoter() {
	if len(s.log.applied.VoterList()) <= shardmap.Voters || s.host.Map.Version != s.log.applied.Version {
		return
	}
	pending := s.log.pendingMemberChanges()
	// Raft takes no change from a leader that has yet to apply an entry of its own.
	if len(pending) == 0 && s.log.applied.Term == s.raft.BasicStatus().GetTerm() && s.Synced() {
		worst, _ := s.worstVoter()
		s.host.Count(coverage.VoterReplaced)
		s.appendCommand(shardmap.Command{Member: &shardmap.MemberChange{Op: shardmap.Demote, ID: worst.ID}})
	}
	if len(pending) == 1 && pending[0].Op == shardmap.Demote && pending[0].ID != s.host.ID() && s.isHeldByThoseWhoStay(pending[0]) {
		// Raft then counts among the three that are left, and so finds the entry committed.
		change, _ := confChange(shardmap.Command{Member: &pending[0]})
		s.raft.ApplyConfChange(change)
	}
}

// isHeldByThoseWhoStay reports whether two voters, other than the newcomer and the one that is
// demoted, have synced the demotion and an entry of this leader's term that is no earlier.
func (s *Store) isHeldByThoseWhoStay(demotion shardmap.MemberChange) bool {
	m, holders := s.log.applied, 0
	s.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member, _ := m.Member(shardmap.NodeID(id))
		if !member.Voter || member.ID == m.Newcomer || member.ID == demotion.ID {
			return
		}
		term, err := s.log.Term(progress.Match)
		if err == nil && term == s.raft.BasicStatus().GetTerm() && slices.ContainsFunc(s.log.unapplied(progress.Match), isConfChange) {
			holders++
		}
	})
	return holders >= 2 && m.Allows(demotion)
}

// wouldHoldUpMove reports whether a command would get ahead of the demotion. Raft takes one
// change of members at a time, and four voters might never commit this one.
func (s *Store) wouldHoldUpMove(c shardmap.Command) bool {
	_, changesMembers := confChange(c)
	return changesMembers && len(s.log.applied.VoterList()) > shardmap.Voters
}

// awaitsMove reports whether a vote has just begun to move. A fence waits for that, since
// it deposes the leader, and the four voters might not be able to elect another.
func (s *Store) awaitsMove() bool {
	voters := s.log.applied.VoterCount()
	if voters < shardmap.Voters || voters+len(s.log.pendingPromotions()) == shardmap.Voters {
		s.movingSince = 0
		return false
	}
	s.movingSince = cmp.Or(s.movingSince, s.host.Now())
	return s.host.Now()-s.movingSince < timing.VoteMove
}
