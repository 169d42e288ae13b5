package epochstore

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The restart check. A restarted node can't tell whether its disk is an old
// copy, so it may have forgotten votes and entries. Anything that it helped to
// decide was also seen by another voter. So it hears from all of those, and then
//
//   - moves to a later term than any of theirs, in which it can't have voted,
//     and whose leader holds no stale belief about its log; and
//   - supports no candidate, itself included, whose log is older than theirs.
//
// Two things can stand in for voters that are absent: the farewell that the node left
// when it was stopped in good order (farewell.go), and an operator's word for its disk.

// check starts Raft if enough voters have answered.
func (s *Store) check() {
	if s.Retiring() {
		return
	}
	if s.host.Disk.Identity().New {
		s.startRaft(s.log.hardState.GetTerm())
		return
	}
	if len(s.awaited()) > 0 && s.farewell == nil && !s.host.DiskTrusted() {
		return
	}
	term := s.log.hardState.GetTerm()
	if s.farewell != nil {
		term = max(term, s.farewell.Term)
	}
	for _, a := range s.witnesses() {
		term = max(term, a.Term)
	}
	s.behind = true
	s.startRaft(term + 1)
}

// possibleVoters returns the map's voters, and any member that may have become one
// without their knowledge. With three voters or more there is no need to look: a
// quorum of one more still includes a second of the map's voters, whom the check asks.
// But of two voters, this one may have gone on with a newly promoted third alone. If it
// did, the third's answer brings a map in which it votes: see awaitsPromotion.
func (s *Store) possibleVoters() []shardmap.Member {
	m := s.host.Map
	voters := m.VoterList()
	if len(voters) >= shardmap.Voters {
		return voters
	}
	for _, voter := range m.VoterList() {
		if voter.ID == s.host.ID() {
			continue // A promotion is committed only once the other voter has it too.
		}
		for _, id := range s.answers[voter.Addr].Promoting {
			if member, ok := m.Member(id); ok && !slices.Contains(voters, member) {
				voters = append(voters, member)
			}
		}
	}
	return voters
}

// awaitsPromotion reports whether a leader of fewer than three voters has a promotion
// under way, and so must append nothing. The new voter then can't hold a later entry
// without knowing that it votes. Otherwise it might be the only one with a committed
// entry after a rollback, and yet be unable to stand for election.
func (s *Store) awaitsPromotion() bool {
	return len(s.log.applied.VoterList()) < shardmap.Voters && (s.promotionProposed || len(s.log.pendingPromotions()) > 0)
}

// witnesses returns the answers of the other voters.
func (s *Store) witnesses() (answers []answer) {
	for _, member := range s.possibleVoters() {
		if a := s.answers[member.Addr]; a.from.Node == member.ID && member.ID != s.host.ID() {
			answers = append(answers, a)
		}
	}
	return answers
}

// awaited returns the addresses of the voters that the check still needs.
func (s *Store) awaited() (addrs []string) {
	voters, checked := s.possibleVoters(), 0
	for _, voter := range voters {
		a, ok := s.answers[voter.Addr]
		switch {
		case voter.ID == s.host.ID():
		case a.from.Node == voter.ID:
			if a.Checked {
				checked++
			}
		case !ok || !s.succeeds(a):
			addrs = append(addrs, voter.Addr)
		}
	}
	if 2*checked > len(voters) {
		return nil // A majority without this node has seen all that was decided.
	}
	return addrs
}

// succeeds reports whether an answer from a voter's address, but not from that
// voter, shows that the voter's disk is lost.
func (s *Store) succeeds(a answer) bool {
	_, predecessor := s.host.Map.Tombstone(a.from.Node)
	return !predecessor && !s.foreign(a.from)
}

// mayElect reports whether a log that ends here has all that this node may have forgotten.
func (s *Store) mayElect(lastTerm, lastIndex uint64) bool {
	return !s.behind || len(s.newerThan(lastTerm, lastIndex)) == 0
}

// newerThan returns the addresses of the voters whose logs are, or may be, newer than
// one that ends here in a way that this node may have forgotten.
func (s *Store) newerThan(lastTerm, lastIndex uint64) (addrs []string) {
	for _, a := range s.witnesses() {
		// A disk that is vouched for has forgotten nothing, but heeding a voter that is
		// running costs no wait, and helps if the operator was wrong.
		excused := s.host.DiskTrusted() && !s.isRecent(a)
		member, _ := s.host.Map.Member(a.from.Node)
		if member.Voter && older(lastTerm, lastIndex, a.LastTerm, a.LastIndex) && !excused {
			addrs = append(addrs, a.from.Addr)
		}
	}
	if f := s.farewell; f != nil && older(lastTerm, lastIndex, f.LastTerm, f.LastIndex) {
		addrs = append(addrs, s.awaited()...)
	}
	return addrs
}

// older reports whether the first of two logs, each given by its last entry, is the older.
func older(term, index, otherTerm, otherIndex uint64) bool {
	return cmp.Or(cmp.Compare(term, otherTerm), cmp.Compare(index, otherIndex)) < 0
}

func (s *Store) isRecent(a answer) bool {
	return a.at != 0 && s.host.Now()-a.at <= timing.StandingMemory
}

// ahead returns the voters whose logs this node must catch up with before it votes.
func (s *Store) ahead() []string { return s.newerThan(s.log.last()) }

// VouchableWait returns the absent voters that this node waits for, if an operator
// could end that wait by vouching for the disks of the nodes that are running.
func (s *Store) VouchableWait() (absent []string) {
	if s.host.Map == nil || s.Retiring() || s.host.DiskDamaged() {
		return nil
	}
	if s.raft == nil {
		absent = s.awaited()
	} else if s.behind {
		absent = slices.DeleteFunc(s.ahead(), func(addr string) bool { return s.isRecent(s.answers[addr]) })
	}
	voters, usable := s.host.Map.VoterList(), 0
	for _, voter := range voters {
		a := s.answers[voter.Addr]
		running := a.from.Node == voter.ID && s.isRecent(a)
		if voter.ID == s.host.ID() || (running && (a.Checked || !a.Damaged)) {
			usable++
		}
	}
	if 2*usable <= len(voters) {
		return nil // There would still be no quorum.
	}
	return absent
}

// waitAdvice tells an operator how to end the restart check.
func (s *Store) waitAdvice() string {
	const start = "start that node if it is down, with an empty disk if its own is gone"
	switch {
	case len(s.VouchableWait()) > 0:
		return ": " + start + ", or go on without it by `tideline vouch`"
	case s.host.DiskDamaged():
		return ": this node's disk has lost data, so nobody can vouch for it: " + start
	}
	return ": " + start
}

// isVoter reports whether this node votes according to m.
func (s *Store) isVoter(m *shardmap.Map) bool {
	member, _ := m.Member(s.host.ID())
	return member.Voter
}
