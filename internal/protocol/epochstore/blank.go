package epochstore

import (
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The restart check takes every other voter's log for a witness, which is sound while one disk at
// a time is bad. But a voter whose Raft log was damaged knows that it has lost all of it: it is
// blank. If those that are blank or replaced make up a quorum, they alone may have had the last
// entries. None then votes, and the store is lost until an operator recovers it. Unlike
// the replaced, the blank stay members, since the rest of their disks may hold last copies.

// isBlank reports whether this node has lost its Raft log, and nothing has yet made up for that.
// It then starts a log from some peer's map, so the evidence is a damaged disk whose log has never had an entry.
// An old copy counts too, if a farewell has shown it up, in this boot or an earlier one.
func (s *Store) isBlank() bool {
	if !s.host.DiskDamaged() || s.raft != nil && !s.behind {
		return false
	}
	if f := s.farewell; f != nil {
		return !s.isMadeGood(f.LastTerm, f.LastIndex)
	}
	return !s.log.own || !s.isMadeGood(s.log.hadTerm, s.log.hadIndex)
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

// quorumProblem says what this node sees, if the voters that have answered with their disks and Raft logs can't
// be a quorum. It advises nothing that gives those up: this node's map may be old, and the store sound.
func (s *Store) quorumProblem() string {
	voters, blank := s.host.Map.VoterList(), s.blankQuorum()
	replaced := slices.DeleteFunc(slices.Clone(voters), func(voter shardmap.Member) bool {
		a := s.answers[voter.Addr]
		return !s.isRecent(a) || a.from.Node == voter.ID || !s.succeeds(a)
	})
	if 2*(len(replaced)+len(blank)) < len(voters) || s.Available() {
		return ""
	}
	var seen []string
	if len(replaced) > 0 {
		seen = append(seen, "other disks answer at "+addresses(replaced)+" (put the old ones back, if they exist)")
	}
	if len(blank) > 0 {
		seen = append(seen, "the Raft log is lost at "+addresses(blank)+" (don't wipe such a disk, which may have last copies)")
	}
	return "the epoch store has no quorum, by this node's map of " + addresses(s.host.Map.Members) + ": " + strings.Join(seen, ", and ") +
		". If the cluster has had other members since, that map is old: mend the network. See docs/disasters.md"
}

func addresses(members []shardmap.Member) string {
	var addrs []string
	for _, member := range members {
		addrs = append(addrs, member.Addr)
	}
	slices.Sort(addrs)
	return strings.Join(addrs, ", ")
}
