package stories

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a node has not heard another for a long time, but it was the one that was cut off.

const awayAfterMove = 2 * longAfter

func beginMove(t *testing.T, nodes int) *story {
	return begin(t, sim.Config{Nodes: nodes, Tuning: node.Tuning{AwayAfter: awayAfterMove}})
}

// movePartition cuts off a node with the machines, and a second later lets those that were cut off return.
func (s *story) movePartition(machines []*sim.Client, with *sim.Node) {
	s.Isolate(with)
	for _, machine := range machines {
		machine.Cut(s.Others(with)...)
	}
	s.Run(time.Second)
	for _, a := range s.Others(with) {
		for _, b := range s.Others(with, a) {
			s.Mend(a, b)
		}
	}
}

func TestALeaderThatWasCutOffMarksNoNodeAwayEarly(t *testing.T) {
	s := beginMove(t, 3)
	first := s.Writer(0)
	machines := s.machines(1, ttl, 0)
	s.Isolate(first)
	s.Run(awayAfterMove - 10*time.Second)
	moved, with := s.Now(), s.Leader()
	s.Drop(all(from(s.Others(first, with)...), raftOfType(raftpb.MsgPreVote)))
	s.movePartition(machines, with)
	s.Run(2 * time.Second)
	s.expect(s.Leader() == first, "the first node doesn't lead")
	s.Run(moved + awayAfterMove - time.Second - s.Now())
	s.expect(s.countExpiries() == 0, "a live lease expired")
	s.expect(s.state(with) == shardmap.Active, "a node is away before --away-after")
	s.Run(7 * time.Second)
	s.expect(s.state(with) == shardmap.Away, "a node is not away after --away-after")
}

func TestALeaderWithAnOldBrokenLinkMarksNoNodeAwayEarly(t *testing.T) {
	s := beginMove(t, 5)
	leader, with := s.Leader(), s.Others(s.Voters()...)[0]
	machines := s.machines(1, ttl, 0)
	s.Cut(leader, with)
	s.Run(awayAfterMove)
	s.expect(s.Leader() == leader, "the leader has changed")
	s.movePartition(machines, with)
	s.Run(awayAfterMove / 2)
	s.expect(s.state(with) == shardmap.Active, "a node is away before --away-after")
	s.cutMachines(machines, 0)
	s.expectNoExpiry()
}

// The node is rightly away: the voters have long missed it. But the holder's renewals came through it until now.
func TestAHolderWhoseNodeIsAwayButHasOnlyJustLostItsDetourKeepsItsLease(t *testing.T) {
	s := beginMove(t, 5)
	idle := s.Others(s.Voters()...)
	with := idle[0]
	machines := s.machines(1, ttl, 0)
	for _, n := range s.Others(idle...) {
		s.Cut(with, n)
	}
	machines[0].Cut(s.Others(with)...)
	s.Run(awayAfterMove + 5*time.Second)
	s.expect(s.state(with) == shardmap.Away && s.countExpiries() == 0, "the node is not away, or the detour doesn't work")
	s.Isolate(with)
	s.cutMachines(machines, awayAfterMove/2)
	s.expectNoExpiry()
}

// The nodes that knew when the second went have forgotten it by the time that the first returns.
func TestAHolderKeepsItsLeaseWhenAPartitionMovesToItsNodeAndTheOthersRestart(t *testing.T) {
	s := beginMove(t, 5)
	idle := s.Others(s.Voters()...)
	first, with := idle[0], idle[1]
	machines := s.machines(1, ttl, 0)
	s.Isolate(first)
	s.Run(awayAfterMove)
	s.Isolate(with)
	machines[0].Cut(s.Others(with)...)
	s.restartTogether(s.Others(idle...)...)
	s.movePartition(machines, with)
	s.cutMachines(machines, awayAfterMove/2)
	s.expectNoExpiry()
}

// The first node has never heard the second since it started, and then gets its shard back.
func TestAHolderKeepsItsLeaseWhenAPartitionMovesFromANodeThatStartedInIt(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	first, with := s.Writer(0), s.Others(s.Replicas(0)...)[0]
	machines := s.machines(1, ttl, 0)
	first.Stop()
	s.Isolate(first)
	first.Start()
	s.Run(longAfter + 10*time.Second)
	s.movePartition(machines, with)
	s.cutMachines(machines, time.Minute)
	s.expectNoExpiry()
}

// The last that the first node heard of the second was that it was stopping.
func TestAHolderKeepsItsLeaseWhenAPartitionMovesToANodeThatHasStartedAgain(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	first, with := s.Writer(0), s.Others(s.Replicas(0)...)[0]
	machines := s.machines(1, ttl, 0)
	with.Stop()
	s.Run(time.Second)
	s.Isolate(first)
	with.Start()
	s.Run(5 * time.Second)
	s.movePartition(machines, with)
	s.cutMachines(machines, 40*time.Second)
	s.expectNoExpiry()
}

func TestANodeThatWasPausedWhileAnotherDiedMarksALaterLeaseOnTime(t *testing.T) {
	s := newStory(t, sim.Config{Nodes: 5})
	paused, gone := s.Writer(0), s.Others(s.Replicas(0)...)[0]
	paused.Pause()
	s.Run(time.Second)
	gone.Crash()
	s.Run(longAfter + time.Second)
	paused.Resume()
	s.until(func() bool { return s.Writer(0) == paused })
	s.client.Register(billing, "dead", ttl).Must()
	s.Run(ttl + 2*time.Second)
	s.expectUnheard(api.HoldAbsentNode, s.client.Lookup(0, sim.Service(billing), 0).Must().Response)
	s.Run(timing.AwayAfter + ttl)
	s.expect(s.countExpiries() == 1, "the lease outlived a hold and its grace")
}

// lapseAfterAMissedStop ends 2 s after the TTL of a dead lease, whose writer was cut off while another node stopped.
func lapseAfterAMissedStop(t *testing.T) *story {
	s := newStory(t, sim.Config{Nodes: 5})
	first, gone := s.Writer(0), s.Others(s.Replicas(0)...)[0]
	s.Isolate(first)
	s.Run(time.Second)
	gone.Stop()
	s.Run(longAfter + time.Second)
	s.Heal()
	s.until(func() bool { return s.Writer(0) == first })
	s.client.Register(billing, "dead", ttl).Must()
	s.Run(ttl + 2*time.Second)
	return s
}

func TestANodeThatWasCutOffWhileAnotherStoppedMarksALaterLeaseOnTime(t *testing.T) {
	s := lapseAfterAMissedStop(t)
	s.expectUnheard(api.HoldAbsentNode, s.client.Lookup(0, sim.Service(billing), 0).Must().Response)
}

// The node may have started again beyond a cut, so the lease is held until it is heard.
func TestANodeThatWasCutOffWhileAnotherStoppedExpiresALaterLeaseOnceThatIsBack(t *testing.T) {
	s := lapseAfterAMissedStop(t)
	for _, n := range s.Nodes {
		if !n.Running() {
			n.Start()
		}
	}
	s.Run(ttl + time.Second)
	s.expect(s.countExpiries() == 1, "the dead lease has not expired")
}

func TestAHolderKeepsItsLeaseWithANodeThatStartedAgainBehindABrokenLink(t *testing.T) {
	for name, heard := range map[string]bool{"the writer heard it stop": true, "the writer was told": false} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			first, with := s.Writer(0), s.Others(s.Replicas(0)...)[0]
			if !heard {
				s.Isolate(first)
				s.Run(time.Second)
			}
			with.Stop()
			s.Run(timing.LeaveLimit)
			s.Heal()
			s.Cut(first, with)
			s.Run(longAfter + 5*time.Second)
			with.Start()
			s.Run(longAfter)
			s.expect(s.Writer(0) == first, "the writer has changed")
			machines := s.machines(1, ttl, 0)
			s.Isolate(with)
			s.cutMachines(machines, 25*time.Second, s.Others(with)...)
			s.expectNoExpiry()
		})
	}
}

func TestAHolderKeepsItsLeaseWhenItsNodeRestartsInAPartitionThatAWitnessLeaves(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	side, machines := s.Others(s.Replicas(0)...), s.machines(1, ttl, 0)
	with := side[0]
	s.Isolate(side...)
	machines[0].Cut(s.Others(with)...)
	s.Run(2 * time.Second)
	with.Stop()
	s.Run(timing.LeaveLimit + time.Second)
	s.Heal()
	s.Isolate(with)
	with.Start()
	s.cutMachines(machines, 25*time.Second)
	s.expectNoExpiry()
}

func TestAHolderKeepsItsLeaseWhenItsNodeStopsInAMinorityAfterTheWriterWasOutnumbered(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	s.Run(longAfter)
	side, machines := s.Others(s.Replicas(0)...), s.machines(1, ttl, 0)
	with, rest := side[0], s.Others(side...)
	s.Isolate(side...)
	machines[0].Cut(s.Others(with)...)
	s.Run(2 * time.Second)
	s.Isolate(rest[0])
	s.Run(2 * time.Second)
	s.Mend(rest[0], rest[1])
	s.Mend(rest[0], rest[2])
	with.Stop()
	s.Run(timing.LeaveLimit + time.Second)
	s.Heal()
	s.Isolate(with)
	with.Start()
	s.cutMachines(machines, 25*time.Second)
	s.expectNoExpiry()
}

func TestAHolderKeepsItsLeaseThroughRestartsThoughOneNodeMissedItsNodesReturn(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	idle := s.Others(s.Replicas(0)...)
	with := idle[0]
	with.Stop()
	s.Run(timing.LeaveLimit)
	s.Cut(idle[1], with)
	with.Start()
	s.Run(longAfter)
	machines := s.machines(1, ttl, 0)
	s.Isolate(with)
	machines[0].Cut(s.Others(with)...)
	for _, n := range s.Others(idle...) {
		n.Stop()
		s.Run(timing.LeaveLimit)
		n.Start()
		s.Run(2 * time.Second)
	}
	s.cutMachines(machines, 25*time.Second)
	s.expectNoExpiry()
}

func TestAHolderKeepsItsLeaseThroughRestartsThoughOneNodeWasCutOffAsItsNodeReturned(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	s.Run(longAfter)
	idle := s.Others(s.Replicas(0)...)
	with := idle[0]
	with.Stop()
	s.Run(timing.LeaveLimit)
	s.Isolate(idle[1])
	with.Start()
	s.Run(longAfter)
	machines := s.machines(1, ttl, 0)
	s.Heal()
	s.Isolate(with)
	machines[0].Cut(s.Others(with)...)
	s.Run(2 * time.Second)
	for _, n := range s.Others(idle...) {
		n.Stop()
		s.Run(timing.LeaveLimit)
		n.Start()
		s.Run(2 * time.Second)
	}
	s.cutMachines(machines, 25*time.Second)
	s.expectNoExpiry()
}

func TestAHolderKeepsItsLeaseThoughEachNodeMissedADifferentStopOfItsNode(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	s.Run(longAfter)
	first, idle := s.Writer(0), s.Others(s.Replicas(0)...)
	with := idle[0]
	with.Stop()
	s.Run(timing.LeaveLimit)
	s.Cut(idle[1], with)
	with.Start()
	s.Run(longAfter)
	s.Isolate(first)
	s.Run(time.Second)
	with.Stop()
	s.Run(longAfter + 3*time.Second)
	s.Heal()
	s.Isolate(with)
	s.until(func() bool { return s.Writer(0) == first })
	with.Start()
	s.cutMachines(s.machines(1, ttl, 0), 25*time.Second, s.Others(with)...)
	s.expectNoExpiry()
}

// The only node that knows when the holder's node really went restarts before it can say so.
func TestAHolderKeepsItsLeaseWhenASplitInHalvesMovesToItsNodeAsTheOtherRestarts(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	writer, with := s.Writer(0), s.Others(s.Replicas(0)...)[0]
	followers := s.Others(writer, with)
	machines := s.machines(1, ttl, 0)
	for _, near := range []*sim.Node{writer, followers[0]} {
		s.Cut(near, with)
		s.Cut(near, followers[1])
	}
	s.Run(longAfter + 5*time.Second)
	machines[0].Cut(s.Others(with)...)
	followers[1].Crash()
	s.Heal()
	s.Isolate(with)
	followers[1].Start()
	s.cutMachines(machines, 20*time.Second, s.Others(with)...)
	s.expectNoExpiry()
}

// Seed 944005999 met two such restarts within a TTL of a second.
func TestNodesThatReturnFromACleanStopDelayNoExpiry(t *testing.T) {
	const ttl = time.Minute
	s := newStory(t, sim.Config{})
	_, follower, _ := s.cast()
	s.client.Register(billing, "dead", ttl).Must()
	for end := s.Now() + ttl + 2*time.Second; s.Now() < end; s.Run(500 * time.Millisecond) {
		follower.Terminate()
		s.until(func() bool { return !follower.Running() })
		s.Run(500 * time.Millisecond)
		follower.Start()
	}
	s.expect(s.countExpiries() == 1, "the dead lease has not expired")
}
