package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories the writers are well, and it is holders that are cut off.

// machines starts clients that each keep a lease in each of the shards, and renew it once.
func (s *story) machines(n int, ttl time.Duration, shards ...record.ShardID) (machines []*sim.Client) {
	for range n {
		machine := s.NewClient()
		for _, shard := range shards {
			machine.Keep(machine.Register(s.NameIn(shard), machine.Unique(), ttl).Must())
		}
		machines = append(machines, machine)
	}
	s.Run(ttl / 2)
	return machines
}

// cutMachines keeps machines from these nodes for a while, and then ends every cut.
func (s *story) cutMachines(machines []*sim.Client, length time.Duration, nodes ...*sim.Node) {
	for _, machine := range machines {
		machine.Cut(nodes...)
	}
	s.Run(length)
	s.Heal()
	for _, machine := range machines {
		machine.Mend()
	}
}

func (s *story) expectNoExpiry() {
	s.t.Helper()
	s.Run(2 * ttl)
	s.expect(s.countExpiries() == 0, "%d live leases expired", s.countExpiries())
}

// behindACut starts a holder whose only node has lost its link to the writer, so that its renewals take a detour.
func (s *story) behindACut(ttl time.Duration) (machines []*sim.Client, with *sim.Node, hops []*sim.Node) {
	machines, with = s.machines(1, ttl, 0), s.Others(s.Replicas(0)...)[0]
	s.Cut(s.Writer(0), with)
	machines[0].Cut(s.Others(with)...)
	s.Run(max(ttl, 3*time.Second))
	return machines, with, s.Others(with, s.Writer(0))
}

// The others go on hearing that node, so nothing that they say of it shows that the detour has ended.
func TestAHolderWhoseNodeLosesTheWriterAndThenHearsNobodyKeepsItsLease(t *testing.T) {
	for _, ttl := range []time.Duration{time.Second, ttl, 10 * time.Second} {
		t.Run(ttl.String(), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 5})
			machines, with, hops := s.behindACut(ttl)
			for _, hop := range hops {
				s.CutOneWay(hop, with)
			}
			s.cutMachines(machines, 25*time.Second)
			s.expectNoExpiry()
		})
	}
}

func TestAHolderWhoseLastDetourHadJustRestartedKeepsItsLease(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	machines, with, hops := s.behindACut(time.Second)
	for _, hop := range hops[1:] {
		s.Cut(with, hop)
	}
	s.Run(4 * time.Second)
	hops[0].Restart()
	s.Run(2 * time.Second)
	s.Isolate(with)
	s.cutMachines(machines, 15*time.Second)
	s.expectNoExpiry()
}

// The holder can't reach the writer, and the only other node that runs hears the writer but can't forward to it.
func TestAHolderWhoseOnlyForwarderIsStuckKeepsItsLease(t *testing.T) {
	for _, lost := range []string{"requests", "answers"} {
		t.Run(lost, func(t *testing.T) {
			s := begin(t, sim.Config{})
			writer, forwarder, third := s.cast()
			s.client.Avoid(writer)
			third.Crash()
			s.Run(2 * time.Second)
			s.client.Keep(s.client.Register(billing, "live", time.Second).Must())
			s.Run(time.Second)
			way := all(from(forwarder), to(writer))
			if lost == "answers" {
				way = all(from(writer), to(forwarder))
			}
			dead := s.Drop(all(way, inLane(peer.ForwardedRenewals)))
			s.Run(10 * time.Second)
			dead.Release()
			s.expectNoExpiry()
		})
	}
}

func TestWhileANodeIsAbsentEachLeaseThatFallsSilentIsHeldForAwayAfter(t *testing.T) {
	const awayAfter = 2 * longAfter
	s := begin(t, sim.Config{Nodes: 5, Tuning: node.Tuning{AwayAfter: awayAfter}})
	s.client.Register(billing, "before", ttl).Must()
	s.Run(ttl - time.Second)
	s.client.Register(billing, "with", ttl).Must()
	s.Others(s.Replicas(0)...)[0].Crash()
	s.Run(longAfter)
	s.client.Register(billing, "after", ttl).Must()
	s.Run(ttl + time.Second)
	s.expectList(s.unheardIn(billing), "after", "with")
	s.expectUnheard(api.HoldAbsentNode, s.client.Lookup(0, sim.Service(billing), 0).Must().Response)

	s.Run(awayAfter - longAfter + ttl/2)
	s.expectList(s.unheardIn(billing), "after")
	s.Run(longAfter)
	s.expectList(s.unheardIn(billing))
}

func TestAHolderThatFollowsANodeThatIsAwayKeepsItsLeaseForAwayAfter(t *testing.T) {
	const awayAfter = 25 * time.Second // As long as the holder is cut off.
	begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}}).loseANodeAndThenTheWay(ttl, 2*awayAfter)
}

func TestARestartBesideADeadNodeDelaysNoMark(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	idle := s.Others(s.Replicas(0)...)
	idle[0].Crash()
	s.Run(longAfter + 2*ttl)
	idle[1].Stop()
	s.Run(time.Second)
	s.abandonLeases(ttl)
	idle[1].Start()
	s.Run(ttl + time.Second)
	s.expectNoneHeard(s.listings()...)
}

func TestAStoppedNodeHoldsNoLeaseEvenAtFarWriters(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 12, Shards: 4})
	for _, n := range s.Others(s.Voters()...)[:3] {
		s.abandonLeases(ttl)
		n.Stop()
		s.Run(ttl + time.Second)
		s.expectNoneListed()
		n.Start()
		s.Run(2 * time.Second)
	}
}

func TestARackOfTenClientsAmongManyKeepsItsLeases(t *testing.T) {
	s := begin(t, sim.Config{})
	s.cutMachines(s.machines(30, ttl, 0)[:10], 3*ttl, s.Nodes...)
	s.expectNoExpiry()
}

func TestAWriterOfFewOfARacksLeasesHearsOfItFromAnother(t *testing.T) {
	s := begin(t, sim.Config{Shards: 3})
	s.expect(s.Writer(0) != s.Writer(1), "the shards have one writer")
	s.machines(1, ttl, 0, 1)
	s.cutMachines(slices.Concat(s.machines(10, ttl, 0), s.machines(2, ttl, 1)), 3*ttl, s.Nodes...)
	s.expectNoExpiry()
}

func TestAClientThatIsSilentAtEveryWriterCountsOnce(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 5})
	s.cutMachines(s.machines(30, ttl, 0, 1, 2, 3, 4)[:9], ttl+time.Second/2, s.Nodes...)
	s.expect(s.countExpiries() == 9*5, "%d leases expired", s.countExpiries())
}

// Only five of the clients have missed a renewal when their leases would run out.
func TestShortLeasesAmongLongOnesSurviveAnOutageOfAllClients(t *testing.T) {
	s := begin(t, sim.Config{})
	s.cutMachines(slices.Concat(s.machines(20, time.Minute, 0), s.machines(5, ttl, 0)), 3*ttl, s.Nodes...)
	s.expectNoExpiry()
}

// Executions renew for 12 s and end without deregistering. Those that a hold keeps outnumber the living.
func TestAHoldEndsWhenTheHoldersAreBack(t *testing.T) {
	const ttl = 10 * time.Second
	s := begin(t, sim.Config{})
	machines, started, cut := s.machines(20, ttl), 0, false
	s.Every(250*time.Millisecond, func() {
		if started++; cut {
			return
		}
		machine := machines[started%len(machines)]
		machine.Register(billing, machine.Unique(), ttl).Then = func(op *sim.Op) {
			if op.Err == nil {
				s.After(12*time.Second, machine.Keep(op).Abandon)
			}
		}
	})
	s.Run(4 * ttl)
	s.expect(len(s.Writer(0).Status().Problems) == 0, "expiry is held before the outage")

	cut = true
	s.cutMachines(machines, ttl/2, s.Nodes...)
	cut = false
	s.Run(5 * ttl)
	s.expect(!s.Writer(0).Status().ExpiryHeld, "expiry is still held")
}

func TestSteadySilenceInANewClusterFailsNoStatus(t *testing.T) {
	newStory(t, sim.Config{}).expectSteadySilenceHarmless()
}

// Until the first is due, all that reaches the cluster is the same as if a rack were failing little by little.
func TestSteadySilenceThatBeginsLaterFailsNoStatus(t *testing.T) {
	s := newStory(t, sim.Config{})
	s.machines(1, ttl, 0)
	s.Run(time.Minute)
	s.expectSteadySilenceHarmless()
}

// Each lease has a client of its own, as over gRPC, and ten a second are dropped.
func (s *story) expectSteadySilenceHarmless() {
	s.Every(100*time.Millisecond, func() {
		machine := s.NewClient()
		machine.Register(billing, machine.Unique(), ttl).Then = func(op *sim.Op) {
			s.After(ttl/2, machine.Keep(op).Abandon)
		}
	})
	for began := s.Now(); s.Now()-began < 3*ttl; s.Run(time.Second) {
		s.expectList(s.StatusProblems())
		answer := s.client.Lookup(0, sim.Service(billing), 0).Must().Response
		s.expect(!answer.ExpiryHeld, "a look-up warns of %s", answer.ExpiryHeldReason) // So the checker wants each marked on time.
	}
	s.expectReached(coverage.MassSilence, coverage.LeaseMarked)
}

// All that reaches the cluster is the same as if the nine had died.
func TestNineClientsThatCanReachNoNodeKeepOnlyTheLeasesThatLinger(t *testing.T) {
	s := newStory(t, sim.Config{})
	s.cutLingeringMachines(s.machines(30, ttl, 0)[:9], 3*ttl, s.Nodes...)
}

// cutLingeringMachines gives each machine a second lease, which lingers for as long as the cut. Only the first may be lost.
func (s *story) cutLingeringMachines(machines []*sim.Client, length time.Duration, nodes ...*sim.Node) {
	s.t.Helper()
	var lingering []*sim.Lease
	for _, machine := range machines {
		lingering = append(lingering, machine.Keep(s.registerLingering(machine, machine.Unique(), length+ttl)))
	}
	s.cutMachines(machines, length, nodes...)
	s.Run(2 * ttl)
	s.expect(s.countExpiries() == len(machines), "%d leases expired", s.countExpiries())
	for _, lease := range lingering {
		s.expect(lease.Status.State == clientcore.Held, "a lease that lingers is %v", lease.Status.State)
	}
}

func TestARackKeepsItsLeasesThoughOneToolHasUpdatedThemAll(t *testing.T) {
	s := begin(t, sim.Config{})
	var machines []*sim.Client
	for range 12 {
		machine := s.NewClient()
		registration := machine.Register(billing, machine.Unique(), ttl).Must()
		machine.Keep(registration)
		s.client.Update(registration).Must()
		machines = append(machines, machine)
	}
	writer := s.Writer(0)
	writer.Stop()
	s.Run(ttl)
	s.cutMachines(machines, 2*ttl, s.Nodes...)
	s.expectNoExpiry()
}

// loseANodeAndThenTheWay cuts a node off. So much later, a holder is left with only that node.
func (s *story) loseANodeAndThenTheWay(ttl, later time.Duration) {
	machines, with := s.machines(1, ttl, 0), s.Others(s.Writer(0))[0]
	s.Isolate(with)
	s.Run(later)
	s.cutMachines(machines, 25*time.Second, s.Others(with)...)
	s.expectNoExpiry()
}

func TestAHolderThatFollowsANodeIntoAPartitionKeepsItsLease(t *testing.T) {
	for _, ttl := range []time.Duration{time.Second, 10 * time.Second} {
		for _, later := range []time.Duration{5 * time.Second, 19 * time.Second} {
			t.Run(ttl.String()+"/"+later.String(), func(t *testing.T) {
				begin(t, sim.Config{}).loseANodeAndThenTheWay(ttl, later)
			})
		}
	}
}

// All that reaches the writer is the same as if the node had died, and the holder half a minute later.
func TestAHolderThatFollowsANodeIntoAPartitionMuchLaterKeepsItsLease(t *testing.T) {
	newStory(t, sim.Config{}).loseANodeAndThenTheWay(ttl, 30*time.Second)
}

func TestAHolderThatIsCutOffWithADrainedNodeKeepsItsLease(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	drained := s.Others(s.Voters()...)[0]
	s.insist(&api.Admin{Drain: drained.Addr}, func() bool { return s.state(drained) == shardmap.Draining })
	s.Settle()
	machines := s.machines(1, ttl, 0)
	s.Isolate(drained)
	s.cutMachines(machines, 3*ttl, s.Others(drained)...)
	s.expectNoExpiry()
}

// All that reaches the writer is the same as if the holder had died while the node was stopped.
func TestAHolderWhoseNodeStartsInsideAPartitionKeepsItsLease(t *testing.T) {
	s := newStory(t, sim.Config{})
	machines, with := s.machines(1, ttl, 0), s.Others(s.Writer(0))[0]
	with.Stop()
	s.Isolate(with)
	with.Start()
	s.cutMachines(machines, 3*ttl, s.Others(with)...)
	s.expectNoExpiry()
}

// restartInTurn stops and starts each of the nodes, and leaves it time to take its shards back.
func (s *story) restartInTurn(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Stop()
		n.Start()
		s.Run(4 * time.Second)
	}
}

// restartTogether leaves none of the nodes with anything that the others had in memory.
func (s *story) restartTogether(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Stop()
	}
	s.Run(5 * time.Second)
	for _, n := range nodes {
		n.Start()
	}
	s.Run(8 * time.Second)
}

func (s *story) drainOne() *sim.Node {
	drained := s.Others(s.Voters()...)[0]
	s.insist(&api.Admin{Drain: drained.Addr}, func() bool { return s.state(drained) == shardmap.Draining })
	s.Settle()
	return drained
}

func TestRestartsLongAfterANodeHasGoneDelayNoMark(t *testing.T) {
	expectMarks := func(s *story) {
		s.abandonLeases(ttl)
		s.Run(ttl + 2*time.Second)
		s.expectNoneHeard(s.listings()...)
	}
	for _, how := range []string{"crashed", "drained and crashed"} {
		t.Run(how, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 4})
			gone := s.Others(s.Voters()...)[0]
			if how != "crashed" {
				s.drainOne()
			}
			gone.Crash()
			s.Run(2 * longAfter)
			s.restartInTurn(s.Others(gone)...)
			expectMarks(s)
		})
	}
	t.Run("drained and stopped before all the others", func(t *testing.T) {
		s := begin(t, sim.Config{Nodes: 4})
		gone := s.drainOne()
		gone.Stop()
		s.restartTogether(s.Others(gone)...)
		expectMarks(s)
	})
}

// No writer has heard that node since it started. The holder is cut off before the restarts, or after them.
func TestAHolderThatIsCutOffWithANodeKeepsItsLeaseThroughRestarts(t *testing.T) {
	for _, how := range []string{"at once", "later", "drained, at once", "drained, later"} {
		t.Run(how, func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: 4})
			with := s.Others(s.Voters()...)[0]
			if strings.HasPrefix(how, "drained") {
				s.drainOne()
			}
			machines := s.machines(1, ttl, 0)
			s.Isolate(with)
			if strings.HasSuffix(how, "at once") {
				machines[0].Cut(s.Others(with)...)
				s.Run(2 * longAfter)
			}
			s.Run(time.Second)
			s.restartInTurn(s.Others(with)...)
			s.cutMachines(machines, 30*time.Second, s.Others(with)...)
			s.expectNoExpiry()
		})
	}
}

// All that reaches the writer is the same as if the node had been switched off long ago, and the holder had died.
func TestAHolderThatFollowsADrainedNodeAfterAllOthersRestartedKeepsItsLease(t *testing.T) {
	s := newStory(t, sim.Config{Nodes: 4})
	with := s.drainOne()
	s.Isolate(with)
	s.restartTogether(s.Others(with)...)
	s.cutMachines(s.machines(1, ttl, 0), 3*ttl, s.Others(with)...)
	s.expectNoExpiry()
}

// The first node has not heard the second since it was cut off itself, and then gets its shard back.
func TestAHolderKeepsItsLeaseWhenAPartitionMovesToItsNode(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	first, with := s.Writer(0), s.Others(s.Replicas(0)...)[0]
	machines := s.machines(1, ttl, 0)
	s.Isolate(first)
	s.Run(longAfter + 10*time.Second)
	s.Isolate(with)
	s.After(time.Second, func() {
		for _, n := range s.Others(first, with) {
			s.Mend(first, n)
		}
	})
	s.cutMachines(machines, time.Minute, s.Others(with)...)
	s.expectNoExpiry()
}

// longAfter is far longer than any node takes to miss another, and than a lease's TTL.
const longAfter = 20 * time.Second
