package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

const manyShards = 12

// insist asks each running node in turn, as the command line does, until done.
func (s *story) insist(admin *api.Admin, done func() bool) {
	s.t.Helper()
	s.Await(admin.String(), func() error {
		for _, n := range s.Nodes {
			if done() {
				return nil
			}
			if n.Running() {
				s.client.Admin(n, admin)
				s.Run(100 * time.Millisecond)
			}
		}
		return fmt.Errorf("nothing has changed")
	})
}

func (s *story) remove(n *sim.Node) {
	s.t.Helper()
	s.insist(&api.Admin{Remove: n.Addr}, func() bool { return !s.Map().Has(n.ID()) })
}

func (s *story) state(n *sim.Node) shardmap.State {
	member, _ := s.Map().Member(n.ID())
	return member.State
}

// homeOf counts the shards that a node is a home of.
func (s *story) homeOf(n *sim.Node) (count int) {
	for _, shard := range s.Map().Shards {
		if slices.Contains(shard.Homes, n.ID()) {
			count++
		}
	}
	return count
}

// underLoad keeps a lease in every shard and appends to each in turn. The
// function that it returns stops that, and checks that nothing failed or was lost.
func (s *story) underLoad() (check func()) {
	var ops []*sim.Op
	var stopped bool
	events := map[string][]string{}
	for shard := range record.ShardID(manyShards) {
		s.client.Keep(s.client.Register(s.NameIn(shard), "a", ttl).Must())
	}
	s.Every(20*time.Millisecond, func() {
		if !stopped {
			stream, event := s.NameIn(record.ShardID(len(ops)%manyShards)), s.client.Unique()
			ops, events[stream] = append(ops, s.client.Append(stream, event)), append(events[stream], event)
		}
	})
	s.Run(time.Second)
	return func() {
		s.t.Helper()
		stopped = true
		for _, op := range ops {
			op.Must()
		}
		s.Settle()
		for shard := range record.ShardID(manyShards) {
			s.expectList(s.client.Read(s.NameIn(shard)), events[s.NameIn(shard)]...)
		}
	}
}

func TestANewNodeTakesItsShare(t *testing.T) {
	s := begin(t, sim.Config{Shards: manyShards})
	check := s.underLoad()
	n := s.AddNode()
	s.Run(5 * time.Second)
	check()
	s.expect(s.homeOf(n) == manyShards*3/4, "it is a home of %d shards", s.homeOf(n))
	s.expectReached(coverage.Handover, coverage.Repaired)
}

func TestEveryFounderIsRetired(t *testing.T) {
	s := begin(t, sim.Config{Shards: manyShards})
	check := s.underLoad()
	for _, old := range s.Nodes[:3] {
		n := s.AddNode()
		s.until(func() bool { return s.Map().Has(n.ID()) })
		s.insist(&api.Admin{Drain: old.Addr}, func() bool { return s.state(old) == shardmap.Draining })
		s.until(func() bool { return !slices.Contains(s.Voters(), old) })
		s.Run(5 * time.Second)
		s.Await("the copies", s.Exposed)
		old.Stop()
		s.remove(old)
	}
	check()
	s.expect(s.Reached[string(coverage.Takeover)] == 0, "a shard had to fail over")
}

func TestAChangeThatWouldLeaveTooFewIsRefused(t *testing.T) {
	s := begin(t, sim.Config{})
	a, b, c := s.cast()
	s.expectError(s.client.Admin(a, &api.Admin{Drain: b.Addr}), clientcore.ErrInvalid)

	// With c down, the epoch store would be left with a alone.
	c.Crash()
	s.Run(time.Second)
	s.expectError(s.client.Admin(a, &api.Admin{Remove: b.Addr}), clientcore.ErrConflict)

	s.remove(c)
	s.Run(time.Second)
	s.expectError(s.client.Admin(a, &api.Admin{Remove: b.Addr}), clientcore.ErrInvalid)
	s.save("on two")
}

func TestADeadNodeIsRemoved(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Shards: manyShards})
	check := s.underLoad()
	dead := s.Leader()
	dead.Crash()
	s.remove(dead)
	check()

	// Its disk may not come back, but the machine may.
	dead.Start()
	s.until(func() bool { return !dead.Running() })
	dead.Wipe()
	dead.Start()
	s.Settle()
}

func TestEveryDiskIsReplacedInTurn(t *testing.T) {
	s := begin(t, sim.Config{Shards: manyShards})
	check := s.underLoad()
	for _, n := range s.Nodes {
		n.Wipe()
		n.Start()
		s.Run(time.Second)
		s.Await("the new disk to be filled", s.Exposed)
	}
	check()
	s.expect(len(s.Map().Gone) == 3, "%d disks were replaced", len(s.Map().Gone))
}

func TestADiskThatWasReplacedComesBackAsANewMember(t *testing.T) {
	s := begin(t, sim.Config{})
	n := s.Writer(0)
	s.save("first")
	id, original := n.ID(), n.Disk

	// Started by mistake without its volume, and then with it.
	n.Wipe()
	s.end("first")
	s.save("second")
	n.Crash()
	n.Disk = original
	n.Start()
	s.Run(time.Second)
	s.end("first", "second")
	s.expect(n.ID() != id, "the old identity is back")
}

func TestAHomeThatStaysAwayIsReplacedUntilItReturns(t *testing.T) {
	const awayAfter = 5 * time.Second
	s := begin(t, sim.Config{Nodes: 4, Shards: manyShards, Tuning: node.Tuning{AwayAfter: awayAfter}})
	check := s.underLoad()
	n := s.Nodes[0]
	n.Crash()
	s.Run(awayAfter - time.Second)
	s.expect(s.homeOf(n) > 0, "its history moved too soon")

	s.until(func() bool { return s.state(n) == shardmap.Away })
	s.Run(2 * time.Second)
	s.expect(s.homeOf(n) == 0, "it is still a home")
	s.expectReached(coverage.Repaired)

	n.Start()
	s.until(func() bool { return s.state(n) == shardmap.Active })
	check()
	s.expect(s.homeOf(n) > 0, "it got nothing back")
}

func TestAWholeZoneIsLost(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: manyShards})
	zoneOf := func(n *sim.Node) string {
		member, _ := s.Map().Member(n.ID())
		return member.Zone
	}
	spread := func(nodes []*sim.Node) bool {
		return zoneOf(nodes[0]) != zoneOf(nodes[1]) && zoneOf(nodes[1]) != zoneOf(nodes[2]) && zoneOf(nodes[0]) != zoneOf(nodes[2])
	}
	s.expect(spread(s.Voters()), "two voters share a zone")
	for shard := range record.ShardID(manyShards) {
		s.expect(spread(s.Replicas(shard)), "two replicas of shard %d share a zone", shard)
	}

	// Its disks too.
	check := s.underLoad()
	zone := []*sim.Node{s.Nodes[0], s.Nodes[3]}
	for _, n := range zone {
		n.Wipe()
	}
	s.Run(15 * time.Second)
	s.expect(!slices.Contains(s.Voters(), zone[0]), "the dead voter was not replaced")
	for _, n := range zone {
		n.Start()
	}
	s.Run(10 * time.Second)
	check()
	s.expect(spread(s.Voters()), "two voters still share a zone")
	for shard := range record.ShardID(manyShards) {
		s.expect(spread(s.Replicas(shard)), "two replicas of shard %d still share a zone", shard)
	}
}

func TestAfterABlackoutNobodyWaitsForARemovedVoter(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	dead := s.Voters()[0]
	dead.Crash()
	s.remove(dead)
	s.Settle()
	for _, n := range s.Others(dead) {
		n.Crash()
	}
	s.end()
}

func TestADrainIsCancelledWhenTheNodeIsNeededAfterAll(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	leaving, dead := s.Nodes[0], s.Nodes[1]
	s.insist(&api.Admin{Drain: leaving.Addr}, func() bool { return s.state(leaving) == shardmap.Draining })
	s.Settle()
	dead.Crash()
	s.remove(dead)
	s.Settle()
	s.expect(s.state(leaving) == shardmap.Active, "%v is %v", leaving, s.state(leaving))
}

func TestVotersElectWithoutOneWhoseDemotionRaftNeverToldThemOf(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	leader, successor := s.Leader(), s.Others(s.Voters()...)[0]
	rest := s.Others(leader, successor)
	s.Isolate(rest[1])
	demotedAt := func(n *sim.Node) bool {
		member, _ := n.Map().Member(leader.ID())
		return !member.Voter
	}
	s.Drop(all(raft, from(leader), func(sim.Message) bool { return demotedAt(leader) }))
	s.client.Admin(leader, &api.Admin{Drain: leader.Addr})
	s.until(func() bool { return demotedAt(leader) })
	successor.Crash()
	s.until(func() bool { return demotedAt(rest[0]) })
	leader.Crash()

	s.Heal()
	s.until(func() bool { return s.Leader() != nil })
}

func TestAWipedNodeIsFoundThoughItsJoinListsOnlyRemovedNodes(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	for _, founder := range s.Nodes[1:3] {
		s.AddNode()
		s.Settle()
		founder.Stop()
		s.remove(founder)
		s.Settle()
	}
	n, old := s.Nodes[0], s.Nodes[0].ID()
	n.Wipe()
	n.Start()
	// Once the old disk is struck off, no heartbeats go to its address.
	s.until(func() bool { return !s.Map().Has(old) })
	n.Crash()
	s.Run(time.Second)
	n.Start()
	s.end("kept")
}

func TestAClusterDoesNotTakeInAStrangerAtAMembersAddress(t *testing.T) {
	s := begin(t, sim.Config{})
	n := s.Nodes[0]
	n.Wipe()
	n.Join = []string{n.Addr, "another:7400", "cluster:7400"}
	n.Start()
	s.Run(5 * time.Second)
	s.expect(!s.Map().Has(n.ID()), "it joined a cluster that it was not told to")
}
