package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

func TestADeletionLeavesTheRunningDisksInTimeThoughItsWriterCrashes(t *testing.T) {
	for wait := time.Duration(0); wait < time.Second; wait += 100 * time.Millisecond {
		t.Run(wait.String(), func(t *testing.T) { deleteAndCrashAfter(t, wait) })
	}
}

func deleteAndCrashAfter(t *testing.T, wait time.Duration) {
	s := begin(t, sim.Config{Retention: 24 * time.Hour})
	s.save("secret")
	s.Run(wait)
	s.client.Delete(orders, nil).Must()
	began, writer := s.Now(), s.Writer(0)
	writer.Crash()
	s.until(func() bool {
		return !slices.ContainsFunc(s.Others(writer), func(n *sim.Node) bool { return n.Disk.HasEvent(0, orders, 1) })
	})
	s.expect(s.Now()-began <= 12*memdisk.PacksWithin, "the event left the running disks after %v", s.Now()-began)
}

func TestADeletionLeavesAHomeOnProbationInTime(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4, Retention: 24 * time.Hour})
	_, _, home := s.cast()
	s.client.Append("private", "secret").Must()
	s.save("kept")
	s.driveOut(home, 5)
	s.client.Delete("private", nil).Must()
	s.Run(12 * memdisk.PacksWithin)
	s.expect(!slices.Contains(s.Replicas(0), home), "the probation is over")
	s.expect(!home.Disk.HasEvent(0, "private", 1), "the home still has the event")
	s.expect(home.Disk.HasEvent(0, orders, 2), "the home has lost another")
}
