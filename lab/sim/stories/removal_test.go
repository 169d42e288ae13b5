package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
	"github.com/harborline/tideline/lab/sim/memdisk"
)

// withoutHeads is for the stories about what happens once nothing at all is left of old records, not even stubs.
var withoutHeads = node.Tuning{Remember: -1}

// replaceEveryDisk leaves the nodes nothing but what repair has copied.
func (s *story) replaceEveryDisk() {
	s.t.Helper()
	for _, n := range s.Nodes {
		n.Crash()
		n.Wipe()
		n.Start()
		s.Settle()
	}
}

func (s *story) untilPurged(stream string, below record.Offset) {
	s.t.Helper()
	s.until(func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Disk.HasEvent(0, stream, below) })
	})
}

func TestAConditionalAppendIsExactAfterItsStreamHasAgedOut(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	s.save("begun", "finished")
	s.untilTrimmed()
	s.untilPurged(orders, 2)
	s.replaceEveryDisk()

	s.expectError(s.client.AppendIf(orders, 0, "begun again"), clientcore.ErrConflict)
	s.expectError(s.client.AppendIf(orders, 1, "stale"), clientcore.ErrConflict)
	s.client.AppendIf(orders, 2, "goes on").Must()
	s.client.AppendIf("other", 0, "new").Must()
}

func TestAHeadIsForgottenInTheEnd(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second, Tuning: node.Tuning{Remember: 3 * time.Second}})
	s.save("begun")
	s.Every(200*time.Millisecond, func() { s.client.Append("other", s.client.Unique()) })
	s.until(func() bool { return s.Map().Shards[0].Base() > 0 })
	s.Run(time.Second)

	s.expectError(s.client.AppendIf(orders, 1, "too late"), clientcore.ErrTrimmed)
	s.client.AppendIf(orders, 0, "begun again").Must()
}

func TestAWatchSaysResyncOnlyIfItHasMissedAnEvent(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	s.save("seen")
	s.client.Append("other", "unseen").Must()
	s.untilTrimmed()
	s.replaceEveryDisk()
	s.save("later")

	for cursor, want := range []int{1, 0} {
		for _, filter := range []*api.Filter{sim.Stream(orders), {Kind: api.Filter_STREAMS, Name: orders}} {
			w := s.resume(filter, uint64(cursor))
			s.until(w.Current)
			s.expectList(w.Events(), "later")
			s.expect(w.Resyncs == want, "a watch of %v from %d had %d resyncs", filter, cursor, w.Resyncs)
		}
	}
}

func TestEachNamespaceIsKeptForItsOwnRetention(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second, PackRecords: 3})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "audit/", Retention: &api.SetNamespaceRequest_Forever{Forever: true}})
	for _, event := range []string{"first", "second"} {
		s.saveMany(5)
		s.client.Append("audit/log", event).Must()
	}
	s.untilPurged(orders, 12)
	s.replaceEveryDisk()

	s.expectList(s.client.Read("audit/log"), "first", "second")
	s.expectList(s.client.Read(orders))
	s.expectList(s.client.Streams(0, ""), "audit/log")
	for filter, want := range []int{0, 1} {
		w := s.resume([]*api.Filter{{Kind: api.Filter_STREAMS, Name: "audit/"}, {Kind: api.Filter_SHARD}}[filter], 0)
		s.until(w.Current)
		s.expectList(w.Events(), "first", "second")
		s.expect(w.Resyncs == want, "watch %d had %d resyncs", filter, w.Resyncs)
	}
}

func TestADeletedStreamIsHiddenAtOnceAndLeavesEveryDisk(t *testing.T) {
	s := begin(t, sim.Config{Nodes: 4})
	_, away, _ := s.cast()
	s.save("secret")
	away.Crash()
	s.until(func() bool { return !slices.Contains(s.Replicas(0), away) })
	last := s.client.Append(orders, "also on a stand-in").Must().Response
	s.expectError(s.client.Delete(orders, new(uint64(1))), clientcore.ErrConflict)
	s.client.Delete(orders, new(last.Offset+1)).Must()

	s.expectList(s.client.Streams(0, ""))
	s.expectList(s.client.Read(orders))
	lagging := s.resume(&api.Filter{Kind: api.Filter_SHARD}, 0)
	s.until(lagging.Current)
	s.expectList(lagging.Events(), "secret", "also on a stand-in", "")
	s.client.AppendIf(orders, 0, "new").Must()

	s.Run(5 * time.Second)
	away.Start()
	s.Settle()
	s.untilPurged(orders, 2)
	s.expectList(s.client.Read(orders), "new")
}

func TestAStreamThatIsTrimmedAllTheTimeIsPurgedToo(t *testing.T) {
	s := begin(t, sim.Config{})
	s.Every(100*time.Millisecond, func() {
		s.client.Append(orders, s.client.Unique()).Then = func(op *sim.Op) {
			s.After(0, func() { s.client.Trim(orders, op.Response.GetOffset()) })
		}
	})
	s.Run(3 * time.Second)
	s.untilPurged(orders, record.Offset(len(s.Log(0))))
}

func TestAListingLeavesOutAStreamWhoseOnlyEventWasDropped(t *testing.T) {
	s := begin(t, sim.Config{})
	for _, stream := range []string{"a", "b", "c", "d", "e"} {
		s.client.Append(stream, "kept").Must()
	}
	writer, epoch := s.Writer(0), s.Epoch(0)
	_, rule := s.strand("dropped")
	writer.Crash()
	s.untilClosed(epoch)
	rule.Release()
	writer.Start()
	s.Settle()
	s.client.Append("e", "in its place").Must()
	s.until(func() bool { return s.Writer(0) == writer })
	s.expectList(s.client.Streams(0, ""), "a", "b", "c", "d", "e")
}

func TestAnotherNamespacesRetentionCausesNoResyncUnlessItTookAnEvent(t *testing.T) {
	s := begin(t, sim.Config{Tuning: node.Tuning{PageRecords: 2}})
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "brief/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 1000}, Confirm: true})
	s.client.Append("brief/a", "its stub will be that of the next").Must()
	s.saveMany(9)
	s.client.Append("brief/a", "the next").Must()
	s.saveMany(9)
	s.until(func() bool { return s.Map().Floors(0).Of([]byte("brief/a")) >= 20 })
	s.untilPurged("brief/a", 20)

	for _, cursor := range []uint64{0, 11} {
		call := s.Dial(s.Writer(0)).Send(subscribe(&api.Filter{Kind: api.Filter_SHARD}, cursor, 1<<20))
		s.Run(time.Second)
		resynced := slices.ContainsFunc(call.Answers, func(r *api.Response) bool { return r.Restart == api.Restart_RESTART_RESYNC })
		s.expect(resynced == (cursor == 0) && call.Answers[len(call.Answers)-1].Next >= 20, "a watch from %d got %v", cursor, call.Answers)
	}
}

func TestANamespacesBytesAreCountedThroughRestartsAndTrims(t *testing.T) {
	s := begin(t, sim.Config{})
	const size = 1000
	for range 10 {
		s.client.Append("mine/a", strings.Repeat("x", size)).Must()
		s.client.Append("yours", strings.Repeat("y", size)).Must()
	}
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "mine/"})
	untilUsed := func(events uint64) {
		t.Helper()
		for range 50 {
			table := s.client.Admin(s.Writer(0), &api.Admin{ListNamespaces: new("mine/")}).Must().Response.Namespaces
			if n := table.Namespaces[0]; !n.Partial && n.UsedBytes/size == events {
				return
			}
			s.Run(100 * time.Millisecond)
		}
		s.Failf("the namespace never had the bytes of %d events", events)
	}
	untilUsed(10)
	for _, n := range s.Nodes {
		n.Restart()
	}
	s.client.Append("mine/b", strings.Repeat("z", size)).Must()
	untilUsed(11)
	s.client.Trim("mine/a", 8).Must()
	untilUsed(7)
}

func TestAStreamThatWasDeletedOnAConditionIsNewToTheNextWriter(t *testing.T) {
	s := begin(t, sim.Config{})
	s.save("old")
	s.client.Delete(orders, new(uint64(1))).Must()
	s.Writer(0).Crash()
	s.client.AppendIf(orders, 0, "new").Must()
}

func TestADiskWithoutAnyRoomGivesUpItsStubsAndGetsThemBack(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	_, full, _ := s.cast()
	epoch := s.Epoch(0)
	s.saveMany(3)
	s.untilTrimmed()
	full.Volume.RanOut = true
	s.until(func() bool { return len(full.Disk.Held(0, epoch)) == 0 })
	full.Volume.RanOut = false
	s.until(func() bool { return full.Disk.Held(0, epoch).Has(2) })
}

func TestLostStubsHoldUpNoNewStream(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	epoch := s.Epoch(0)
	s.saveMany(3)
	s.untilTrimmed()
	for _, n := range s.Nodes {
		n.Restart()
		s.Settle()
	}
	s.WaiveLost()
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, epoch, 1)
		n.Disk.Scrub()
	}
	s.client.AppendIf("other", 0, "new").Must()
	s.expectError(s.client.AppendIf(orders, 0, "its head is after the loss"), clientcore.ErrConflict)
	s.until(func() bool { return len(s.Losses()) == 0 })
}

func TestAReadThatEndsBeforeAStreamsStubIsNotTakenForEmpty(t *testing.T) {
	s := begin(t, sim.Config{Retention: time.Second})
	s.saveMany(3)
	s.untilTrimmed()
	s.expectError(s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders), From: new(uint64(0)), To: new(uint64(2))}), clientcore.ErrTrimmed)
}

func TestADeletionLeavesTheDisksWithinTwelveTimesPackAfter(t *testing.T) {
	s := begin(t, sim.Config{Retention: 24 * time.Hour})
	s.save("secret")
	s.client.Delete(orders, nil).Must()
	began := s.Now()
	s.RunUntil(10*time.Minute, func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Disk.HasEvent(0, orders, 1) })
	})
	s.expect(s.Now()-began <= 12*memdisk.PacksWithin, "the event left the disks after %v", s.Now()-began)
}
