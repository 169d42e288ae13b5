package stories

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a hasty verdict or move would gain nothing, or would soon be undone.

func TestANodeThatIsAFewMillisecondsAwayKeepsItsWork(t *testing.T) {
	s := begin(t, five)
	s.delay(4*time.Millisecond, from(s.Nodes[0]))
	atMost(s, "epochs", s.epochsIn(3*time.Second), 0)
}

func TestANodeThatIsLateForAMomentKeepsItsWork(t *testing.T) {
	s := begin(t, five)
	s.After(150*time.Millisecond, s.delay(30*time.Millisecond, from(s.Nodes[0])).Release)
	atMost(s, "epochs", s.epochsIn(3*time.Second), 0)
}

func TestWhenMostNodesAreSlowNoneIsBlamed(t *testing.T) {
	s := begin(t, five)
	s.delay(20*time.Millisecond, all(from(s.Nodes[:3]...), on(peer.Replication)))
	atMost(s, "epochs", s.epochsIn(3*time.Second), 0)
	atMost(s, "verdicts of slowness", s.Reached[string(coverage.FoundSlow)], 0)
}

// A delay that is there from the start doesn't count as a queue, so only the comparison with the median excuses it.
func TestWhenMostNodesAreFarNoneIsBlamed(t *testing.T) {
	s := begin(t, sim.Config{Nodes: five.Nodes, Shards: five.Shards, Unfounded: true})
	s.delay(20*time.Millisecond, all(from(s.Nodes[:3]...), on(peer.Replication)))
	s.startAndInit()
	s.until(func() bool { return s.Map() != nil && int(s.epochs()) >= five.Shards })
	atMost(s, "epochs", s.epochsIn(10*time.Second), 0)
}

func TestTwoNodesThatAreAboutAsSlowDoNotTakeTurns(t *testing.T) {
	s := begin(t, five)
	s.Run(16 * time.Second) // Until the homes are first ordered by load, which moves a shard whose first home is relieved.
	s.delay(30*time.Millisecond, from(s.Nodes[0]))
	s.delay(35*time.Millisecond, all(from(s.Nodes[1]), func(sim.Message) bool { return s.Now()/(8*time.Second)%2 == 1 }))
	s.delay(25*time.Millisecond, from(s.Nodes[1]))
	s.Run(5 * time.Second)
	atMost(s, "epochs", s.epochsIn(30*time.Second), 0)
}

// Every sync that is under way ends late, and together they must not pass for a slow disk.
func TestOneHiccupOfADiskCostsNoVote(t *testing.T) {
	s := begin(t, five)
	leader := s.Leader()
	leader.StallDisk()
	for range 45 {
		s.client.Append(s.NameIn(s.writtenBy(leader)[0]), s.client.Unique())
		s.Run(20 * time.Millisecond)
	}
	leader.ResumeDisk()
	s.Run(5 * time.Second)
	s.expect(s.Leader() == leader, "it lost the lead")
}

func TestAFollowerThatCannotKeepUpCostsFewEpochs(t *testing.T) {
	s := begin(t, sim.Config{})
	s.trickle()
	_, behind, _ := s.cast()
	s.Drop(all(to(behind), records))
	atMost(s, "epochs", s.epochsIn(40*time.Second), 2)
}

// backAfter freezes the writer of shard 0 for a second, and returns how long it then takes to get the shard back.
func (s *story) backAfter() time.Duration {
	writer := s.Writer(0)
	s.stall(time.Second, 0, writer)
	resumed := s.Now()
	s.RunUntil(timing.LongestProbation, func() bool { return s.Writer(0) == writer })
	return s.Now() - resumed
}

// expectNoWritersFor lets d pass, in which none of the nodes may write a shard.
func (s *story) expectNoWritersFor(d time.Duration, nodes ...*sim.Node) {
	s.t.Helper()
	atMost(s, "shards that a flapping node wrote", s.mostWrittenIn(d, nodes...), 0)
}

// mostWrittenIn lets d pass, and returns the most shards that one of the nodes wrote at once.
func (s *story) mostWrittenIn(d time.Duration, nodes ...*sim.Node) (most int) {
	for end := s.Now() + d; s.Now() < end; s.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			most = max(most, len(s.writtenBy(n)))
		}
	}
	return most
}

func TestTwoFlappingNodesComeToRest(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 5})
	s.throttle(s.Nodes[0], 1200*time.Millisecond, 5*time.Second)
	s.Run(2500 * time.Millisecond)
	s.throttle(s.Nodes[1], 1200*time.Millisecond, 5*time.Second)
	s.Run(90 * time.Second)
	s.expectNoWritersFor(20*time.Second, s.Nodes[:2]...)
}

// It stays a follower whenever it is there, or the shards would lack a zone.
func TestAFlappingNodeThatIsAloneInItsZoneSoonWritesNothing(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Zones: 3, Shards: 5})
	s.throttle(s.Nodes[2], 2*time.Second, 8*time.Second)
	s.Run(40 * time.Second)
	s.expectNoWritersFor(20*time.Second, s.Nodes[2])
}

// burst appends twenty events to a shard.
func (s *story) burst(shard record.ShardID) {
	events := make([]string, 20)
	for i := range events {
		events[i] = s.client.Unique()
	}
	s.client.Append(s.NameIn(shard), events...)
}

func TestAFewRequestsMoveNoWriter(t *testing.T) {
	s := begin(t, sim.Config{Shards: 12})
	s.Every(time.Second, func() { s.client.Append(s.NameIn(record.ShardID(s.Rand.IntN(12))), s.client.Unique()) })
	atMost(s, "epochs", s.epochsIn(45*time.Second), 0)
}

// One seed's noise may be too faint to move any writer, whatever the limits.
func TestNoiseInAnEvenLoadMovesFewWriters(t *testing.T) {
	t.Parallel()
	for next := range uint64(2) {
		s := newStory(t, sim.Config{Shards: 90, Seed: *seed + next})
		s.Every(25*time.Millisecond, func() { s.burst(record.ShardID(s.Rand.IntN(90))) })
		atMost(s, "epochs", s.epochsIn(time.Minute), 0)
	}
}

func TestWritersDoNotChaseALoadThatKeepsShifting(t *testing.T) {
	s := begin(t, sim.Config{Shards: 12})
	hot := s.Rand.Perm(12)
	s.Every(10*time.Second, func() { hot = s.Rand.Perm(12) })
	s.Every(100*time.Millisecond, func() { s.burst(record.ShardID(hot[s.Rand.IntN(3)])) })
	atMost(s, "epochs", s.epochsIn(150*time.Second), 10)
}

func TestADiskThatIsBarelySlowIsNamedOnce(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	s.Nodes[0].SlowDisk(24 * time.Millisecond)
	s.Run(10 * time.Second)
	atMost(s, "times that a node logged it as slow", s.Reached[string(coverage.FoundSlow)], five.Nodes)
}

func TestOnePauseOfAllNodesIsNotOverload(t *testing.T) {
	s := begin(t, sim.Config{})
	said := s.overhear(func(m sim.Message) bool { return heartbeats(m) && m.Heartbeat.Health.Overloaded })
	s.stall(3*time.Second, time.Second, s.Nodes...)
	atMost(s, "heartbeats that told of overload", len(*said), 0)
}

// The dead node takes the slow one's place in the budget, so the slow one is no longer relieved.
// Of five nodes, both can be done without. Of four, the slow one is not relieved.
func TestANodeThatIsShortOfCPUGetsNoWritersWhenAnotherDies(t *testing.T) {
	for _, nodes := range []int{5, 4} {
		t.Run(strconv.Itoa(nodes), func(t *testing.T) {
			s := begin(t, sim.Config{Nodes: nodes, Shards: five.Shards})
			s.trickle()
			homes := s.Map().Shards[0].Homes
			dead, slow := s.NodeOf(homes[0]), s.NodeOf(homes[1])
			s.throttle(slow, 40*time.Millisecond, 50*time.Millisecond)
			s.Run(3 * time.Second)
			dead.Crash()
			s.Run(8 * time.Second)
			atMost(s, "shards that it writes", len(s.writtenBy(slow)), 0)
		})
	}
}

// The writer has no memory to keep records for the follower, which so falls behind in each epoch.
func TestAFollowerThatFallsBehindTwiceIsReplaced(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Tuning: node.Tuning{PendingBytes: 200}})
	s.trickle()
	_, behind, _ := s.cast()
	s.Drop(all(to(behind), records))
	var short time.Duration
	s.Every(time.Second, func() {
		if slices.Contains(s.Replicas(0), behind) {
			short += time.Second
		}
	})
	s.Run(90 * time.Second)
	atMost(s, "time short of a copy", short, 80*time.Second)
}

func TestAVoteDoesNotGoToASlowDisk(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Shards: 12})
	s.trickle()
	slow := s.Others(s.Voters()...)[:2]
	for _, n := range slow {
		n.SlowDisk(160 * time.Millisecond)
	}
	s.Run(2 * time.Second)
	s.Every(10*time.Millisecond, func() {
		s.expect(!slices.ContainsFunc(s.Voters(), func(n *sim.Node) bool { return slices.Contains(slow, n) }), "a slow disk was given a vote")
	})
	s.Leader().Crash()
	s.Run(4 * time.Second)
}

func TestAVoteIsNotPassedBetweenTwoSlowDisks(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Shards: 12})
	s.trickle()
	_, voter, _ := s.castVoters()
	voter.SlowDisk(160 * time.Millisecond)
	s.bystander().SlowDisk(160 * time.Millisecond)
	s.Run(6 * time.Second)
	atMost(s, "voters replaced", s.Reached[string(coverage.VoterReplaced)], 0)
}

func TestNodesThatWakeFromOnePauseDoNotAccuseTheLast(t *testing.T) {
	s := begin(t, five)
	last, epochs := s.bystander(), s.epochs()
	last.Pause()
	s.stall(3*time.Second, 30*time.Millisecond, s.Others(last)...)
	last.Resume()
	s.Run(time.Second)
	atMost(s, "epochs", s.epochs()-epochs, 0)
}

// Under packet loss each connection stalls now and then, and by chance one node's do so several times running.
func TestARunOfStallsIsNotBlamedWhereAllNodesStall(t *testing.T) {
	s := begin(t, five)
	stallRecords := func(nodes ...*sim.Node) {
		for _, n := range nodes {
			held := s.Hold(all(from(n), on(peer.Replication)))
			s.Run(100 * time.Millisecond)
			held.Release()
		}
	}
	epochs := s.epochs()
	for range 6 {
		stallRecords(s.Nodes...)
	}
	stallRecords(slices.Repeat(s.Nodes[:1], 5)...)
	s.Run(time.Second)
	atMost(s, "epochs", s.epochs()-epochs, 0)
}

// The time for which the disk was only slow must not count as time for which it was stuck.
func TestASlowDiskThatIsStuckForAMomentKeepsItsZonesCopies(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Zones: 3, Shards: 10})
	s.trickle()
	alone := s.Nodes[2]
	alone.SlowDisk(160 * time.Millisecond)
	s.Run(15 * time.Second)
	_, before := s.roles(alone)
	alone.StallDisk()
	s.After(timing.StuckAfter+100*time.Millisecond, alone.ResumeDisk)
	fewest := before
	for end := s.Now() + 4*time.Second; s.Now() < end; s.Run(10 * time.Millisecond) {
		_, copies := s.roles(alone)
		fewest = min(fewest, copies)
	}
	atMost(s, "copies that the zone lost", before-fewest, 0)
}

func TestAShardThatKeptLeavingGoesHomeAfterItsProbation(t *testing.T) {
	s := begin(t, sim.Config{})
	for range 3 {
		s.backAfter()
	}
	home := s.Writer(0)
	s.stall(time.Second, 0, home)
	resumed := s.Now()
	s.SettleAfterProbation()
	s.expect(s.Writer(0) == home, "the shard is not at home")
	s.expect(s.Now()-resumed > sim.Patience, "the probation took only %v, so Settle would have done", s.Now()-resumed)
}

// Its shards can't move without the epoch store, which it leads.
func TestALeadersPlannedStopCostsClientsLittle(t *testing.T) {
	s := begin(t, five)
	longestWait := s.trickle()
	s.Leader().Stop()
	s.Run(time.Second)
	atMost(s, "longest wait", longestWait(), 50*time.Millisecond)
}
