package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// delay makes the messages that match take d longer, until the rule is released.
func (s *story) delay(d time.Duration, ok match) *sim.Rule {
	return s.Drop(func(m sim.Message) bool {
		if !ok(m) {
			return false
		}
		s.After(d, func() { s.Deliver(m) })
		return true
	})
}

func on(lane peer.Lane) match { return func(m sim.Message) bool { return m.Lane == lane } }

func fetches(m sim.Message) bool { return len(m.Fetches) > 0 }

// epochsIn lets d pass, and returns how many epochs ended.
func (s *story) epochsIn(d time.Duration) record.Epoch {
	before := s.epochs()
	s.Run(d)
	return s.epochs() - before
}

func TestADistantZoneKeepsItsCopiesAndItsVote(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 6})
	distant, near := []*sim.Node{s.Nodes[2], s.Nodes[5]}, []*sim.Node{s.Nodes[0], s.Nodes[3]}
	s.delay(10*time.Millisecond, func(m sim.Message) bool { return from(distant...)(m) != to(distant...)(m) })
	s.Run(8 * time.Second)
	idle := slices.DeleteFunc(slices.Clone(distant), func(n *sim.Node) bool { return len(s.writtenBy(n)) > 0 })
	s.expect(len(idle) == 2, "only %v are without writers, though the others have plenty of room", idle)
	s.expect(slices.ContainsFunc(s.Voters(), func(n *sim.Node) bool { return slices.Contains(distant, n) }), "the zone has no vote")

	for _, n := range near {
		n.Crash()
	}
	for shard := range record.ShardID(6) {
		s.client.Append(s.NameIn(shard), s.client.Unique()).Must()
	}
}

func TestADistantZoneOfOneNodeKeepsItsVote(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Zones: 3, Shards: 6})
	distant := s.Nodes[2]
	s.delay(10*time.Millisecond, func(m sim.Message) bool { return from(distant)(m) != to(distant)(m) })
	s.expect(!s.Try(8*time.Second, func() bool { return !s.hasVote(distant) }), "the zone has no vote")
}

func TestAShardThatSlowsItsWriterIsNotPassedRoundForEver(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 10})
	s.Every(100*time.Millisecond, func() {
		writer := s.Writer(0)
		writer.Pause()
		s.After(80*time.Millisecond, writer.Resume)
	})
	s.Run(time.Minute)
	ended := s.epochsIn(30 * time.Second)
	s.expect(ended < 40, "%d epochs ended in half a minute", ended)
}

func TestNodesThatDisagreeAboutASlowOneDoNotPassItsShardsRound(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 20})
	// Two of four find the node slow. That is most only to a node that can't hear a third.
	n, a, b, c := s.Nodes[0], s.Nodes[1], s.Nodes[2], s.Nodes[3]
	s.Cut(a, c)
	s.delay(30*time.Millisecond, all(from(n), to(a, b)))
	s.Run(12 * time.Second)
	ended := s.epochsIn(10 * time.Second)
	s.expect(ended == 0, "%d more epochs ended", ended)
}

func TestANodeThatOnlyAFewPartnersFindSlowKeepsItsWork(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Shards: 6})
	s.delay(50*time.Millisecond, all(from(s.Nodes[0]), to(s.Nodes[1], s.Nodes[2])))
	s.expect(s.epochsIn(3*time.Second) == 0, "two slow links cost a node its work")
}

func TestTheOnlyBusyDisksAreNotBlamedWhenAllAreSlow(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 7})
	for _, n := range s.Nodes {
		n.SlowDisk(40 * time.Millisecond)
	}
	s.Every(10*time.Millisecond, func() { s.client.Append(orders, s.client.Unique()) })
	s.expect(s.epochsIn(5*time.Second) == 0, "work moved to idle disks that are just as slow")
}

func TestAStandInDoesNotWaitForALimpingSource(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	s.trickle()
	writer, follower, _ := s.cast()
	writer.SlowDisk(500 * time.Millisecond)
	s.until(func() bool { // Under so light a load that takes seconds.
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool {
			return !slices.ContainsFunc(n.Status().Members, func(m *api.MemberStatus) bool { return m.Address == writer.Addr && m.Fault != "" })
		})
	})
	asked := s.overhear(all(to(writer), fetches))
	follower.Crash()
	s.Run(timing.ReplaceAfter + 3*time.Second)
	s.expect(len(*asked) == 0, "the slow node was asked %d times for what others had", len(*asked))
}

func TestFollowersNeedFetchNothingAtAHandover(t *testing.T) {
	withAndWithoutHandovers(t, beginApart, sim.Config{}, func(s *story) {
		writer, a, b := s.cast()
		s.delay(2*time.Millisecond, on(peer.Replication)) // Records queue in it, for less than a sync takes.
		writer.SlowDisk(20 * time.Millisecond)
		a.SlowDisk(100 * time.Millisecond)
		b.SlowDisk(100 * time.Millisecond)
		s.Every(time.Millisecond, func() { s.client.Append(orders, s.client.Unique()) })
		asked := s.overhear(all(from(a, b), fetches))
		s.Run(50 * time.Millisecond)
		writer.Stop()
		s.Run(300 * time.Millisecond)
		s.expect(len(*asked) == 0, "the seal overtook records, which then had to be fetched")
	})
}

func TestAnOverloadedClusterIsNotBalanced(t *testing.T) {
	s := begin(t, sim.Config{Shards: 6})
	for _, n := range s.Nodes {
		n.SlowDisk(150 * time.Millisecond)
	}
	for shard := range record.ShardID(6) {
		if stream := s.NameIn(shard); s.Writer(shard) == s.Nodes[0] {
			s.Every(20*time.Millisecond, func() { s.client.Append(stream, s.client.Unique(), s.client.Unique()) })
		}
	}
	s.expect(s.epochsIn(15*time.Second) == 0, "writers moved")
	for _, n := range s.Nodes {
		n.ResumeDisk()
	}
	s.expect(s.epochsIn(20*time.Second) > 0, "writers did not move once there was room")
}

// A node that has found a disk stuck keeps that verdict until the disk's mean has fallen well below the limit.
func TestIdleDisksThatWereStuckTogetherAreMeasuredAgain(t *testing.T) {
	s := begin(t, sim.Config{})
	for _, n := range s.Nodes {
		n.StallDisk()
		s.After(4*time.Second, n.ResumeDisk)
	}
	s.save("late")
	s.Run(5 * time.Second)
	suspicious := s.overhear(func(m sim.Message) bool { return m.Heartbeat != nil && m.Heartbeat.Syncing > timing.UselessSync/2 })
	s.Run(time.Second)
	atMost(s, "heartbeats that tell of very slow syncs", len(*suspicious), 0)
}
