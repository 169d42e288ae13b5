package epochstore

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The restart check. A restarted node can't tell whether its disk is an old
// copy, so it may have forgotten votes and entries. Anything that it helped to
// decide was also seen by another voter. So it hears from all of those, and then
//
//   - moves to a later term than any of theirs, in which it can't have voted,
//     and whose leader holds no stale belief about its log; and
//   - supports no candidate, itself included, whose log is older than theirs.

// check starts Raft if enough voters have answered.
func (s *Store) check() {
	if s.host.Disk.Identity().New {
		s.startRaft(s.log.hardState.GetTerm())
		return
	}
	if !s.TrustDisk && len(s.awaited()) > 0 {
		return
	}
	term := s.log.hardState.GetTerm()
	for _, a := range s.witnesses() {
		term = max(term, a.Term)
	}
	s.behind = true
	s.startRaft(term + 1)
}

// possibleVoters returns the map's voters, and any member that may have become one
// without their knowledge. With three voters or more there is no need to look: a
// quorum of one more still includes a second of the map's voters, whom the check asks.
// But of two voters, this one may have gone on with a newly promoted third alone.
func (s *Store) possibleVoters() []shardmap.Member {
	m := s.host.Map
	voters := m.VoterList()
	if len(voters) >= shardmap.Voters {
		return voters
	}
	for _, voter := range m.VoterList() {
		for _, id := range s.answers[voter.Addr].Promoting {
			member, known := m.Member(id)
			if _, removed := m.Tombstone(id); !known && !removed {
				// The voter has yet to apply this member's joining, so its address is
				// unknown. It counts as silent until a later answer brings the map.
				member = shardmap.Member{ID: id, Addr: "a member that is joining"}
			}
			if member.ID != 0 && !slices.Contains(voters, member) {
				voters = append(voters, member)
			}
		}
	}
	return voters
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

// newerThan returns the addresses of the witnesses whose logs are newer than one that ends here.
func (s *Store) newerThan(lastTerm, lastIndex uint64) (addrs []string) {
	for _, a := range s.witnesses() {
		if cmp.Or(cmp.Compare(lastTerm, a.LastTerm), cmp.Compare(lastIndex, a.LastIndex)) < 0 {
			addrs = append(addrs, a.from.Addr)
		}
	}
	return addrs
}

// ahead returns the witnesses whose logs are newer than this node's.
func (s *Store) ahead() []string { return s.newerThan(s.log.last()) }

const waitAdvice = ": start that node if it is down (with an empty disk if its own is gone)," +
	" or, if this node's disk is certainly not an old copy, restart this one with --trust-disk"

func (s *Store) checkProblem() string {
	return "restarted, and waiting to hear from " + strings.Join(s.awaited(), ", ") + " before it takes part in the epoch store" + waitAdvice
}

// isVoter reports whether this node votes according to m.
func (s *Store) isVoter(m *shardmap.Map) bool {
	member, _ := m.Member(s.host.ID())
	return member.Voter
}
