package shardlog

import (
	"cmp"
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// This file decides who is in the next epoch. Any choice made here is safe.

// successors returns the next epoch's replicas. Its writer is the heir, or
// else a replica that has nothing to catch up on, this node if possible.
func (s *Shard) successors() []shardmap.Replica {
	r, self := s.recovery, s.log.ID()
	candidates := []shardmap.NodeID{r.heir}
	if s.Ready() {
		candidates = append(candidates, self)
	}
	for _, a := range r.answers {
		if a.Ready {
			candidates = append(candidates, a.From.Node)
		}
	}
	for _, node := range append(append(candidates, self), s.Info().Homes...) {
		if s.log.detector.Fit(node) {
			return s.replicasFor(node)
		}
	}
	return nil
}

// heir returns the follower that would best take over as the writer, or 0.
func (s *Shard) heir(usable func(shardmap.NodeID) bool) (best shardmap.NodeID) {
	for _, f := range s.writer.followers {
		if f.ready && usable(f.Node) && !s.restarted(f.Replica) && (best == 0 || s.homeRank(f.Node) < s.homeRank(best)) &&
			len(s.replicasFor(f.Node)) >= 2 {
			best = f.Node
		}
	}
	return best
}

// homeRank is a node's place among the shard's homes, or after them all.
func (s *Shard) homeRank(node shardmap.NodeID) int {
	if i := slices.Index(s.Info().Homes, node); i >= 0 {
		return i
	}
	return shardmap.Copies
}

// replicasFor returns the best replicas for an epoch with this writer: its
// homes if they are well, and stand-ins for those that aren't.
func (s *Shard) replicasFor(writer shardmap.NodeID) []shardmap.Replica {
	d, m := s.log.detector, s.log.Map
	chosen := make([]shardmap.Replica, 0, shardmap.Copies)
	name := func(node shardmap.NodeID) shardmap.Replica { return shardmap.Replica{Node: node, Boot: d.Boot(node)} }
	usable := func(node shardmap.NodeID) bool {
		return d.Fit(node) && d.Linked(writer, node) && !slices.Contains(chosen, name(node))
	}
	present := func(node shardmap.NodeID) bool { return slices.Contains(s.segment.Replicas, name(node)) }
	// A node that has only just come back may go again, so it waits unless it is needed.
	settled := func(node shardmap.NodeID) bool { return present(node) || d.Steady(node) }

	chosen = append(chosen, name(writer))
	for _, home := range s.Info().Homes {
		if len(chosen) < shardmap.Copies && usable(home) && settled(home) {
			chosen = append(chosen, name(home))
		}
	}
	for len(chosen) < shardmap.Copies {
		crowds := func(n shardmap.Member) bool {
			return slices.ContainsFunc(chosen, func(r shardmap.Replica) bool {
				other, _ := m.Member(r.Node)
				return other.Zone == n.Zone
			})
		}
		candidates := slices.DeleteFunc(slices.Clone(m.Members), func(n shardmap.Member) bool { return !usable(n.ID) })
		if len(candidates) == 0 {
			break
		}
		best := slices.MinFunc(candidates, func(a, b shardmap.Member) int {
			return cmp.Or(
				prefer(a.State == shardmap.Active, b.State == shardmap.Active),
				prefer(settled(a.ID), settled(b.ID)),
				cmp.Compare(s.homeRank(a.ID), s.homeRank(b.ID)),
				prefer(present(a.ID), present(b.ID)),
				prefer(!crowds(a), !crowds(b)),
				prefer(d.Partner(a.ID), d.Partner(b.ID)),
				cmp.Compare(shardmap.Affinity(s.ID, a.ID), shardmap.Affinity(s.ID, b.ID)))
		})
		chosen = append(chosen, name(best.ID))
	}
	return chosen
}

// prefer orders true before false.
func prefer(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}
