package epochstore

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A voter whose process crashed on a machine that stayed up can skip the restart check. The
// machine's note (disk.Note) shows that the disk has all that was synced there. The note also has
// the last term in which the node had a leader, and had itself forgotten nothing.
//
// The note can't show that no copy of the disk has run on another machine since. But such a boot
// had no note, so it has fenced every other voter, and a fence is more than fenceSlack above any
// term that had a leader before. So a voter that answers from no later than that confirms the proof.
//
// That needs the answering voter to be among those that any other boot has had to fence. It is, if
// the voters are the three of this node's log, by a map from before any fence, and neither end has a
// promotion in its log: while this node is silent, the
// voters can't change without an entry in the other's log. A node that leaves a farewell empties the noted term first,
// since its keeper must hear of the next boot that takes part.
//
// lab/model/restart checks these rules exhaustively. journal/proving-a-disk-after-a-crash.md has the options.

// fenceSlack is how many terms a fence skips, and so how many elections a node may miss and keep its proof.
// With none, a node that was killed during an election would wait for the absent voter.
const fenceSlack = 1000

// noteTerm notes the present term, if a later boot may go on from it.
func (s *Store) noteTerm() {
	if s.raft == nil || s.behind || s.log.savingSince != 0 || s.host.Disk.NotedTerm() == s.log.savedTerm {
		return
	}
	if status := s.raft.BasicStatus(); status.Lead != raft.None && status.GetTerm() == s.log.savedTerm {
		s.host.Disk.NoteTerm(s.log.savedTerm)
	}
}

// isProved reports whether this node's Raft log is known to have all that any of its boots has synced.
func (s *Store) isProved() bool {
	noted, m := s.host.Disk.NotedTerm(), s.host.Map
	if noted == 0 || s.farewell != nil || !s.isVoter(m) || len(m.VoterList()) != shardmap.Voters || len(s.log.pendingPromotions()) > 0 {
		return false
	}
	unfenced := noted + fenceSlack
	sameID := func(a, b shardmap.Member) bool { return a.ID == b.ID }
	if m.Term > unfenced || !slices.EqualFunc(m.VoterList(), s.log.applied.VoterList(), sameID) {
		return false // A voter that was promoted after a fence may never have heard of that term.
	}
	return slices.ContainsFunc(s.witnesses(), func(a answer) bool {
		return a.Term <= unfenced && len(a.Promoting) == 0 && a.MapVersion != 0 && a.MapVersion <= m.Version && !a.Damaged
	})
}
