package epochstore

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// If an operator vouches for an old disk, the store may go on without entries that it had committed. An absent node
// that has those is then in another history, though under the same id. See shardmap/leaps.go.

// hasPartedFrom reports whether a map of this node's history shows that to have happened. The side that was forgotten stops.
func (s *Store) hasPartedFrom(m *shardmap.Map) bool {
	own := s.known()
	switch {
	case own == nil || m == nil || m.Cluster != own.Cluster || m.History() != own.History():
		return false
	case m.HasLeaptOver(own.Recorded()):
		s.err = fmt.Errorf("%w: old disks were put back or vouched for, and the cluster at %s has gone on without changes that this disk has."+
			" Acknowledged writes may be among them", ErrSuperseded, addresses(m.Members))
		return true
	}
	return own.HasLeaptOver(m)
}

// noteWord remembers if a voter's restart check is passing only because its disk is vouched for.
func (s *Store) noteWord() {
	if self, _ := s.host.Map.Member(s.host.ID()); self.Voter && len(s.awaited()) > 0 && s.farewell == nil {
		s.word = &peer.Word{Term: cmp.Or(s.fence, s.highestTerm()) + 1, UnixSeconds: s.host.UnixSeconds()}
		s.keepWord(s.word)
	}
}

func (s *Store) awaitsLeap(w *peer.Word) bool {
	return w != nil && s.host.Map.LeaptIn < w.Term
}

// keepWord remembers a word, or nil, since the election that it came with may be won only later.
func (s *Store) keepWord(w *peer.Word) {
	if s.awaitsLeap(w) && !slices.Contains(s.words, *w) {
		s.words = append(s.words, *w)
	}
}

// dueWord returns a word for which this node, as the leader, has yet to propose a leap, or nil.
func (s *Store) dueWord() *peer.Word {
	s.words = slices.DeleteFunc(s.words, func(w peer.Word) bool { return !s.awaitsLeap(&w) })
	if len(s.words) == 0 || s.raft == nil || s.HasOldMap() { // An older binary would skip the leap, so the map is raised first.
		return nil
	}
	status := s.raft.BasicStatus()
	if status.RaftState != raft.StateLeader || status.GetTerm() <= s.leaptIn {
		return nil
	}
	var due *peer.Word
	for _, w := range s.words {
		if w.Term <= status.GetTerm() && (due == nil || w.Term > due.Term) {
			due = &w
		}
	}
	return due
}

// proposeLeap has a leader make every shard leap, if a word calls for it. Replicas can prove where an epoch ended, but not
// that the store has forgotten no later one, whose offsets a close without a leap would give out again. A voter sends
// its word with its vote, and appendCommand appends nothing while one is due, so the leap is ahead of every close.
func (s *Store) proposeLeap() {
	w := s.dueWord()
	if w == nil || s.awaitsPromotion() || !s.host.Map.MayLeapAt(s.host.UnixSeconds()) {
		return
	}
	leap := s.withHandovers(shardmap.Command{LeapTo: shardmap.LeapFloor(s.host.TimeOfDay()), LeapSince: w.Term})
	err := s.raft.Propose(codec.Append(nil, leap))
	if err == nil {
		s.leaptIn = s.raft.BasicStatus().GetTerm()
	}
}
