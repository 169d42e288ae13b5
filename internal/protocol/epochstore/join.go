package epochstore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// found makes a new cluster, if this is the first of the listed nodes and every
// one of them has answered that it is in none. An empty disk alone never does:
// it could be a wiped member of a cluster that is out of reach.
func (s *Store) found() {
	if len(s.Join) < shardmap.Copies || s.log.applied != nil || s.host.Disk.Identity().Cluster != 0 {
		return
	}
	var founders []shardmap.Member
	for _, addr := range s.Join {
		a, ok := s.answers[addr]
		if !ok || a.from.Cluster != 0 || a.LastIndex != 0 || !slices.Equal(a.Founders, s.Join) ||
			slices.ContainsFunc(founders, func(f shardmap.Member) bool { return f.ID == a.from.Node }) {
			return
		}
		founders = append(founders, shardmap.Member{ID: a.from.Node, Addr: a.from.Addr, Zone: a.Zone})
	}
	if founders[0].ID == s.host.ID() {
		s.adopt(shardmap.Found(s.host.Rand.Uint64()|1, founders, s.Shards, s.Settings))
	}
}

// join adopts a member's map if it names this node, and otherwise asks to be added.
func (s *Store) join(member peer.Sender, standing peer.Standing, m *shardmap.Map) {
	switch {
	case s.log.applied != nil || !s.meant(standing.Asked, m):
	case s.admits(m):
		s.adopt(m)
	case s.err == nil:
		s.host.To(member.Addr, peer.Control).Join = &peer.Join{Zone: s.Zone, Boot: member.Boot, Stamp: standing.Stamp}
	}
}

// meant reports whether m, which came from addr, is of the cluster that --join
// means. The nodes listed there may all have been removed since, but the members
// still call at the address of a lost disk. So might those of another cluster.
func (s *Store) meant(addr string, m *shardmap.Map) bool {
	return slices.ContainsFunc(s.Join, func(listed string) bool {
		return listed == addr || listed != s.host.From.Addr && m.Knows(listed)
	})
}

// adopt starts the Raft log from m. It is synced before anyone hears of it, or
// a founder that crashed could found a second cluster.
func (s *Store) adopt(m *shardmap.Map) {
	s.log.begin(m, func() { s.enter(m) })
}

// enter makes the node a member of the cluster whose map is on its disk.
func (s *Store) enter(m *shardmap.Map) {
	if s.host.Disk.Identity().Cluster == 0 {
		s.host.Disk.SaveCluster(m.Cluster, func() { s.enter(m) })
		return
	}
	s.host.From.Cluster = m.Cluster
	if s.publish(m); s.err == nil {
		s.host.Log.Info("member of a cluster", "cluster", fmt.Sprintf("%016x", m.Cluster), "members", len(m.Members), "shards", len(m.Shards))
		s.lastAsk = 0
		s.check()
	}
}

// onJoin adds a node. An empty disk is a new member even at an old address, and
// its arrival there is how the cluster learns that the old disk is lost.
func (s *Store) onJoin(from peer.Sender, join peer.Join) {
	if join.Boot != s.host.From.Boot {
		return
	}
	change := shardmap.MemberChange{Op: shardmap.Join, ID: from.Node, Addr: from.Addr, Zone: join.Zone}
	if old, taken := s.host.Map.MemberAt(from.Addr); taken {
		_, gone := s.host.Map.Tombstone(from.Node)
		if gone || old.ID == from.Node || s.view().Linked(s.host.ID(), old.ID) || s.view().Member(old.ID).HeardAt >= join.Stamp {
			return
		}
		change = shardmap.MemberChange{Op: shardmap.Replace, ID: old.ID}
	}
	if s.host.Map.Allows(change) {
		s.Propose(shardmap.Command{Member: &change})
	}
}

// checkCluster stops a node whose disk is not from the cluster that it was told to join.
func (s *Store) checkCluster() {
	var others, foreign int
	var theirs uint64
	for _, addr := range s.Join {
		a, ok := s.answers[addr]
		if addr == s.host.From.Addr || ok && a.from.Node == s.host.ID() {
			continue
		}
		others++
		if ok && s.foreign(a.from) {
			foreign, theirs = foreign+1, a.from.Cluster
		}
	}
	if 2*foreign > others && (s.raft == nil || !s.Available()) {
		s.err = fmt.Errorf("this data directory belongs to cluster %016x, but the nodes in --join are cluster %016x: use an empty directory, or the right --join",
			s.host.Disk.Identity().Cluster, theirs)
	}
}

func (s *Store) joinProblem() string {
	var silent []string
	for _, addr := range s.Join {
		switch a, ok := s.answers[addr]; {
		case !ok:
			silent = append(silent, addr)
		case a.from.Cluster != 0 && !s.foreign(a.from):
			return "waiting for the cluster at " + addr + " to add this node, which takes a quorum of its epoch store"
		case !slices.Equal(a.Founders, s.Join):
			return "can't found a cluster: " + addr + " was started with another --join list"
		}
	}
	if len(silent) > 0 {
		return "not in a cluster yet: waiting to meet " + strings.Join(silent, ", ")
	}
	return fmt.Sprintf("not in a cluster yet: founding one takes %d or more nodes with empty disks, all listed in --join", shardmap.Copies)
}
