package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

func TestShardsGoHomeSoonAfterTheirNodeStopsLosingPackets(t *testing.T) {
	s := begin(t, five)
	s.trickle()
	lossy := s.Nodes[0]
	written := len(s.writtenBy(lossy))
	s.losePackets(lossy, 10*time.Second)
	s.expect(written > 0 && len(s.writtenBy(lossy)) == 0, "the lossy node was not relieved")
	s.Run(timing.PacketLossMemory + timing.Probation + 4*time.Second)
	s.expect(len(s.writtenBy(lossy)) == written, "it writes %d of its %d shards", len(s.writtenBy(lossy)), written)
}

// A disk has all its records back a moment before its node notes that. Until then, it is still a bad disk.
func TestADiskMayBeLostTheMomentThatADamagedOneCountsAsRepaired(t *testing.T) {
	s := begin(t, sim.Config{})
	events := s.saveMany(5)
	_, damaged, lost := s.cast()
	damaged.Crash()
	damaged.Disk.DamageRuns(s.Rand, 1)
	damaged.Disk.Scrub()
	damaged.Start()
	s.until(func() bool { return s.Exposed() == nil })
	for _, n := range s.Nodes {
		n.Crash()
	}
	lost.Disk = new(memdisk.Image)
	s.end(events...)
}

// The old writer's last confirmation lies just before its timers, so both seem new when they are read at last.
func TestTimersThatWereLongOnTheirWayHideNoDeadLease(t *testing.T) {
	for name, delay := range map[string]func(*story, *sim.Node) (end func()){
		"a pause":        func(_ *story, n *sim.Node) func() { n.Pause(); return n.Resume },
		"a stalled link": func(s *story, n *sim.Node) func() { return s.Hold(to(n)).Release },
	} {
		t.Run(name, func(t *testing.T) {
			expectLateTimersToHideNothing(t, sim.Config{}, delay)
		})
	}
}

func TestLateTimersHideNoDeadLeaseUnderALongSuspicion(t *testing.T) {
	config := sim.Config{Tuning: node.Tuning{Suspicion: 2 * time.Minute}}
	expectLateTimersToHideNothing(t, config, func(_ *story, n *sim.Node) func() { n.Pause(); return n.Resume })
}

func expectLateTimersToHideNothing(t *testing.T, config sim.Config, delay func(*story, *sim.Node) (end func())) {
	s := beginApart(t, config)
	s.client.Register(billing, "dead", ttl).Must()
	old, heir, third := s.cast()
	epoch := s.Epoch(0)
	end := delay(s, heir)
	s.Run(time.Millisecond)
	s.Dial(old).Send(&api.Request{Lookup: &api.Lookup{Filter: sim.Service(billing)}}).Wait()
	old.Terminate()
	s.untilClosed(epoch)
	s.expect(s.Writer(0) == heir, "another node took over")
	third.Pause()
	s.Run(2*ttl + timing.GoneAfter)
	end()
	third.Resume()
	s.until(func() bool { return s.Reached[string(coverage.TimersAdopted)] > 0 })
	s.untilGone(billing) // The checker wants a warning in each answer that lists it.
}

// The archive answers a read without being told the epoch, so it gives records whose epochs the map has forgotten.
func TestAStateIsReplayedFromTheArchiveThroughForgottenEpochs(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.client.Register(billing, "old", time.Hour).Must()
	events := append(s.closeEpochs(8), s.archiveMany(3)...)
	s.untilEvicted()
	s.Bucket.Delay = 50 * time.Millisecond // So the nodes first find that no disk has them.
	s.loseEveryCheckpointOfOldEpochs()
	s.Settle()
	s.expect(len(s.Losses()) == 0, "the nodes report the losses %v", s.Losses())
	s.expectList(s.client.Read(orders), events...)
	s.expectList(s.client.Discover(billing), "old")
	s.AwaitCleanStatus()
}

func TestHoldersThatAreAllCutOffKeepTheirLeasesForTheHoldAndTheGrace(t *testing.T) {
	const awayAfter = time.Second
	s := begin(t, sim.Config{Tuning: node.Tuning{AwayAfter: awayAfter}})
	machines := s.fleet(12)
	for _, machine := range machines {
		machine.Cut(s.Nodes...)
	}
	// A hold begins at half of the TTL, and the last renewal may have been a third of it ago.
	s.Run(ttl/2 - ttl/3 + awayAfter + timing.Grace - timing.Sweep)
	s.expect(s.countExpiries() == 0, "%d leases expired", s.countExpiries())
	s.Run(ttl/3 + time.Second)
	s.expect(s.countExpiries() == len(machines), "only %d leases expired", s.countExpiries())
}

// Old heartbeats go on arriving after the cut, so the others still seem to be in reach when the lease is over.
func TestLateMessagesFromNodesThatAreCutOffCostNoLease(t *testing.T) {
	for _, suspicion := range []time.Duration{600 * time.Millisecond, 3 * time.Second} {
		t.Run(suspicion.String(), func(t *testing.T) { unplugAmidLateMessages(t, suspicion) })
	}
}

func unplugAmidLateMessages(t *testing.T, suspicion time.Duration) {
	const ttl = time.Second
	s := begin(t, sim.Config{Nodes: 5, Tuning: node.Tuning{Suspicion: suspicion}})
	s.client.Keep(s.client.Register(billing, "live", ttl).Must())
	writer, follower, _ := s.cast()
	sent := s.overhear(all(from(s.Others(writer, follower)...), to(writer, follower), heartbeats))
	s.Run(3 * ttl)
	s.Unplug(writer, follower)
	late := *sent
	for range 25 {
		s.deliver(late, anything)
		s.Run(100 * time.Millisecond)
	}
	s.Run(5 * ttl)
	s.Heal()
	s.Run(ttl)
	s.expect(s.countExpiries() == 0, "the lease expired")
}
