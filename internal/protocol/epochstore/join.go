package epochstore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// found makes a new cluster, if this is the first of the listed nodes and every one of them
// has been answering for a while that it is in none. An empty disk alone never does: it could be
// a wiped member of a cluster that is out of reach. So could all of them, and the wait gives the
// rest of that cluster time to call.
func (s *Store) found() {
	founders := s.founders()
	if founders == nil || inOneZone(founders) {
		s.metAt = 0
		return
	}
	s.metAt = cmp.Or(s.metAt, s.host.Now())
	early := func(addr string) bool { return s.answers[addr].at-s.metAt < timing.FoundingDelay }
	if founders[0].ID == s.host.ID() && !slices.ContainsFunc(s.Join, early) {
		s.adopt(shardmap.Found(s.host.Rand.Uint64()|1, founders, s.Shards, s.Settings))
	}
}

// founders returns the listed nodes, if all of them could found a cluster by their last answers.
func (s *Store) founders() (founders []shardmap.Member) {
	if len(s.Join) < shardmap.Copies || s.log.applied != nil || s.host.Disk.Identity().Cluster != 0 {
		return nil
	}
	for _, addr := range s.Join {
		a, ok := s.answers[addr]
		if !ok || a.from.Cluster != 0 || a.LastIndex != 0 || a.WontFound || !slices.Equal(a.Founders, s.Join) ||
			slices.ContainsFunc(founders, func(f shardmap.Member) bool { return f.ID == a.from.Node }) {
			return nil
		}
		founders = append(founders, shardmap.Member{ID: a.from.Node, Addr: a.from.Addr, Zone: a.Zone})
	}
	return founders
}

// wontFound says why this node takes no part in a founding, or returns "". A caller keeps it
// from that until it turns out to be of another cluster, or to have lost its own disk.
func (s *Store) wontFound() string {
	if s.JoinOnly {
		return "it was started with --join-only"
	}
	for _, addr := range s.callers {
		if a, ok := s.answers[addr]; !ok || a.from.Cluster != 0 && !a.stranger {
			return addr + " has called it as a member of a cluster that exists"
		}
	}
	return ""
}

// inOneZone reports whether all the founders name the same zone. They then found nothing: a zone may lose
// all its disks and be cut off, and these nodes could not tell that from their first start.
func inOneZone(founders []shardmap.Member) bool {
	elsewhere := func(f shardmap.Member) bool { return f.Zone != founders[0].Zone }
	return len(founders) > 0 && founders[0].Zone != "" && !slices.ContainsFunc(founders, elsewhere)
}

// FoundingAdvice warns an operator if the nodes in --join are all in one zone of several, or in none, and
// this one has no --zone. Only that flag would keep them from founding, since their zone goes with their disks.
func (s *Store) FoundingAdvice() string {
	m := s.host.Map
	if s.JoinOnly || s.Zone != "" || len(s.Join) < shardmap.Copies || !slices.Contains(s.Join, s.host.From.Addr) {
		return ""
	}
	self, _ := m.Member(s.host.ID())
	elsewhere := func(n shardmap.Member) bool { return n.Zone != self.Zone }
	listedElsewhere := func(n shardmap.Member) bool { return elsewhere(n) && slices.Contains(s.Join, n.Addr) }
	switch {
	case !slices.ContainsFunc(m.Members, elsewhere) || slices.ContainsFunc(m.Members, listedElsewhere):
		return ""
	case self.Zone != "":
		return fmt.Sprintf("--join lists only nodes of zone %[1]q, which would found a second cluster if they lost their disks and were cut off:"+
			" restart this node with --zone %[1]q, or with --join-only", self.Zone)
	}
	return "--join lists only nodes without a --zone, which would found a second cluster if they all lost their disks and were cut off:" +
		" restart them with --join-only, or list a node that has a zone"
}

func (s *Store) noteRival(a answer) {
	unlisted := func(addr string) bool { return !slices.Contains(a.Founders, addr) }
	if !slices.ContainsFunc(s.Join, unlisted) && !slices.Contains(s.Join, a.Asked) {
		s.rival = a
	}
}

// RivalProblem reports a node that was started to join all the nodes that this one was, but is in another cluster.
func (s *Store) RivalProblem() string {
	if s.rival.at == 0 || s.host.Now()-s.rival.at > timing.RivalMemory {
		return ""
	}
	return fmt.Sprintf("%s was started to join the same nodes, but is in cluster %016x: if those in --join lost their disks, they have founded a second cluster."+
		" Back up what it has taken, wipe them again, and start them with --join-only", s.rival.from.Addr, s.rival.from.Cluster)
}

// join adopts a member's map if it names this node, and otherwise asks to be added.
func (s *Store) join(member peer.Sender, standing peer.RaftStatus, m *shardmap.Map) {
	switch {
	case s.log.applied != nil:
	case !s.meant(standing.Asked, m):
		a := s.answers[standing.Asked]
		a.stranger = true
		s.answers[standing.Asked] = a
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
	if err := s.wrongCluster(s.mayBeOurs); err != nil {
		s.err = err
	}
}

// wrongCluster says so if another cluster answers at most of the addresses in --join, of those that count.
func (s *Store) wrongCluster(counts func(addr string) bool) error {
	var others, foreign int
	var theirs uint64
	for _, addr := range s.Join {
		a, ok := s.answers[addr]
		if addr == s.host.From.Addr || ok && a.from.Node == s.host.ID() {
			continue
		}
		others++
		if ok && s.foreign(a.from) && counts(addr) {
			foreign, theirs = foreign+1, a.from.Cluster
		}
	}
	if 2*foreign > others && (s.raft == nil || !s.Available()) {
		return fmt.Errorf("this data directory belongs to cluster %016x, but the nodes in --join are cluster %016x: use an empty directory, or the right --join."+
			" But if those nodes were wiped and have founded a new cluster, keep this directory: wipe them again, and start them with --join-only",
			s.host.Disk.Identity().Cluster, theirs)
	}
	return nil
}

// mayBeOurs is false if an operator has removed the last member at addr, which is then anybody's.
// A node that has lost its map can't tell, and waits for its cluster to call.
func (s *Store) mayBeOurs(addr string) bool {
	m := s.host.Map
	if m == nil {
		return false
	}
	_, taken := m.MemberAt(addr)
	return !m.Knows(addr) || (taken || slices.Contains(m.Vacancies(), addr)) && !s.mayHaveMissedRemovals()
}

// mayHaveMissedRemovals reports whether a newer map may yet come: from a member that hasn't answered
// this boot, or from one that has joined since, and has had no time to call.
func (s *Store) mayHaveMissedRemovals() bool {
	unheard := func(m shardmap.Member) bool { return m.ID != s.host.ID() && s.answers[m.Addr].at == 0 }
	return s.host.Now()-s.availableAt < timing.CalledWithin || slices.ContainsFunc(s.host.Map.Members, unheard)
}

func (s *Store) joinProblem() string {
	var silent, unwilling []string
	for _, addr := range s.Join {
		switch a, ok := s.answers[addr]; {
		case !ok:
			silent = append(silent, addr)
		case a.from.Cluster != 0 && !s.foreign(a.from):
			return "waiting for the cluster at " + addr + " to add this node, which takes a quorum of its epoch store"
		case !slices.Equal(a.Founders, s.Join):
			return "can't found a cluster: " + addr + " was started with another --join list"
		case a.WontFound:
			unwilling = append(unwilling, addr)
		}
	}
	if why := s.wontFound(); why != "" {
		return "waiting to join a cluster, and founding none, because " + why + ": start that cluster's members, or mend the network"
	}
	if len(unwilling) > 0 {
		return "waiting to join a cluster, since " + strings.Join(unwilling, ", ") + " won't found one: its status says why"
	}
	if inOneZone(s.founders()) {
		return fmt.Sprintf("waiting to join a cluster, and founding none, because all the nodes in --join are in zone %q, and may be the wiped zone of one that is out of reach."+
			" To found a new cluster, list a node of another zone, or leave out --zone if there is only one", s.Zone)
	}
	if len(silent) > 0 {
		return "not in a cluster yet: waiting to meet " + strings.Join(silent, ", ")
	}
	return fmt.Sprintf("not in a cluster yet: founding one takes %d or more nodes with empty disks, all listed in --join", shardmap.Copies)
}
