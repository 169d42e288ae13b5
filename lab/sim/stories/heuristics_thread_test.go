package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories show what a busy shard spares its nodes' turns.
// "make heuristics" switches each heuristic off, and wants its story to fail.

// appendSteadily appends an event in each millisecond of a time, and then calls each.
func (s *story) appendSteadily(d time.Duration, each func()) {
	for range d / time.Millisecond {
		s.client.Append(orders, "event")
		s.Run(time.Millisecond)
		each()
	}
}

// countApplying returns in how many milliseconds of a steady load a node applies something.
func (s *story) countApplying(n *sim.Node, d time.Duration) (times int) {
	applied := n.Applied(0)
	s.appendSteadily(d, func() {
		if n.Applied(0) != applied {
			times++
		}
		applied = n.Applied(0)
	})
	return times
}

func TestAFollowerThatNobodyReadsFromAppliesInBulk(t *testing.T) {
	s := begin(t, sim.Config{})
	writer, follower, _ := s.cast()
	atMost(s, "visits to the shard", s.countApplying(follower, 200*time.Millisecond), 30)
	applied := writer.Applied(0)
	s.Run(2*timing.Tick + timing.ApplyDelay)
	s.expect(follower.Applied(0) >= applied, "the follower is at %d, and the writer was at %d", follower.Applied(0), applied)
}

func TestAWatchedFollowerAppliesAtOnce(t *testing.T) {
	s := begin(t, sim.Config{})
	_, follower, _ := s.cast()
	s.Dial(follower).Send(&api.Request{Subscribe: &api.Subscribe{Filter: sim.Stream(orders), Credit: 1 << 20}}).Wait()
	atMost(s, "milliseconds without a visit", 200-s.countApplying(follower, 200*time.Millisecond), 100)
}

func TestProbesRideWithRecords(t *testing.T) {
	s := begin(t, sim.Config{})
	registration := s.client.Register(billing, "a", time.Minute).Must()
	renew := func() { s.client.Renew(registration) }
	s.appendSteadily(300*time.Millisecond, renew)
	alone := s.overhear(func(m sim.Message) bool { return m.Lane == peer.Control && probes(m) })
	s.appendSteadily(200*time.Millisecond, renew)
	atMost(s, "probes in packets of their own", len(*alone), 20)
}

func TestProbesLeaveALaneThatHasStopped(t *testing.T) {
	s := begin(t, sim.Config{})
	registration := s.client.Register(billing, "a", time.Minute).Must()
	s.appendSteadily(300*time.Millisecond, func() {})
	s.Hold(func(m sim.Message) bool { return m.Lane == peer.Replication })
	s.appendSteadily(3*timing.Tick, func() {})
	began := s.Now()
	s.client.Renew(registration).Must()
	atMost(s, "the time of a renewal", s.Now()-began, timing.Tick)
}
