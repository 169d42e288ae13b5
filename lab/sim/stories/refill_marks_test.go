package stories

import (
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// In these stories a disk that has no set-aside has the stubs of a history that was given up. See purged_disks_test.go.

func expireOrders(s *story, _ uint64) {
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: orders[:3], Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
}

// loseAPurgeWithTheRaftLogs is loseAPurge, but the two disks lose only their Raft logs, and run on.
func loseAPurgeWithTheRaftLogs(t *testing.T, prepare ...func(s *story, survivor *sim.Node)) (s *story, survivor *sim.Node) {
	s, survivor, lost := purgeAndCrash(t, 3, expireOrders)
	for _, f := range prepare {
		f(s, survivor)
	}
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
	s, _ := loseAPurgeWithTheRaftLogs(t)
	s.Settle()
	for _, n := range s.Nodes {
		s.expect(n.Disk.HasEvent(0, orders, 2), "%v lacks the events, and status is clean", n)
	}
}

func (s *story) withholdFetches(asker, source *sim.Node) {
	s.Drop(all(from(asker), to(source), func(m sim.Message) bool {
		m.Fetches = nil
		return false
	}))
}

func TestANodeThatRestartsAfterCopyingStubsGetsThePurgedEvents(t *testing.T) {
	s, survivor, lost := loseAPurge(t, 3, trimOrders)
	purged, empty := lost[0], lost[1]
	s.withholdRefills(survivor, 4)
	s.withholdFetches(empty, survivor)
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

func TestANodeLooksForPurgedEventsOnlyOnceAfterARecovery(t *testing.T) {
	s, survivor := loseAPurgeWithTheRaftLogs(t)
	s.Settle()
	s.confirmRecovery()
	s.Settle()
	n := s.Others(survivor)[0]
	n.Kill()
	n.Disk.DamageRun(0, 1, 2) // Any pass would meet this.
	found := n.Disk.DamageFound()
	n.Start()
	s.Run(30 * time.Second)
	s.expect(n.Disk.DamageFound() == found && n.Status().RepairShards == 0, "%v has read its old records again", n)
}

func TestADiskThatLooksForPurgedEventsIsCatchingUpButServes(t *testing.T) {
	s, survivor := loseAPurgeWithTheRaftLogs(t, func(s *story, survivor *sim.Node) { s.withholdRefills(survivor, 4) })
	s.Run(30 * time.Second)
	for _, n := range s.Others(survivor) {
		status := n.Status()
		s.expect(status.RepairShards == 1 && status.Incomplete == "", "%v is behind in %d shards, and says %q", n, status.RepairShards, status.Incomplete)
	}
	s.confirmRecovery()
	s.Writer(0).Kill()
	s.client = s.NewClient()
	s.client.Append(orders, "after a failover").Must()
}

func TestADiskThatIsMendedWithStubsLooksForPurgedEventsAgain(t *testing.T) {
	s, survivor, lost := loseAPurge(t, 3, trimOrders)
	purged, mended := lost[0], lost[1]
	s.withholdRefills(survivor, 4)
	s.withholdFetches(mended, purged)
	putBack(purged)
	replaceDisks(mended)
	s.Run(time.Minute)
	s.expect(mended.Disk.HasEvent(0, orders, 2) && mended.Status().RepairShards == 0, "it has not caught up")
	s.Heal()
	s.withholdRefills(survivor, 4)
	s.withholdFetches(mended, survivor)
	mended.Disk.DamageRun(0, 1, 2)
	mended.Disk.Scrub()
	s.Run(30 * time.Second)
	s.expect(mended.Disk.Intact(0, 1).Has(2) && !mended.Disk.HasEvent(0, orders, 2), "it has not copied the stubs")
	mended.Restart()
	s.Heal()
	s.Settle()
	s.expect(mended.Disk.HasEvent(0, orders, 2), "it lacks the events, and status is clean")
}

// A real disk takes up the packs that a crash has left only at the end of its check, and those may have the stubs again.
func TestADiskVouchesForNoOldRecordsUntilItHasCheckedItsFiles(t *testing.T) {
	s, survivor := loseAPurgeWithTheRaftLogs(t)
	s.Settle()
	n := s.Others(survivor)[0]
	n.Kill()
	n.Volume.Doubted = 1
	n.Start()
	s.Run(30 * time.Second)
	s.expect(n.Status().RepairShards == 1, "%v has not waited for the check", n)
	n.Volume.Doubted = 0
	s.Settle()
}
