package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

// In these stories a node starts from a map that is as early as one can be.

func TestTheRebuilderSurvivesADiskFromTheMomentOfTheRebuild(t *testing.T) {
	s := begin(t, sim.Config{})
	_, _, survivor := s.cast()
	s.loseTheQuorum()
	s.untilSaid(noQuorum)
	s.startRecovery()
	s.until(func() bool { return s.Map().Floor != 0 })
	old := survivor.Disk.Clone()
	s.Settle()
	s.save("after")

	survivor.Crash()
	s.save("later")
	survivor.Disk = old
	survivor.Start()
	s.Run(10 * time.Second)
	s.save("last")
	s.Settle()
	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), "everywhere", "after", "later", "last")
}

// One founder goes down as the cluster is founded. The other two work, and then lose their disks.
func TestARebuildFromTheFirstMapReusesNoPosition(t *testing.T) {
	s := begin(t, sim.Config{Unfounded: true})
	s.startAndInit()
	survivor := s.Nodes[2]
	s.until(func() bool { return survivor.Map() != nil })
	survivor.Crash()
	s.client = s.NewClient()
	first := s.client.Append(orders, "lost").Must().Response

	s.WaiveLost()
	replaceDisks(s.Others(survivor)...)
	survivor.Start()
	s.untilSaid(noQuorum)
	s.recover()
	s.Run(3 * time.Second)
	second := s.NewClient().Append(orders, "after").Must().Response
	_, gaps := s.surviving(orders)
	s.expect(second.Offset > first.Offset && gaps == 1, "%v came after %v, and a reader meets %d losses", second, first, gaps)
}

// A disk that was replaced draws a new identity. Its Raft log then goes back to that of the old one.
func TestARaftLogOfAnEarlierIdentityIsDamage(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("kept")
	n := s.Writer(0)
	original, earlier := n.Disk, n.Disk.Clone()
	replaceDisks(n)
	s.Settle()
	n.Crash()
	n.Disk = original
	n.Start()
	s.Run(time.Second)
	s.Settle()

	n.Crash()
	n.Disk.TakeRaftLog(earlier)
	n.Start()
	s.expect(n.Status().DiskDamaged, "the disk passes for sound")
	s.end("kept")
}
