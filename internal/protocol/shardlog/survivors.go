package shardlog

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// After `tideline recover`, a shard's state may go on from any member's checkpoint. So the close that says which records
// are unsure must have heard every member, and not just the replicas, or a trim that was obeyed could be called void.
// The wait costs nothing: no writer passes the loss that follows until every member has answered it too (fork.go).

// unheardSurvivors returns the members, beside the replicas, that have yet to answer the seal of an epoch that a recovery gave up.
func (s *Shard) unheardSurvivors() (nodes []shardmap.NodeID) {
	if !s.log.Map.IsRebuilding(s.ID) {
		return nil
	}
	for _, m := range s.log.Map.Members {
		if _, named := s.segment.On(m.ID); !named && replyOf(s.survivors, m.ID) == nil {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// awaitedSurvivors is unheardSurvivors, unless the epoch is known to have stayed open, so that nothing will be unsure.
func (s *Shard) awaitedSurvivors() []shardmap.NodeID {
	unheard := s.unheardSurvivors()
	if len(unheard) == 0 {
		return nil
	}
	r := s.recovery
	tail, evidence := s.chooseEnd()
	if r.confirmed && evidence != TooManyBadDisks && s.Info().Planned == nil && Agreed(r.answers, tail) == nil {
		return nil
	}
	return unheard
}

func (s *Shard) sealSurvivors() {
	for _, node := range s.unheardSurvivors() {
		if s.log.detector.View().Reachable(node) {
			e := s.log.ToNode(node, peer.Control)
			e.Seals = append(e.Seals, s.at())
		}
	}
}

func (s *Shard) onSurvivorSealed(from peer.Sender, m peer.Sealed) {
	if !slices.Contains(s.unheardSurvivors(), from.Node) {
		return
	}
	s.survivors = append(s.survivors, Reply{from.Replica(), m})
	if s.recovery.decidedAt == 0 && !s.stalled() {
		s.press(s.log.Now())
	}
}
