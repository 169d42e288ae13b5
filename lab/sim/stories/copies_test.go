package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/lab/sim"
)

// These stories are about what a clean status promises: three disks have each retained record.

// driveOut has shard 0 leave a home so many times. The home is then on probation.
func (s *story) driveOut(home *sim.Node, times int) {
	s.t.Helper()
	isReplica := func() bool { return slices.Contains(s.Replicas(0), home) }
	for range times {
		s.RunUntil(2*sim.Patience, isReplica)
		s.Run(5 * time.Second)
		home.Kill()
		s.until(func() bool { return !isReplica() })
		home.Start()
	}
}

func TestADepartureJustAfterTheLastFaultEarnsItsProbation(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	_, _, home := s.cast()
	s.driveOut(home, 3)
	s.Settle()
	s.Run(5 * time.Second)
	home.Crash()
	s.Run(timing.ReplaceAfter - time.Second)
	s.save("before the shard leaves")
	s.After(2*time.Second, home.Start)
	began := s.Now()
	s.SettleAfterProbation()
	s.expect(s.Now()-began > sim.Patience, "the probation was over after %v", s.Now()-began)
}

func TestAStandInHoldsTheThirdCopyForAsLongAsAProbationLasts(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	_, _, home := s.cast()
	s.driveOut(home, 5)
	s.save("while it waits")
	began := s.Now()
	s.AwaitRepair()
	s.expect(s.Now()-began > sim.Patience, "the probation was over after %v", s.Now()-began)
}

// dieWhileJoining gives a node an empty disk, and crashes it once the old one has been dropped.
func (s *story) dieWhileJoining(n *sim.Node) {
	s.t.Helper()
	old := n.ID()
	n.Wipe()
	n.Start()
	s.until(func() bool { return !s.Map().Has(old) })
	n.Crash()
	s.Run(5 * time.Second)
	s.expect(!s.Map().Has(n.ID()), "the new disk has joined")
}

func TestOthersCoverForANewDiskThatDiesWhileJoining(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 5})
	events := s.saveMany(5)
	a, b, last := s.cast()
	for _, n := range []*sim.Node{a, b} {
		s.dieWhileJoining(n)
		s.AwaitCleanStatus()
	}
	last.Wipe()
	last.Start()
	s.end(events...)
}

// Repair remembers which records it has found on the disk.
func TestAFormerHomeCopiesAgainWhatWasDamagedMeanwhile(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Tuning: node.Tuning{AwayAfter: 2 * time.Second}})
	absent, a, b := s.cast()
	spare, epoch := s.Others(absent, a, b)[0], s.Epoch(0)
	events := s.saveMany(5)
	absent.Stop()
	s.until(func() bool { return s.tail(spare, epoch) == 5 })
	s.Run(time.Second)
	absent.Start()
	s.Settle()

	spare.Disk.DamageRun(0, epoch, 2)
	spare.Disk.Scrub()
	s.until(func() bool { return !spare.Status().DiskDamaged })
	s.insist(&api.Admin{Drain: absent.Addr}, func() bool { return s.state(absent) == shardmap.Draining })
	s.Run(5 * time.Second)
	absent.Stop()
	s.remove(absent)
	s.AwaitCleanStatus()
	s.end(events...)
}

// The third replica gets the records of the epoch that it missed only after that is closed.
func TestStatusIsNotCleanWhileAnEpochOfTwoReplicasIsBeingClosed(t *testing.T) {
	s := begin(t, sim.Config{})
	_, _, absent := s.cast()
	absent.Stop()
	s.until(func() bool { return len(s.Replicas(0)) == 2 })
	events := s.saveMany(5)
	s.Run(10 * time.Second)
	absent.Start()
	s.until(s.MayLoseDisk)
	s.end(events...)
}
