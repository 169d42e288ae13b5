package epochstore

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The restart check takes every other voter's log for a witness, which is sound while one disk at
// a time is bad. But a voter whose Raft log was damaged knows that it has lost all of it: it is
// blank. If those that are blank or replaced make up a quorum, they alone may have had the last
// entries. None then votes, and the store is lost until an operator has it rebuilt. Unlike
// the replaced, the blank stay members, since the rest of their disks may hold last copies.

// isBlank reports whether this node has lost its Raft log, and nothing has yet made up for that.
// It then starts a log from some peer's map, so the evidence is a damaged disk with no entries.
// An old copy counts too, if a farewell has shown it up, in this boot or an earlier one.
func (s *Store) isBlank() bool {
	excused := s.excusedAt != 0 && s.host.Map != nil && s.host.Map.Version >= s.excusedAt
	if !s.host.DiskDamaged() || s.raft != nil && !s.behind || excused {
		return false
	}
	if f := s.farewell; f != nil {
		return !s.isMadeGood(f.LastTerm, f.LastIndex)
	}
	return must(s.log.LastIndex()) < must(s.log.FirstIndex()) || !s.isMadeGood(s.log.hadTerm, s.log.hadIndex)
}

// isMadeGood reports whether this node's log, or another voter's, is as new as a farewell's last entry.
// A farewell only says what a disk has lost, be it blank or an old copy. It doesn't bring that back.
func (s *Store) isMadeGood(lastTerm, lastIndex uint64) bool {
	reaches := func(term, index uint64) bool { return !older(term, index, lastTerm, lastIndex) }
	return reaches(s.log.last()) || s.host.Map != nil && slices.ContainsFunc(s.witnesses(), func(a answer) bool {
		return reaches(a.LastTerm, a.LastIndex)
	})
}

// blankQuorum returns the voters that are blank, if with the replaced ones they make up a quorum.
func (s *Store) blankQuorum() (blank []shardmap.Member) {
	voters, replaced := s.host.Map.VoterList(), 0
	for _, voter := range voters {
		switch a, answered := s.answers[voter.Addr]; {
		case voter.ID == s.host.ID():
			if s.isBlank() {
				blank = append(blank, voter)
			}
		case answered && a.from.Node != voter.ID && s.succeeds(a):
			replaced++
		case a.from.Node == voter.ID && a.Blank:
			blank = append(blank, voter)
		}
	}
	if 2*(len(blank)+replaced) <= len(voters) {
		return nil
	}
	return blank
}

// excuseBlank notes the boots that are blank as this node rebuilds the store at a version. What they
// have lost was the old store's. A later boot may have lost entries of the new one, and is not excused.
func (s *Store) excuseBlank(version uint64) {
	s.excusedAt, s.excused = version, nil
	for _, a := range s.answers {
		if a.Blank {
			s.excused = append(s.excused, a.from.Boot)
		}
	}
}
