package epochstore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// join takes up a member's map if it names this node at its address, and otherwise asks to be added or moved.
func (s *Store) join(member peer.Sender, standing peer.RaftStatus, m *shardmap.Map) {
	switch {
	case s.log.applied != nil && (s.MovedFrom() == "" || m.Version < s.log.applied.Version || s.log.savingSince != 0):
	case s.log.applied != nil && s.admits(m):
		s.enter(m)
	case !m.Has(s.host.ID()) && !s.meant(standing.Asked, m):
		a := s.answers[standing.Asked]
		a.stranger = true
		s.answers[standing.Asked] = a
	case s.admits(m):
		s.adopt(m)
	case !m.Has(s.host.ID()) && s.isTooOld(m) && !m.IsLone(): // A lone member has no epoch store that could raise its map.
		a := s.answers[standing.Asked]
		a.oldMap = true
		s.answers[standing.Asked] = a
	case s.err == nil && !standing.Moved && !s.joinsNoMore:
		if s.log.applied == nil {
			s.joiningUntil = s.host.Now() + timing.AdmissionWait
		}
		s.askSoon(m.Addr(s.host.ID())) // If this disk is a copy, its original is there.
		s.host.To(member.Addr, peer.Control).Join = &peer.Join{HeedsUnconfirmed: true, Zone: s.Zone, Boot: member.Boot, Stamp: standing.Stamp}
	}
}

// StopJoining keeps a node that has no map from asking to be added. It still takes up a map that names it.
func (s *Store) StopJoining() { s.joinsNoMore = true }

// Joining reports whether a new node has just asked to be added, or this boot has just taken up its map.
// The others may then count it as a member that they have yet to see at work.
func (s *Store) Joining() bool { return s.host.Now() < s.joiningUntil }

// meant reports whether m, which came from addr, is of the cluster that --join
// means. The nodes listed there may all have been removed since, but the members
// still call at the address of a lost disk. So might those of another cluster.
func (s *Store) meant(addr string, m *shardmap.Map) bool {
	return slices.ContainsFunc(s.Join, func(listed string) bool {
		return listed == addr || listed != s.host.From.Addr && m.Knows(listed)
	})
}

// adopt starts the Raft log from m. It is synced before anyone hears of it, or
// a founder that crashed would be empty again, and could be ordered to found a second cluster.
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
	if s.publish(m); s.host.Map != nil {
		s.host.Log.Info("member of a cluster", "cluster", fmt.Sprintf("%016x", m.Cluster), "members", len(m.Members), "shards", len(m.Shards))
		s.joiningUntil = s.host.Now() + timing.FirstAttendance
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
	if member, ok := s.host.Map.Member(from.Node); ok {
		s.readdress(member, from.Addr)
		return
	}
	if s.host.Map.IsLone() {
		s.takeSecond(from, join)
		return
	}
	change := shardmap.MemberChange{Op: shardmap.Join, ID: from.Node, Addr: from.Addr, Zone: join.Zone}
	if old, taken := s.host.Map.MemberAt(from.Addr); taken {
		_, gone := s.host.Map.Tombstone(from.Node)
		if gone || s.view().Linked(s.host.ID(), old.ID) || s.view().Member(old.ID).HeardAt >= join.Stamp {
			return
		}
		change = shardmap.MemberChange{Op: shardmap.Replace, ID: old.ID}
	}
	if s.host.Map.Allows(change) {
		s.Propose(shardmap.Command{Member: &change})
	}
}

// Astray says why new clients should not take this node for their cluster, or returns "". That is so if it has no way to
// an epoch store, and is a lone survivor, hears another history, or finds another cluster at most of the other addresses in
// --join. The directory may then be the wrong one, or those addresses may have been given up while the node was away.
func (s *Store) Astray() string {
	if s.host.Map != nil && s.raft != nil && s.Available() {
		return ""
	}
	if problem := s.OtherHistory(); problem != "" {
		return problem
	}
	if m := s.host.Map; m != nil && m.IsLone() {
		return "recovered, and the only member: nothing is served until a second joins. Start two nodes or more with empty data directories, and --join " + s.host.From.Addr
	}
	var others int
	var foreign []answer
	for _, addr := range s.Join {
		a := s.answers[addr]
		if addr != s.host.From.Addr && a.from.Node != s.host.ID() {
			others++
		}
		if s.foreign(a.from) && s.isRecent(a) {
			foreign = append(foreign, a)
		}
	}
	if 2*len(foreign) <= others {
		return ""
	}
	return fmt.Sprintf("this data directory belongs to cluster %016x, but %s of --join is in cluster %016x, so this node waits for its own:"+
		" check --data and --join, and the network", s.host.Disk.Identity().Cluster, foreign[0].Asked, foreign[0].from.Cluster)
}

func (s *Store) joinProblem() string {
	if a, ok := s.heardMember(); ok {
		if a.oldMap {
			return oldClusterProblem(a.Asked)
		}
		return "waiting for the cluster at " + a.Asked + " to add this node, which takes a quorum of its epoch store"
	}
	if cluster := s.host.Disk.Identity().Cluster; cluster != 0 {
		return fmt.Sprintf("waiting for the map of cluster %016x, which this disk lacks: start its other members, or mend the network", cluster)
	}
	silent := slices.DeleteFunc(slices.Clone(s.Join), func(addr string) bool { return s.isRecent(s.answers[addr]) })
	problem := "not in a cluster yet: to found a new one, run `tideline init --addr " + strings.Join(s.Join, ",") + "` once." +
		" If the cluster exists, don't: this node joins it when it reaches a member"
	if len(silent) > 0 {
		problem += ". It is waiting to meet " + strings.Join(silent, ", ")
	}
	return problem
}
