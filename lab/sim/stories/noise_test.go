package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories machines are noisy, far away or flapping, and that must cost no copy,
// zone or vote. `make sweep` and `make sim-noisy` do the same for longer, and under load.

// stall freezes nodes together, as a busy host does, and then lets more time pass.
func (s *story) stall(d, then time.Duration, nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Pause()
	}
	s.Run(d)
	for _, n := range nodes {
		n.Resume()
	}
	s.Run(then)
}

// far puts nodes a round trip of 20 ms away from the others.
func (s *story) far(nodes ...*sim.Node) {
	s.delay(10*time.Millisecond, func(m sim.Message) bool { return from(nodes...)(m) != to(nodes...)(m) })
}

// longestAppend returns how long it takes for every shard to acknowledge an append.
func (s *story) longestAppend() time.Duration {
	s.t.Helper()
	began := s.Now()
	var ops []*sim.Op
	for shard := range s.Map().Shards {
		ops = append(ops, s.client.Append(s.NameIn(record.ShardID(shard)), s.client.Unique()))
	}
	for _, op := range ops {
		op.Must()
	}
	return s.Now() - began
}

func (s *story) expectThreeReplicas() {
	s.t.Helper()
	for id, shard := range s.Map().Shards {
		s.expect(len(shard.Open().Replicas) == shardmap.Copies, "shard %d is short of replicas", id)
	}
}

// The third zone has one node of the five.
func TestAZoneMayBeLostAfterTwoHiccupsInAnother(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Zones: 3, Shards: 30})
	s.Run(20 * time.Second)
	s.stall(150*time.Millisecond, 30*time.Second, s.Nodes[2])
	s.stall(500*time.Millisecond, 5*time.Second, s.Nodes[2])
	s.Nodes[0].Crash()
	s.Nodes[3].Crash()
	s.longestAppend()
}

func TestStallsNeverLeaveThreeNodesOnTwoReplicas(t *testing.T) {
	s := begin(t, sim.Config{Shards: 6})
	s.Every(100*time.Millisecond, s.expectThreeReplicas)
	for stall := 150 * time.Millisecond; stall < 10*time.Second; stall *= 2 {
		s.stall(stall, 20*time.Second, s.Nodes[0])
	}
}

func TestASlowNodeIsAThirdReplicaAfterARestart(t *testing.T) {
	s := begin(t, sim.Config{Shards: 6})
	n := s.Nodes[0]
	s.trickle()
	s.stall(500*time.Millisecond, 10*time.Second, n)
	n.SlowDisk(100 * time.Millisecond)
	s.far(n)
	s.Run(5 * time.Second)
	n.Stop()
	n.Start()
	s.Run(5 * time.Second)
	s.expectThreeReplicas()
}

func TestADeathIsCheapAfterTwoHiccupsElsewhere(t *testing.T) {
	s := begin(t, sim.Config{Shards: 60})
	s.Run(20 * time.Second)
	s.stall(150*time.Millisecond, 30*time.Second, s.Nodes[0])
	s.stall(500*time.Millisecond, 5*time.Second, s.Nodes[0])
	s.Nodes[1].Kill()
	atMost(s, "longest wait", s.longestAppend(), 100*time.Millisecond)
}

// Without a second follower, nothing is committed until the first is replaced.
func TestAShardWhoseFollowersAreBothOutOfReachGetsAnotherAtOnce(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(20 * time.Second)
	_, a, b := s.cast()
	a.Crash()
	b.Crash()
	atMost(s, "longest wait", s.longestAppend(), 300*time.Millisecond)
}

func TestADistantAndNoisyNodeIsMarkedBack(t *testing.T) {
	s := begin(t, sim.Config{Zones: 3, Shards: 3, Tuning: node.Tuning{AwayAfter: 2 * time.Second}})
	n := s.Nodes[2]
	s.far(n)
	n.Crash()
	s.Run(5 * time.Second)
	s.save("on two disks")
	s.throttle(n, 500*time.Millisecond, 3*time.Second)
	n.Start()
	s.Await("repair", s.Exposed)
}

// The shard changes epoch again before the last writer's timers reach the new one.
func TestAWriterThatStaysKeepsWaitingForTheLastOnesTimers(t *testing.T) {
	const ttl = 20 * time.Second
	s := beginApart(t, sim.Config{})
	s.client.Register(billing, "dead", ttl).Must()
	s.Run(ttl / 2)
	old, epoch := s.Writer(0), s.Epoch(0)
	timers := s.Hold(func(m sim.Message) bool { return len(m.Timers) > 0 })
	s.stall(500*time.Millisecond, 100*time.Millisecond, old)
	writer := s.Writer(0)
	follower := slices.DeleteFunc(s.Replicas(0), func(n *sim.Node) bool { return n == writer || n == old })[0]
	follower.Restart()
	s.untilClosed(epoch + 1)
	s.expect(s.Writer(0) == writer && len(timers.Caught) > 0, "the writer did not stay")
	timers.Release()
	s.Run(ttl/2 + 2*time.Second)
	s.expectList(s.client.Discover(billing))
}
