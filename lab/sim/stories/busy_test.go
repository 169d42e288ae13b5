//go:build slow

package stories

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories five nodes have too little CPU to do without one, so a reaction that is
// cheap on a quiet cluster does harm. `make sweep` plays more such clusters, for longer.

// A busyStory has appends arriving at a rate that doesn't depend on their answers.
type busyStory struct {
	*story
	waits []time.Duration
}

// busySeeds is how many clusters each story is played on. A seed sets the machines' speeds, on
// which every wait depends. The first one's machines have just enough CPU, so each heuristic shows
// there most clearly. The others keep a change from being judged by one cluster's luck.
const busySeeds = 20

// onBusyClusters plays a story on each cluster, and returns its figures by seed.
func onBusyClusters[T any](t *testing.T, percent int, tuning node.Tuning, play func(*busyStory) T) []T {
	t.Helper()
	t.Parallel()
	figures := make([]T, busySeeds)
	played := t.Run("seed", func(t *testing.T) {
		for i := range figures {
			t.Run(strconv.Itoa(i), func(t *testing.T) {
				t.Parallel()
				figures[i] = play(beginBusy(t, uint64(i), percent, tuning))
			})
		}
	})
	if !played {
		t.FailNow()
	}
	t.Logf("by seed: %v", figures)
	return figures
}

// expectWaits limits the first cluster's p99, and the geometric mean of all. In the arithmetic
// mean, the few clusters whose machines can't carry the load at all would hide the others.
func expectWaits(t *testing.T, waits []time.Duration, first, typical time.Duration) {
	t.Helper()
	var logs float64
	for _, wait := range waits {
		logs += math.Log(float64(wait))
	}
	if mean := time.Duration(math.Exp(logs / busySeeds)); waits[0] > first || mean > typical {
		t.Errorf("p99: %v on the first cluster and %v on a typical one, want at most %v and %v", waits[0], mean, first, typical)
	}
}

// expectCounts limits the first cluster's count, and the sum of all.
func expectCounts[T int | record.Epoch](t *testing.T, what string, counts []T, first, total T) {
	t.Helper()
	if counts[0] > first {
		t.Errorf("%s: %v on the first cluster, want at most %v", what, counts[0], first)
	}
	expectTotal(t, what, counts, total)
}

func expectTotal[T int | record.Epoch](t *testing.T, what string, counts []T, total T) {
	t.Helper()
	var sum T
	for _, count := range counts {
		sum += count
	}
	if sum > total {
		t.Errorf("%s: %v on all clusters, want at most %v", what, sum, total)
	}
}

// beginBusy begins with appends that take about percent of the nodes' time.
func beginBusy(t *testing.T, seed uint64, percent int, tuning node.Tuning) *busyStory {
	t.Helper()
	const nodes, shards = 5, 20
	gap := sim.AppendCost * 100 / time.Duration(nodes*percent)
	s := &busyStory{story: newStory(t, sim.Config{Seed: seed, Nodes: nodes, Shards: shards, FiniteCPU: true, Tuning: tuning})}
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
	waits := onBusyClusters(t, 80, node.Tuning{}, func(s *busyStory) time.Duration {
		s.delay(50*time.Millisecond, from(s.bystander()))
		return s.p99In(5 * time.Second)
	})
	expectWaits(t, waits, 80*time.Millisecond, 240*time.Millisecond)
}

// epochsAtSecondStall stalls one node and later another, and counts the epochs that the second costs.
func epochsAtSecondStall(t *testing.T, first time.Duration) []record.Epoch {
	t.Helper()
	return onBusyClusters(t, 80, node.Tuning{}, func(s *busyStory) record.Epoch {
		s.stall(first, 6*time.Second, s.Nodes[0])
		epochs := s.epochs()
		s.stall(260*time.Millisecond, 2*time.Second, s.Nodes[1])
		return s.epochs() - epochs
	})
}

// With the long turn in which the node wakes, the silence is nearly an outage.
func TestOneNodesStallMakesABusyClusterPatientWithAll(t *testing.T) {
	expectTotal(t, "epochs", epochsAtSecondStall(t, 300*time.Millisecond), 0)
}

func TestAShorterStallMakesEveryBusyClusterPatient(t *testing.T) {
	expectTotal(t, "epochs", epochsAtSecondStall(t, 200*time.Millisecond), 0)
}

// Founding takes a second, which is as long as a stall may be with this suspicion.
func TestTheWaitToBecomeAMemberTeachesNoPatience(t *testing.T) {
	const suspicion = 200 * time.Millisecond
	s := beginBusy(t, 0, 75, node.Tuning{Suspicion: suspicion})
	epoch, paused := s.Epoch(0), s.Now()
	s.Writer(0).Pause()
	s.untilClosed(epoch)
	atMost(s.story, "failover", s.Now()-paused, 4*suspicion)
}

// The second stall ends just after a timeout that had only been fitted to the first.
func TestABusyClusterOutlastsAStallThatIsLongerThanTheLast(t *testing.T) {
	epochs := onBusyClusters(t, 75, node.Tuning{}, func(s *busyStory) record.Epoch {
		s.stall(190*time.Millisecond, 3*time.Second, s.Nodes[0])
		epochs := s.epochs()
		s.stall(280*time.Millisecond, time.Second, s.Nodes[0])
		return s.epochs() - epochs
	})
	expectCounts(t, "epochs", epochs, 0, 12)
}

func TestABusyClusterWaitsLongerForAFrozenFollower(t *testing.T) {
	waits := onBusyClusters(t, 80, node.Tuning{}, func(s *busyStory) time.Duration {
		s.bystander().Pause()
		s.Run(timing.ReplaceAfter)
		return s.p99In(4 * time.Second)
	})
	expectWaits(t, waits, 500*time.Millisecond, 740*time.Millisecond)
}

// If the writer died, the seal would wait for all that the stuck disk has been sent.
func TestABusyClusterDoesNotWaitLongerForAStuckFollower(t *testing.T) {
	kept := onBusyClusters(t, 80, node.Tuning{}, func(s *busyStory) (shards int) {
		stuck := s.bystander()
		stuck.StallDisk()
		s.Run(6 * time.Second)
		for _, shard := range s.Map().Shards {
			if _, replica := shard.Open().On(stuck.ID()); replica {
				shards++
			}
		}
		return shards
	})
	expectCounts(t, "shards that keep the stuck replica", kept, 0, 0)
}

func TestABusyClusterSoonGivesWorkBack(t *testing.T) {
	waits := onBusyClusters(t, 80, node.Tuning{}, func(s *busyStory) time.Duration {
		s.stall(2*time.Second, 2*time.Second, s.bystander())
		return s.p99In(2 * time.Second)
	})
	expectWaits(t, waits, 50*time.Millisecond, 520*time.Millisecond)
}

// Most nodes still have CPU to spare without the frozen one, but one of its heirs has none.
func TestOneSwampedNodeSoonGivesWorkBack(t *testing.T) {
	waits := onBusyClusters(t, 68, node.Tuning{}, func(s *busyStory) time.Duration {
		s.stall(500*time.Millisecond, 1500*time.Millisecond, s.Nodes[4])
		return s.p99In(2500 * time.Millisecond)
	})
	expectWaits(t, waits, 25*time.Millisecond, 60*time.Millisecond)
}

// Two nodes have a hot shard each, and one would inherit the other's.
func TestASlowNodeIsNotIdledAtTheCostOfABusyOne(t *testing.T) {
	waits := onBusyClusters(t, 30, node.Tuning{}, func(s *busyStory) time.Duration {
		slow, heir := s.Writer(0), s.NodeOf(s.Map().Shards[0].Homes[1])
		hot, hotter := s.NameIn(0), s.NameIn(s.writtenBy(heir)[0])
		s.Every(2500*time.Microsecond, func() { s.timeAppend(hot) })
		s.Every(1600*time.Microsecond, func() { s.timeAppend(hotter) })
		s.Run(2 * time.Second)
		s.delay(20*time.Millisecond, from(slow))
		return s.p99In(3 * time.Second)
	})
	expectWaits(t, waits, 100*time.Millisecond, 170*time.Millisecond)
}

// Records are dear on these CPUs, so a low rate of repair takes much of them.
func TestRepairLeavesABusyClusterItsCPU(t *testing.T) {
	waits := onBusyClusters(t, 62, node.Tuning{RepairBytesPerSecond: 100 << 10, PageRecords: 64, AwayAfter: time.Second}, func(s *busyStory) time.Duration {
		lost := s.bystander()
		s.Run(8 * time.Second)
		lost.Kill()
		s.Run(time.Second)
		return s.p99In(2 * time.Second)
	})
	expectWaits(t, waits, 140*time.Millisecond, 170*time.Millisecond)
}

func TestABusyClusterGivesNoWorkToANodeThatIsBackForAMoment(t *testing.T) {
	epochs := onBusyClusters(t, 80, node.Tuning{}, func(s *busyStory) record.Epoch {
		s.throttle(s.bystander(), 500*time.Millisecond, 900*time.Millisecond)
		return s.epochsIn(6 * time.Second)
	})
	expectCounts(t, "epochs", epochs, 4, 120)
}

func TestAFlappingNodeComesToRestOnABusyCluster(t *testing.T) {
	written := onBusyClusters(t, 70, node.Tuning{}, func(s *busyStory) int {
		flapping := s.bystander()
		s.throttle(flapping, 1200*time.Millisecond, 3*time.Second)
		s.Run(30 * time.Second)
		return s.mostWrittenIn(9*time.Second, flapping)
	})
	expectCounts(t, "shards that the flapping node wrote", written, 0, 4)
}

func TestABusyClusterKeepsItsCopiesOnTwoSlowDisks(t *testing.T) {
	var ended atomic.Uint64
	waits := onBusyClusters(t, 80, node.Tuning{}, func(s *busyStory) time.Duration {
		s.Nodes[0].SyncTime, s.Nodes[1].SyncTime = 30*time.Millisecond, 30*time.Millisecond
		before := s.epochs()
		s.Run(timing.ReplaceAfter)
		wait := s.p99In(4 * time.Second)
		ended.Add(uint64(s.epochs() - before))
		return wait
	})
	expectWaits(t, waits, 100*time.Millisecond, 230*time.Millisecond)
	if n := ended.Load(); n > 3*busySeeds {
		t.Errorf("%d epochs ended in %d clusters", n, busySeeds)
	}
}

// At peak load a cluster has no room most of the time, and nearly every node stalls once while its clients arrive.
func TestOneStallDoesNotSlowABusyClustersFailoversForLong(t *testing.T) {
	t.Parallel()
	s := beginBusy(t, 0, 65, node.Tuning{})
	s.stall(200*time.Millisecond, 30*time.Second, s.bystander())
	epoch, paused := s.Epoch(0), s.Now()
	s.Writer(0).Pause()
	s.untilClosed(epoch)
	atMost(s.story, "failover", s.Now()-paused, 150*time.Millisecond)
}
