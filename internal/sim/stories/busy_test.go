package stories

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/sim"
)

// In these stories five nodes have too little CPU to do without one, so a reaction that is
// cheap on a quiet cluster does harm. `make sweep` plays more such clusters, for longer.

// A busyStory has appends arriving at a rate that doesn't depend on their answers.
type busyStory struct {
	*story
	waits []time.Duration
}

// beginBusy begins with appends that take about percent of the nodes' time. The seed sets the
// machines' speeds, on which every wait depends, so these stories ignore the -seed flag.
func beginBusy(t *testing.T, percent int, tuning node.Tuning) *busyStory {
	t.Helper()
	t.Parallel()
	const nodes, shards = 5, 20
	gap := sim.AppendCost * 100 / time.Duration(nodes*percent)
	s := &busyStory{story: newStory(t, sim.Config{Nodes: nodes, Shards: shards, FiniteCPU: true, Tuning: tuning})}
	s.WaivePromises()
	var streams []string
	for shard := range record.ShardID(shards) {
		streams = append(streams, s.NameIn(shard))
	}
	random := rand.New(rand.NewPCG(0, 0)) // The arrivals are the same whatever the cluster does.
	var arrive func()
	arrive = func() {
		s.timeAppend(streams[random.IntN(shards)])
		s.After(time.Duration(random.ExpFloat64()*float64(gap)), arrive)
	}
	arrive()
	s.Run(2 * time.Second)
	return s
}

func (s *busyStory) timeAppend(stream string) {
	sent := s.Now()
	s.client.Append(stream, "event").Then = func(*sim.Op) { s.waits = append(s.waits, s.Now()-sent) }
}

// p99In lets d pass, and returns the 99th percentile of the waits that ended meanwhile.
func (s *busyStory) p99In(d time.Duration) time.Duration {
	s.waits = nil
	s.Run(d)
	slices.Sort(s.waits)
	return s.waits[len(s.waits)*99/100]
}

func TestABusyClusterDoesNotIdleASlowNode(t *testing.T) {
	s := beginBusy(t, 80, node.Tuning{})
	s.delay(50*time.Millisecond, from(s.bystander()))
	atMost(s.story, "p99", s.p99In(5*time.Second), 80*time.Millisecond)
}

func TestOneNodesStallMakesABusyClusterPatientWithAll(t *testing.T) {
	s := beginBusy(t, 80, node.Tuning{})
	s.stall(300*time.Millisecond, 6*time.Second, s.Nodes[0])
	epochs := s.epochs()
	s.stall(260*time.Millisecond, 2*time.Second, s.Nodes[1])
	atMost(s.story, "epochs", s.epochs()-epochs, 0)
}

// The second stall ends just after a timeout that had only been fitted to the first.
func TestABusyClusterOutlastsAStallThatIsLongerThanTheLast(t *testing.T) {
	s := beginBusy(t, 75, node.Tuning{})
	s.stall(190*time.Millisecond, 3*time.Second, s.Nodes[0])
	epochs := s.epochs()
	s.stall(280*time.Millisecond, time.Second, s.Nodes[0])
	atMost(s.story, "epochs", s.epochs()-epochs, 0)
}

func TestABusyClusterWaitsLongerForAFrozenFollower(t *testing.T) {
	s := beginBusy(t, 80, node.Tuning{})
	s.bystander().Pause()
	s.Run(timing.ReplaceAfter)
	atMost(s.story, "p99", s.p99In(4*time.Second), 500*time.Millisecond)
}

// If the writer died, the seal would wait for all that the stuck disk has been sent.
func TestABusyClusterDoesNotWaitLongerForAStuckFollower(t *testing.T) {
	s := beginBusy(t, 80, node.Tuning{})
	stuck := s.bystander()
	stuck.StallDisk()
	s.Run(6 * time.Second)
	for id, shard := range s.Map().Shards {
		_, replica := shard.Open().On(stuck.ID())
		s.expect(!replica, "it is still a replica of shard %d", id)
	}
}

func TestABusyClusterSoonGivesWorkBack(t *testing.T) {
	s := beginBusy(t, 80, node.Tuning{})
	s.stall(2*time.Second, 2*time.Second, s.bystander())
	atMost(s.story, "p99", s.p99In(2*time.Second), 50*time.Millisecond)
}

// Most nodes still have CPU to spare without the frozen one, but one of its heirs has none.
func TestOneSwampedNodeSoonGivesWorkBack(t *testing.T) {
	s := beginBusy(t, 68, node.Tuning{})
	s.stall(500*time.Millisecond, 1500*time.Millisecond, s.Nodes[4])
	atMost(s.story, "p99", s.p99In(2500*time.Millisecond), 25*time.Millisecond)
}

// Two nodes have a hot shard each, and one would inherit the other's.
func TestASlowNodeIsNotIdledAtTheCostOfABusyOne(t *testing.T) {
	s := beginBusy(t, 30, node.Tuning{})
	slow, heir := s.Writer(0), s.NodeOf(s.Map().Shards[0].Homes[1])
	hot, hotter := s.NameIn(0), s.NameIn(s.writtenBy(heir)[0])
	s.Every(2500*time.Microsecond, func() { s.timeAppend(hot) })
	s.Every(1600*time.Microsecond, func() { s.timeAppend(hotter) })
	s.Run(2 * time.Second)
	s.delay(20*time.Millisecond, from(slow))
	atMost(s.story, "p99", s.p99In(3*time.Second), 100*time.Millisecond)
}

// Records are dear on these CPUs, so a low rate of repair takes much of them.
func TestRepairLeavesABusyClusterItsCPU(t *testing.T) {
	s := beginBusy(t, 62, node.Tuning{RepairBytesPerSecond: 100 << 10, PageRecords: 64, AwayAfter: time.Second})
	lost := s.bystander()
	s.Run(8 * time.Second)
	lost.Kill()
	s.Run(time.Second)
	atMost(s.story, "p99", s.p99In(2*time.Second), 140*time.Millisecond)
}

func TestABusyClusterGivesNoWorkToANodeThatIsBackForAMoment(t *testing.T) {
	s := beginBusy(t, 80, node.Tuning{})
	s.throttle(s.bystander(), 500*time.Millisecond, 900*time.Millisecond)
	atMost(s.story, "epochs", s.epochsIn(6*time.Second), 4)
}

func TestAFlappingNodeComesToRestOnABusyCluster(t *testing.T) {
	s := beginBusy(t, 70, node.Tuning{})
	flapping := s.bystander()
	s.throttle(flapping, 1200*time.Millisecond, 3*time.Second)
	s.Run(30 * time.Second)
	s.expectNoWritersFor(9*time.Second, flapping)
}

func TestABusyClusterKeepsItsCopiesOnTwoSlowDisks(t *testing.T) {
	s := beginBusy(t, 80, node.Tuning{})
	s.Nodes[0].SyncTime, s.Nodes[1].SyncTime = 30*time.Millisecond, 30*time.Millisecond
	s.Run(timing.ReplaceAfter)
	atMost(s.story, "p99", s.p99In(4*time.Second), 100*time.Millisecond)
}
