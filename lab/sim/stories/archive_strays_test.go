package stories

import (
	mapping "maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/lab/sim"
)

// lostRemovals take all the events of orders but the last, at least.
var lostRemovals = map[string]func(*story, uint64){
	"a trim":     trimOrders,
	"a deletion": func(s *story, _ uint64) { s.client.Delete(orders, nil).Must() },
	"a retention": func(s *story, _ uint64) {
		s.SetNamespace(&api.SetNamespaceRequest{Prefix: orders[:3], Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
	},
}

// loseAnArchivedPurge has a recovery give up a removal that the two lost disks and the archive have
// obeyed. The survivor's map has the events as archived or not. The disks keep them for five minutes.
func loseAnArchivedPurge(t *testing.T, archived bool, remove func(*story, uint64)) (s *story, survivor *sim.Node, lost []*sim.Node, events []string) {
	config := archiving(5 * time.Minute)
	config.Retention = 24 * time.Hour
	s = begin(t, config)
	s.Run(5 * time.Second)
	s.Bucket.Down = !archived
	s.client.Append("other", "first").Must()
	for range 12 {
		events = append(events, secret+s.client.Unique())
		s.save(events[len(events)-1])
	}
	s.save("kept")
	s.Run(5 * time.Second)
	s.expect(s.bucketHas(secret) == archived, "the bucket has %v", s.Bucket.Names(""))
	s.WaivePromises()
	survivor = s.Replicas(0)[2]
	lost, kept := s.Others(survivor), survivor.Applied(0)-1
	survivor.Kill()
	remove(s, uint64(kept))
	s.until(func() bool { return !lost[0].Disk.HasEvent(0, orders, kept) && !lost[1].Disk.HasEvent(0, orders, kept) })
	s.Run(30 * time.Second)
	s.expect(!s.bucketHas(secret), "the archive has not been purged")
	for _, n := range lost {
		n.Kill()
	}
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(lost...)
	return s, survivor, lost, append(events, "kept")
}

// readOnceEvicted returns the events of orders, once no disk has the first ones.
func (s *story) readOnceEvicted() []string {
	s.Settle()
	s.confirmRecovery()
	s.client = s.NewClient()
	s.client.Append("other", "later").Must()
	s.Run(6 * time.Minute)
	s.until(func() bool {
		return s.evicted() > 13 && !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Disk.HasEvent(0, orders, 2) })
	})
	entries, _ := s.readPastLosses(orders, true)
	return payloads(entries)
}

func TestEvictionKeepsEventsThatALostHistoryPurgedFromTheArchive(t *testing.T) {
	for name, remove := range lostRemovals {
		t.Run(name, func(t *testing.T) {
			s, _, lost, events := loseAnArchivedPurge(t, true, remove)
			replaceDisks(lost[0])
			putBack(lost[1])
			s.expectList(s.readOnceEvicted(), events...)
		})
	}
}

func TestADiskThatIsPutBackUploadsNoStubsInPlaceOfEvents(t *testing.T) {
	s, survivor, lost, events := loseAnArchivedPurge(t, false, trimOrders)
	// The survivor can't upload, and the others' turn comes before their refill.
	survivor.Kill()
	survivor.Bucket = nil
	survivor.Start()
	s.Bucket.Down = false
	s.withholdRefills(survivor, 14)
	putBack(lost...)
	s.Run(time.Minute)
	s.Heal()
	s.until(func() bool { return s.archived() > 13 })
	s.expect(s.bucketHas(events[0]), "the archive has stubs in place of the survivor's events")
}

func TestEvictionWaitsForAMemberThatMayHaveWhatTheArchiveLacks(t *testing.T) {
	s, survivor, lost, events := loseAnArchivedPurge(t, false, trimOrders)
	s.withholdRefills(survivor, 14)
	putBack(lost...)
	s.Run(20 * time.Second)
	survivor.Kill()
	s.Heal()
	s.Bucket.Down = false
	s.Run(7 * time.Minute)
	s.expect(s.archived() > 13 && !s.bucketHas(secret), "the stubs have not been uploaded")
	s.expect(s.evicted() == 0, "the disks have given up %d records", s.evicted())
	s.untilSaid("may have the last copy is out of reach")
	survivor.Start()
	s.expectList(s.readOnceEvicted(), events...)
}

func TestEventsThatAreTrimmedAfterARecoveryLeaveTheArchiveAgain(t *testing.T) {
	s, _, lost, events := loseAnArchivedPurge(t, true, trimOrders)
	replaceDisks(lost...)
	s.expectList(s.readOnceEvicted(), events...)
	s.claimArchive()
	s.discardOthers()
	s.client.Delete(orders, nil).Must()
	s.Run(time.Minute)
	s.expect(!s.bucketHas(secret), "the events have outlived their deletion")
}

func TestTheArchiveGetsBackPurgedEventsThatTheDisksKeep(t *testing.T) {
	for name, remove := range lostRemovals {
		t.Run(name, func(t *testing.T) {
			s, _, lost, events := loseAnArchivedPurge(t, true, remove)
			for _, n := range lost {
				n.Local = 0
			}
			replaceDisks(lost...)
			s.Settle()
			s.confirmRecovery()
			s.Run(30 * time.Second)
			restored, _ := s.salvageEra(s.Map().Eras.Present())
			s.expectList(restored, append([]string{"first"}, events...)...)

			checked := s.Map().Shards[0].Archive.Checked
			s.restartEach()
			s.expect(checked.To > 13 && s.Map().Shards[0].Archive.Checked == checked, "the check had come to %v, and then to %v", checked, s.Map().Shards[0].Archive.Checked)
		})
	}
}

// The lost history goes on after the recovery, and purges what the check has already passed.
func TestTheArchiveIsCheckedAgainOnceItIsMended(t *testing.T) {
	purged := map[string][]byte{}
	s, _, lost, events := loseAnArchivedPurge(t, true, func(s *story, before uint64) {
		for name, contents := range s.Bucket.Objects {
			if strings.HasSuffix(name, ".index") || strings.HasSuffix(name, ".pack") {
				purged[name] = contents
			}
		}
		trimOrders(s, before)
	})
	mapping.DeleteFunc(purged, func(name string, _ []byte) bool { return s.Bucket.Objects[name] != nil })
	mapping.Copy(s.Bucket.Objects, purged)
	replaceDisks(lost...)
	s.Settle()
	s.confirmRecovery()
	s.until(func() bool { return s.Map().Shards[0].Archive.Checked.To > 13 })
	for name := range purged {
		delete(s.Bucket.Objects, name)
	}
	s.expect(!s.bucketHas(secret), "the bucket still has the events")
	s.expectList(s.readOnceEvicted(), events...)
}

func TestTheArchiveIsCheckedAgainForADiskThatIsPutBackLate(t *testing.T) {
	config := archiving(0)
	config.Retention, config.Nodes = 24*time.Hour, 4
	s := begin(t, config)
	s.Run(5 * time.Second)
	s.save("given up with the state")
	s.save(secret)
	s.save("kept")
	s.untilAllArchived()
	s.Run(5 * time.Second)
	s.WaivePromises()
	homes := s.Replicas(0)
	if i := slices.IndexFunc(homes, func(n *sim.Node) bool { return !s.hasVote(n) }); i >= 0 { // The others need a quorum.
		homes[i], homes[2] = homes[2], homes[i]
	}
	late, kept := homes[2], homes[2].Applied(0)-1
	survivor := s.Nodes[slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return !slices.Contains(homes, n) })]
	late.Kill()
	s.Run(time.Second)
	survivor.Kill()
	trimOrders(s, uint64(kept))
	s.until(func() bool {
		return !s.bucketHas(secret) && !homes[0].Disk.HasEvent(0, orders, kept) && !homes[1].Disk.HasEvent(0, orders, kept)
	})
	homes[0].Kill()
	homes[1].Kill()
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(homes...)
	putBack(homes[0], homes[1])
	s.acceptUntilServed()
	s.Run(time.Minute)
	s.expect(s.Map().Shards[0].Archive.Checked.To > kept && !s.bucketHas(secret), "the check has come to %v", s.Map().Shards[0].Archive.Checked)
	putBack(late)
	s.until(func() bool { return s.bucketHas(secret) })
}

// evictBesideADeadNode has a short retention leave holes among events that are archived. Then something
// happens to the whole cluster, which returns its nodes, and one of those dies before the disks' five minutes are over.
func evictBesideADeadNode(t *testing.T, happen func(*story) []*sim.Node) {
	config := archiving(5 * time.Minute)
	config.Retention = 24 * time.Hour
	s := begin(t, config)
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "brief/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
	for range 12 {
		s.client.Append("brief/a", s.client.Unique()).Must()
		s.save(s.client.Unique())
	}
	s.Run(time.Minute)
	nodes := happen(s)
	s.Run(time.Minute)
	nodes[0].Kill()
	s.Run(7 * time.Minute)
	s.expect(s.evicted() >= 24, "eviction has stopped at %d records", s.evicted())
}

func TestEvictionGoesOnBesideADeadNodeAfterAMove(t *testing.T) {
	evictBesideADeadNode(t, func(s *story) []*sim.Node {
		old := slices.Clone(s.Nodes)
		for _, n := range old {
			n.Stop()
		}
		s.Run(10 * time.Second)
		moved := s.move(old...)
		s.untilMoved(moved...)
		return moved
	})
}

func (s *story) recoverFromOne() (replaced []*sim.Node) {
	s.WaivePromises()
	lost := s.Others(s.Replicas(0)[2])
	for _, n := range lost {
		n.Kill()
	}
	s.Run(3 * time.Second)
	s.recover(lost...)
	replaceDisks(lost...)
	s.Settle()
	s.confirmRecovery()
	return lost
}

func TestEvictionGoesOnBesideADeadNodeAfterARecovery(t *testing.T) {
	evictBesideADeadNode(t, (*story).recoverFromOne)
}

func TestEvictionGoesOnBesideANodeThatDiesBeforeTheCheck(t *testing.T) {
	if knownbug.Expect(t, "eviction-waits-for-a-dead-node-after-a-recovery", "eviction has stopped") {
		return
	}
	evictBesideADeadNode(t, func(s *story) []*sim.Node {
		s.Bucket.Down = true
		s.Run(time.Second)
		replaced := s.recoverFromOne()
		s.After(time.Minute+5*time.Second, func() { s.Bucket.Down = false })
		return replaced
	})
}

// The survivor has only the first of the events that a lost trim has purged from the archive. The others are stubs for good.
func TestARestoreHasTheEventsThatOutlivedAPartOfALostPurge(t *testing.T) {
	config := archiving(0)
	config.Retention, config.Nodes = 24*time.Hour, 4
	s := begin(t, config)
	survivor := s.Replicas(0)[2]
	events := s.archiveMany(2)
	s.Run(5 * time.Second)
	s.leaveBehind(survivor)
	s.archiveMany(2)
	s.save("kept")
	s.untilAllArchived()
	s.Run(3 * time.Second)
	s.WaivePromises()
	survivor.Kill()
	s.Run(3 * time.Second)
	trimOrders(s, uint64(s.logEnd()-1))
	s.Run(40 * time.Second)
	lost := s.Others(survivor)
	for _, n := range lost {
		n.Kill()
	}
	s.Heal()
	survivor.ResumeDisk()
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(lost...)
	replaceDisks(lost...)
	s.acceptUntilServed()
	s.confirmRecovery()
	s.finishArchive()
	s.expectList(payloads(s.Dial(s.Writer(0)).Send(&api.Request{Scan: &api.Scan{Filter: sim.Stream(orders)}}).Wait().Entries), events...)
	restored, _ := s.salvageEra(s.Map().Eras.Present())
	s.expectList(restored, append(events, "kept")...)
	remains, err := salvage.FromArchive(archive.New(s.Bucket, nil, nil), s.Map().Cluster, 1, s.Map().Eras.Present())
	s.expect(err == nil, "listing the archive: %v", err)
	for part := range remains.Parts() {
		s.expect(len(part.GetPage().GetFloors()) == 0, "a restore would leave out the events below %v", part.GetPage().GetFloors())
	}
}
