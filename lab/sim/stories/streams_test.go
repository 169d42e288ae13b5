package stories

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a writer takes appends, so its partners judge it by the gaps in its stream of envelopes.

// stream begins a light load on shard 0, and gives the followers time to learn its gaps.
func (s *story) stream() *story {
	s.Every(50*time.Millisecond, func() { s.client.Append(orders, s.client.Unique()) })
	s.Run(6 * time.Second)
	return s
}

// deposedWithin freezes the writer of shard 0, and returns how long it takes to close its epoch.
func (s *story) deposedWithin() time.Duration {
	epoch, paused := s.Epoch(0), s.Now()
	s.Writer(0).Pause()
	s.untilClosed(epoch)
	return s.Now() - paused
}

func keepalives(m sim.Message) bool {
	return m.Lane == peer.Control && reflect.DeepEqual(m.Envelope, &peer.Envelope{From: m.Envelope.From})
}

func TestAWriterWhoseStreamStopsIsSoonReplaced(t *testing.T) {
	s := beginApart(t, sim.Config{}).stream()
	atMost(s, "failover", s.deposedWithin(), 35*time.Millisecond)
}

func TestASuspicionThatIsGivenIsNotUndercut(t *testing.T) {
	const suspicion = 300 * time.Millisecond
	s := beginApart(t, sim.Config{Tuning: node.Tuning{Suspicion: suspicion}}).stream()
	took := s.deposedWithin()
	s.expect(took > suspicion*2/3, "the writer was replaced after %v", took)
}

func TestLongerGapsLengthenTheTimeout(t *testing.T) {
	s := beginApart(t, sim.Config{}).stream()
	epoch := s.Epoch(0)
	for stall := 5 * time.Millisecond; stall < 30*time.Millisecond; stall += time.Millisecond / 2 {
		s.stall(stall, 103*time.Millisecond, s.Writer(0))
	}
	s.expect(s.Epoch(0) == epoch, "a stall that was hardly longer than those before it cost the writer its shard")
}

func TestALongTurnIsNoFailureUnlessItNeverEnds(t *testing.T) {
	s := beginApart(t, sim.Config{FiniteCPU: true}).stream()
	epoch := s.Epoch(0)
	s.Writer(0).Occupy(200 * time.Millisecond)
	s.Run(2 * time.Second)
	s.expect(s.Epoch(0) == epoch, "one long turn cost the writer its shard")

	began := s.Now()
	s.Writer(0).Occupy(time.Minute)
	s.untilClosed(epoch)
	atMost(s, "failover", s.Now()-began, 350*time.Millisecond)
}

func TestAnIdleClusterSendsNoKeepalives(t *testing.T) {
	s := begin(t, sim.Config{})
	sent := s.overhear(keepalives)
	s.save("event")
	s.Run(2 * time.Second)
	s.expect(len(*sent) > 0, "an append began no stream")
	*sent = nil
	s.Run(2 * time.Second)
	atMost(s, "keepalives", len(*sent), 0)
}

// A stand-in that is no longer needed becomes far, and the writer then stops streaming to it.
func TestAFormerStandInDoesNotMissTheStream(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 12, Shards: 4})
	s.trickle()
	absent := s.Replicas(0)[1]
	s.stall(6*time.Second, 3*time.Second, absent)
	suspicions := s.overhear(func(m sim.Message) bool { return m.Heartbeat != nil && len(m.Heartbeat.Unheard) > 0 })
	s.expect(!slices.Contains(s.Replicas(0), absent), "no node is standing in")
	s.Settle()
	s.Run(time.Second)
	atMost(s, "heartbeats with a suspicion", len(*suspicions), 0)
}

// Turns take so much of every node's time that it says that it is busy, and each has had a long one.
func TestBusyNodesWithLongTurnsStillTimeTheirStreams(t *testing.T) {
	s := beginApart(t, sim.Config{FiniteCPU: true, Shards: 12})
	for _, n := range s.Nodes {
		s.Every(time.Millisecond, func() {
			if !n.Paused() {
				n.Occupy(820 * time.Microsecond)
			}
		})
	}
	s.stream().trickle()
	for _, n := range s.Nodes {
		s.Run(time.Second)
		n.Occupy(100 * time.Millisecond)
	}
	s.Run(3 * time.Second)
	atMost(s, "failover", s.deposedWithin(), 45*time.Millisecond)
}

func TestAFollowerThatWasOnceLateToReadDoesNotSlowAFailover(t *testing.T) {
	s := beginApart(t, sim.Config{}).stream()
	unread := s.Hold(to(s.Replicas(0)[1]))
	s.Run(45 * time.Millisecond)
	unread.Release()
	s.Run(2 * time.Second)
	atMost(s, "failover", s.deposedWithin(), 35*time.Millisecond)
}

// Work waits for turns, as on a shared machine, but the nodes have time for the absent one's shards. If
// those hurried back, clients whose connections have yet to recover from the outage would have to wait.
func TestNodesThatAreOnlyLateDoNotHurryShardsBack(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 10, FiniteCPU: true})
	s.trickle()
	absent := s.bystander()
	for _, n := range s.Others(absent) {
		s.Every(100*time.Millisecond, func() { n.Occupy(40 * time.Millisecond) })
	}
	s.Run(3 * time.Second)
	busy := s.overhear(func(m sim.Message) bool { return m.Heartbeat != nil && m.Heartbeat.Health.Busy })
	s.stall(time.Second, 2*time.Second, absent)
	s.expect(len(*busy) > 0, "no node said that it was busy")
	atMost(s, "shards that are back after 2 s", len(s.writtenBy(absent)), 0)
}

// Each writer takes thousands of appends a second.
func TestABriskWriterIsSuspectedSooner(t *testing.T) {
	s := beginApart(t, sim.Config{Shards: 3})
	for shard := range record.ShardID(3) {
		name, c := s.NameIn(shard), s.NewClient()
		s.Every(400*time.Microsecond, func() { c.Append(name, c.Unique()) })
	}
	s.Run(4 * time.Second)

	paused := s.Now()
	suspicions := s.overhear(func(m sim.Message) bool { return m.Heartbeat != nil && len(m.Heartbeat.Unheard) > 0 })
	s.Writer(0).Pause()
	s.until(func() bool { return len(*suspicions) > 0 })
	atMost(s, "the first suspicion", s.Now()-paused, 17*time.Millisecond)
}
