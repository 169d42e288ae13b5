package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// loseAPurge has a recovery give up a removal of the first events, which the two lost disks have purged. One more event is kept.
func loseAPurge(t *testing.T, events int, remove func(s *story, before uint64)) (s *story, survivor *sim.Node, lost []*sim.Node) {
	s, survivor, lost = purgeAndCrash(t, events, remove)
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(lost...)
	return s, survivor, lost
}

// purgeAndCrash is loseAPurge up to the point at which all nodes are down.
func purgeAndCrash(t *testing.T, events int, remove func(s *story, before uint64)) (s *story, survivor *sim.Node, lost []*sim.Node) {
	s = begin(t, sim.Config{Retention: 24 * time.Hour})
	s.client.Append("other", "first").Must()
	for batch := range slices.Chunk(slices.Repeat([]string{"trimmed"}, events), 1000) {
		s.client.Append(orders, batch...).Must()
	}
	s.save("kept")
	s.Run(2 * time.Second)
	s.WaivePromises()
	survivor = s.Replicas(0)[2]
	lost, kept := s.Others(survivor), survivor.Applied(0)-1
	survivor.Kill()
	remove(s, uint64(kept))
	s.until(func() bool { return !lost[0].Disk.HasEvent(0, orders, kept) && !lost[1].Disk.HasEvent(0, orders, kept) })
	s.Run(time.Second)
	for _, n := range lost {
		n.Kill()
	}
	return s, survivor, lost
}

func trimOrders(s *story, before uint64) { s.client.Trim(orders, before).Must() }

func putBack(nodes ...*sim.Node) {
	for _, n := range nodes {
		n.Disk.LoseIdentity()
		n.Start()
	}
}

// withholdRefills keeps a node from being asked for the first records, other than by repair, which goes backwards.
func (s *story) withholdRefills(n *sim.Node, below record.Offset) *sim.Rule {
	return s.Drop(func(m sim.Message) bool {
		if m.To == n {
			m.Fetches = slices.DeleteFunc(m.Fetches, func(f peer.Fetch) bool {
				return f.Query.Epoch != 0 && !f.Query.Backward && f.Query.Range.From < below
			})
		}
		return false
	})
}

// putBackPurgedDisks brings back the disks of loseAPurge, but lets them copy no trimmed event from the survivor.
func putBackPurgedDisks(t *testing.T, events int) (s *story, survivor *sim.Node) {
	s, survivor, lost := loseAPurge(t, events, trimOrders)
	s.withholdRefills(survivor, record.Offset(events+1))
	putBack(lost...)
	s.Run(20 * time.Second)
	s.client = s.NewClientOf(lost...)
	return s, survivor
}

func TestAReadFromTheStartPassesEventsThatALostTrimHadPurged(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 5000)
	survivor.Kill()
	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), Limit: 1}).Must().Response
	s.expectList(payloads(page.Entries), "kept")
	s.expect(page.Horizon == page.Entries[0].Offset, "history is said to begin at %d, and the first event is at %d", page.Horizon, page.Entries[0].Offset)
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64(1))}), clientcore.ErrTrimmed)
}

func TestAWatchPassesEventsThatALostTrimHadPurged(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 3)
	survivor.Kill()
	for _, filter := range []*api.Filter{sim.Stream(orders), {Kind: api.Filter_STREAMS}, {Kind: api.Filter_SHARD}} {
		want := []string{"first", "kept"}
		if filter.Kind == api.Filter_STREAM {
			want = want[1:]
		}
		w := s.client.Subscribe(clientcore.WatchConfig{Filter: filter, From: new(uint64(0)), Window: 1 << 20})
		s.Run(2 * time.Second)
		s.expectList(w.Events(), want...)
		s.expect(w.Resyncs == 2, "a watch of %v had %d resyncs, and not one for the purge and one for the recovery", filter, w.Resyncs)
	}
}

func TestRepairBringsBackEventsThatALostTrimHadPurged(t *testing.T) {
	for name, remove := range map[string]func(*story, uint64){
		"a trim":     trimOrders,
		"a deletion": func(s *story, _ uint64) { s.client.Delete(orders, nil).Must() },
		"a retention": func(s *story, _ uint64) {
			s.SetNamespace(&api.SetNamespaceRequest{Prefix: orders[:3], Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			const events = 2500
			s, survivor, lost := loseAPurge(t, events, remove)
			putBack(lost...)
			s.Settle()
			for _, n := range s.Nodes {
				s.expect(n.Disk.HasEvent(0, orders, 2), "%v lacks the events, and status is clean", n)
			}
			s.confirmRecovery()
			replaceDisks(survivor)
			s.Settle()
			s.client = s.NewClient()
			entries, _ := s.readPastLosses(orders, true)
			s.expectList(payloads(entries), append(slices.Repeat([]string{"trimmed"}, events), "kept")...)
		})
	}
}

func TestADiskThatIsPutBackIsCatchingUpWhileItLacksPurgedEvents(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 3)
	s.Run(time.Minute)
	for _, n := range s.Others(survivor) {
		status := n.Status()
		s.expect(status.RepairShards == 1 && status.Incomplete != "", "%v passes for a whole copy", n)
	}
}

// A real disk refills no damaged pack until then.
func TestADiskClearsItsDamageThoughItWaitsForPurgedEvents(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 3)
	n := s.Others(survivor)[0]
	n.Disk.DamageRun(0, 1, 4)
	n.Disk.Scrub()
	s.until(func() bool { return n.Status().DiskDamaged })
	s.Run(30 * time.Second)
	status := n.Status()
	s.expect(!status.DiskDamaged && status.RepairShards == 1, "the disk is damaged: %t, and behind in %d shards", status.DiskDamaged, status.RepairShards)
}

func TestADiskThatIsPutBackAsksAMemberThatWasAbsent(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 3)
	survivor.Kill()
	s.Heal()
	s.Run(20 * time.Second)
	for _, n := range s.Others(survivor) {
		s.expect(n.Status().Incomplete == "", "%v waits for a dead node", n)
	}
	survivor.Start()
	s.Settle()
	for _, n := range s.Nodes {
		s.expect(n.Disk.HasEvent(0, orders, 2), "%v lacks the events, and status is clean", n)
	}
}

func TestANodeThatHasCopiedFromAPutBackDiskGetsThePurgedEventsToo(t *testing.T) {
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
	s.Heal()
	s.Settle()
	s.expect(empty.Disk.HasEvent(0, orders, 2), "it lacks the events, and status is clean")
}

func TestPurgedEventsThatNoMemberHasAreNoLoss(t *testing.T) {
	s, survivor := putBackPurgedDisks(t, 3)
	replaceDisks(survivor)
	s.Heal()
	s.Settle()
	s.expect(len(s.Losses()) == 0, "the losses are %v", s.Losses())
}

func (s *story) expectFirstOrder(want string) {
	s.t.Helper()
	page := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), Limit: 1, IncludeUnsure: true}).Must().Response
	s.expectList(payloads(page.Entries), want)
}

func TestAReadFromTheStartGetsPurgedEventsOnceTheyAreBack(t *testing.T) {
	s, survivor, lost := loseAPurge(t, 3, trimOrders)
	s.withholdRefills(survivor, 4)
	putBack(lost...)
	s.Run(20 * time.Second)
	survivor.Restart() // Another node becomes the writer.
	s.Run(20 * time.Second)
	s.client = s.NewClientOf(lost...)
	s.expectFirstOrder("kept")
	s.Heal()
	s.Settle()
	s.expectFirstOrder("trimmed")
}
