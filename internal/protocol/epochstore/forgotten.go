package epochstore

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/harborline/tideline/api"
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
		s.err = fmt.Errorf("%w: `tideline vouch` was given for a disk that was old, and the cluster at %s has gone on without changes that this disk has."+
			" Acknowledged writes may be among them", ErrSuperseded, addresses(m.Members))
		return true
	}
	return own.HasLeaptOver(m)
}

// noteWord remembers if a voter's restart check is passing only because its disk is vouched for.
func (s *Store) noteWord() {
	if self, _ := s.host.Map.Member(s.host.ID()); self.Voter && len(s.awaited()) > 0 && s.farewell == nil {
		s.word = &peer.Word{Term: cmp.Or(s.fence, s.highestTerm()) + 1, UnixSeconds: s.host.VouchedAt}
	}
}

func (s *Store) awaitsLeap(w *peer.Word) bool {
	return w != nil && s.host.Map.LeaptIn < w.Term && s.host.Map.ClusterVersion() >= api.ClusterVersionCertain
}

// leapFor has a leader make every shard leap. Replicas can prove where an epoch ended, but not that the store has
// forgotten no later one. The word comes with the vote, so the leap is ahead of any close that this leader takes.
func (s *Store) leapFor(w *peer.Word) {
	if !s.awaitsLeap(w) || s.raft == nil || s.awaitsPromotion() {
		return
	}
	status := s.raft.BasicStatus()
	if term := status.GetTerm(); status.RaftState == raft.StateLeader && term >= w.Term && term > s.leaptIn {
		leap := s.withHandovers(shardmap.Command{LeapTo: shardmap.FloorAbove(w.UnixSeconds, 0), LeapSince: w.Term})
		if s.raft.Propose(codec.Append(nil, leap)) == nil {
			s.leaptIn = term
		}
	}
}
