package epochstore

import (
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// HearOf takes a notice of a history, which the caller knows to be a node's, and recent. It stops this node only
// where that history's map would (history.go). A node that might follow that history asks for the map instead.
func (s *Store) HearOf(n shardmap.Notice) {
	own, other := s.host.Map, n.Lineage()
	if own == nil || s.err != nil || s.isSwitching() || other.Cluster != own.Cluster || !other.Supersedes(own) {
		return
	}
	fork, descends := other.ChildOf(own.History())
	if descends && n.HasMember(s.host.ID(), s.host.From.Addr) && s.hasRestedSince(fork) {
		s.askSoon(n.From)
		return
	}
	s.err = fmt.Errorf("%w: this node is in history %016x, and a client has brought word of %016x, at %s. The disk may have acknowledged writes which that one lacks",
		ErrSuperseded, own.History(), other.History(), n.From)
	if own.ClusterVersion() < api.ClusterVersion4 {
		return
	}
	for _, member := range own.Members {
		s.host.To(member.Addr, peer.Control).Notice = &n
	}
}
