package epochstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Found makes a new cluster of the order's parties, with this node's settings. It returns nil
// once the first map is on this node's disk. The other founders then get it as any joining node does.
func (s *Store) Found(o Order) error {
	switch m := s.log.applied; {
	case s.host.From.Cluster == o.ID:
		return nil
	case m != nil && m.Cluster == o.ID:
		return pendingf("%s is saving the first map", s.host.From.Addr)
	case s.knownCluster() != "":
		return belongs(s.host.From.Addr, s.knownCluster())
	case len(o.Parties) < shardmap.Copies:
		return fmt.Errorf("a cluster needs %d nodes or more, and there are %d", shardmap.Copies, len(o.Parties))
	}
	answers, err := s.gatherPledges(o, nil)
	if err != nil {
		return err
	}
	var founders []shardmap.Member
	for _, a := range answers {
		if a.KnownCluster != "" {
			return belongs(a.from.Addr, a.KnownCluster)
		}
		founders = append(founders, shardmap.Member{ID: a.from.Node, Addr: a.from.Addr, Zone: a.Zone})
	}
	s.adopt(shardmap.Found(o.ID, founders, s.Shards, s.Settings))
	return s.Found(o)
}

func belongs(addr, knownCluster string) error { return fmt.Errorf("%s %s", addr, knownCluster) }

// knownCluster says which cluster this node is in or is about to join, or returns "".
func (s *Store) knownCluster() string {
	cluster := s.host.Disk.Identity().Cluster
	if m := s.log.applied; m != nil {
		cluster = cmp.Or(cluster, m.Cluster)
	}
	if cluster != 0 {
		return fmt.Sprintf("belongs to cluster %016x already", cluster)
	}
	if a, ok := s.heardMember(); ok {
		return fmt.Sprintf("is waiting to join cluster %016x, of which %s is a member", a.from.Cluster, a.from.Addr)
	}
	return ""
}

// heardMember returns a recent answer from a member of the cluster that this node, which has no map, is to join.
func (s *Store) heardMember() (answer, bool) {
	for _, addr := range slices.Concat(s.Join, s.callers) {
		if a := s.answers[addr]; a.from.Cluster != 0 && !a.stranger && !s.foreign(a.from) && s.isRecent(a) {
			return a, true
		}
	}
	return answer{}, false
}
