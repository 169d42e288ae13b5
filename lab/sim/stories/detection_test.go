package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// hiccup freezes the writer for longer than the shortest timeout, though not for
// twice that, and reports whether that cost it the shard.
func (s *story) hiccup() (deposed bool) {
	writer, epoch := s.Writer(0), s.Epoch(0)
	writer.Pause()
	s.Run(85 * time.Millisecond)
	writer.Resume()
	s.Run(time.Second)
	return s.Epoch(0) != epoch
}

func TestAPunctualClusterSuspectsSooner(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(30 * time.Second)
	s.expect(s.hiccup(), "the writer was given the whole timeout")
}

// A node whose reading stalls still sends heartbeats, which would say that it hears no one.
func TestANodeThatIsDeafForAMomentKeepsItsShards(t *testing.T) {
	s := begin(t, five)
	s.Run(30 * time.Second)
	epochs, unread := s.epochs(), s.Hold(to(s.Writer(0)))
	s.Run(100 * time.Millisecond)
	unread.Release()
	s.Run(time.Second)
	s.expect(s.epochs() == epochs, "%d epochs ended", s.epochs()-epochs)
}

func TestAnOutageDoesNotLengthenThatNodesTimeout(t *testing.T) {
	s := beginApart(t, sim.Config{})
	frozen := s.Writer(0)
	s.stall(2*time.Second, 30*time.Second, frozen) // With room, one alone lengthens no timeout.
	s.stall(2*time.Second, 30*time.Second, frozen)
	s.expect(s.Writer(0) == frozen, "the shard did not return")
	atMost(s, "failover", s.failoverTakes(), 100*time.Millisecond)
}

// Such a node is never late for long, and is prompt each time that it runs.
func TestANodeThatRunsForAFifthOfTheTimeIsRelieved(t *testing.T) {
	s := begin(t, five)
	longestWait := s.trickle()
	s.throttle(s.Nodes[0], 40*time.Millisecond, 50*time.Millisecond)
	s.Run(5 * time.Second)
	longestWait()
	s.Run(2 * time.Second)
	atMost(s, "longest wait", longestWait(), 10*time.Millisecond)
}

// The timeout has grown to over a second, which is too long to keep callers with short leases.
func TestANodeThatIsCutOffSoonSendsItsCallersElsewhere(t *testing.T) {
	s := begin(t, sim.Config{})
	for stall := 40 * time.Millisecond; stall < 350*time.Millisecond; stall += stall / 4 {
		for _, n := range s.Nodes {
			s.stall(stall, 30*time.Millisecond, n)
		}
	}
	n, began := s.Nodes[0], s.Now()
	s.Isolate(n)
	s.until(func() bool { return !n.InTouch() })
	atMost(s, "time that it kept its callers", s.Now()-began, 300*time.Millisecond)
}

// The timeout learns to wait for each of its stalls, so only its slowness can move its shards.
func TestANodeThatStallsForHalfOfTheTimeLosesItsShards(t *testing.T) {
	s := begin(t, five)
	noisy := s.Writer(0)
	s.throttle(noisy, 300*time.Millisecond, 600*time.Millisecond)
	s.Run(10 * time.Second)
	s.expectNoWritersFor(30*time.Second, noisy)
}
