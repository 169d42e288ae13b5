package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a disk that has no set-aside has the stubs of a history that was given up. See purged_disks_test.go.

func expireOrders(s *story, _ uint64) {
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: orders[:3], Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
}

// loseAPurgeWithTheRaftLogs is loseAPurge, but the two disks lose only their Raft logs, and run on.
func loseAPurgeWithTheRaftLogs(t *testing.T) (s *story, survivor *sim.Node) {
	s, survivor, lost := purgeAndCrash(t, 3, expireOrders)
	for _, n := range lost {
		n.Disk.DamageRaftLog(1 << 20)
		n.Start()
	}
	survivor.Start()
	s.untilSaid(noQuorum)
	s.recover()
	return s, survivor
}

func TestDisksThatLostTheirRaftLogsGetThePurgedEventsBack(t *testing.T) {
	if knownbug.Expect(t, "raft-logs-lost-disks-keep-their-purges", "lacks the events, and status is clean") {
		return
	}
	s, _ := loseAPurgeWithTheRaftLogs(t)
	s.Settle()
	for _, n := range s.Nodes {
		s.expect(n.Disk.HasEvent(0, orders, 2), "%v lacks the events, and status is clean", n)
	}
}

func TestANodeThatRestartsAfterCopyingStubsGetsThePurgedEvents(t *testing.T) {
	if knownbug.Expect(t, "restarted-node-keeps-copied-stubs", "lacks the events, and status is clean") {
		return
	}
	s, survivor, lost := loseAPurge(t, 3, trimOrders)
	purged, empty := lost[0], lost[1]
	s.withholdRefills(survivor, 4)
	s.Drop(all(from(empty), to(survivor), func(m sim.Message) bool {
		m.Fetches = nil
		return false
	}))
	putBack(purged)
	replaceDisks(empty)
	s.until(func() bool { return empty.Disk.HasEvent(0, orders, 5) })
	s.Run(20 * time.Second)
	s.expect(!empty.Disk.HasEvent(0, orders, 2), "it has copied from the survivor")
	empty.Restart()
	s.Heal()
	s.Settle()
	s.expect(empty.Disk.HasEvent(0, orders, 2), "it lacks the events, and status is clean")
}
