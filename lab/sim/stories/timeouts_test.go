package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// failoverTakes crashes the writer of shard 0, and returns how long it is until the next epoch.
func (s *story) failoverTakes() time.Duration {
	began, epoch := s.Now(), s.Epoch(0)
	s.Writer(0).Crash()
	s.untilClosed(epoch)
	return s.Now() - began
}

func TestNodesThatAllStallInTurnAreWaitedFor(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5, Shards: 5})
	before := s.epochs()
	for stall := 40 * time.Millisecond; stall < 350*time.Millisecond; stall += stall / 4 {
		for _, n := range s.Nodes {
			n.Pause()
			s.Run(stall)
			n.Resume()
			s.Run(30 * time.Millisecond)
		}
	}
	s.expect(s.epochs() == before, "%d epochs ended", s.epochs()-before)
}

// Each node of those zones is suspected by two others all the time, which says nothing of a stall.
func TestNodesThatAllStallInTurnAreWaitedForWhileTwoZonesHaveNoLink(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 6, Zones: 3, Shards: 12})
	for _, a := range []*sim.Node{s.Nodes[0], s.Nodes[3]} {
		for _, b := range []*sim.Node{s.Nodes[1], s.Nodes[4]} {
			s.Cut(a, b)
		}
	}
	s.Run(30 * time.Second)
	before := s.epochs()
	for stall := 20 * time.Millisecond; stall < 200*time.Millisecond; stall += stall / 8 {
		for _, n := range s.Nodes {
			s.stall(stall, 30*time.Millisecond, n)
		}
	}
	atMost(s, "epochs", s.epochs()-before, 0)
}

func TestOneLongOutageDoesNotSlowTheNextFailover(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(20 * time.Second)
	outage := s.Drop(anything)
	s.Run(5 * time.Second)
	outage.Release()
	s.Run(3 * time.Second)
	took := s.failoverTakes()
	s.expect(took < 280*time.Millisecond, "the failover took %v", took)
}

func TestBlinkingLinksLeaveTheTimeoutWithinItsLimit(t *testing.T) {
	s := beginApart(t, sim.Config{})
	for range 12 {
		blink := s.Drop(anything)
		s.Run(700 * time.Millisecond)
		blink.Release()
		s.Run(300 * time.Millisecond)
	}
	s.Run(5 * time.Second)
	writer, follower, _ := s.cast()
	began := s.Now()
	writer.Crash()
	s.until(func() bool {
		return slices.ContainsFunc(follower.Status().Members, func(m *api.MemberStatus) bool { return m.Address == writer.Addr && m.Fault == "silent" })
	})
	atMost(s, "the wait for a silent node", s.Now()-began, 360*time.Millisecond+2*timing.Tick)
}

func TestNodesThatHaveJustStartedArePatient(t *testing.T) {
	s := beginApart(t, sim.Config{})
	for _, n := range s.Nodes {
		n.Restart()
	}
	s.Settle()
	s.expect(!s.hiccup(), "the writer was deposed by nodes that knew nothing yet of its delays")
}

func TestAWriterWhoseHeartbeatsAreHeldUpIsAliveWhileItsRecordsCome(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(20 * time.Second)
	s.Every(10*time.Millisecond, func() { s.client.Append(orders, s.client.Unique()) })
	held := s.Hold(all(from(s.Writer(0)), on(peer.Control)))
	s.After(150*time.Millisecond, held.Release)
	s.expect(s.epochsIn(time.Second) == 0, "it was deposed")
}

func TestAWriterThatHearsNobodyForAMomentKeepsItsShard(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(20 * time.Second)
	held := s.Hold(to(s.Writer(0)))
	s.After(150*time.Millisecond, held.Release)
	s.expect(s.epochsIn(time.Second) == 0, "it accused all the others, and was deposed")
}

func TestAWriterWhoseControlLaneIsDeadIsReplaced(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(20 * time.Second)
	s.Every(10*time.Millisecond, func() { s.client.Append(orders, s.client.Unique()) })
	writer := s.Writer(0)
	s.Drop(all(from(writer), on(peer.Control)))
	s.Run(time.Second)
	s.expect(s.Writer(0) != writer, "it still writes, though it could answer no seal and propose no close")
}

func TestAPatientFollowerTakesTheWordOfTwoOthers(t *testing.T) {
	s := beginApart(t, sim.Config{})
	s.Run(20 * time.Second)
	next := s.NodeOf(s.Map().Shards[0].Homes[1])
	s.After(200*time.Millisecond, s.Hold(to(next)).Release) // To it alone, all the others seem to have stalled.
	s.Run(3 * time.Second)
	took := s.failoverTakes()
	s.expect(took < 100*time.Millisecond, "the failover took %v", took)
}

func TestACloseThatDiedWithTheLeaderIsProposedToTheNextAtOnce(t *testing.T) {
	// Proposals are also repeated by a timer, so the leader dies at several points of its period.
	for wait := time.Duration(0); wait < 40*time.Millisecond; wait += 10 * time.Millisecond {
		t.Run(wait.String(), func(t *testing.T) {
			s := beginApart(t, sim.Config{})
			writer, leader, epoch := s.Writer(0), s.Leader(), s.Epoch(0)
			next := s.NodeOf(s.Map().Shards[0].Homes[1])
			lost := s.Drop(all(to(leader), proposals))
			writer.Kill()
			lost.Wait()
			s.Run(wait)
			leader.Kill()
			s.until(func() bool { known := next.Status().Leader; return known != "" && known != leader.Addr })
			elected := s.Now()
			s.untilClosed(epoch)
			s.expect(s.Now()-elected < 10*time.Millisecond, "the close came %v after the election", s.Now()-elected)
		})
	}
}
