package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// archiving checkpoints every record, since eviction waits for that.
func archiving(local time.Duration) sim.Config {
	return sim.Config{Shards: 1, PackRecords: 5, ArchiveAfter: 100 * time.Millisecond, Local: local, Tuning: node.Tuning{CheckpointBytes: 1}}
}

func (s *story) archived() record.Offset { return s.Map().Shards[0].Archived().To }
func (s *story) evicted() record.Offset  { return s.Map().Shards[0].Archive.Evicted }

// archiveMany saves events in many uploads, over several epochs.
func (s *story) archiveMany(uploads int) (events []string) {
	for i := range uploads {
		for range 10 {
			events = append(events, s.client.Unique())
			s.save(events[len(events)-1])
		}
		s.until(func() bool { return s.archived() >= s.logEnd() })
		if epoch := s.Epoch(0); i%3 == 1 {
			s.Seal(0)
			s.untilClosed(epoch)
		}
	}
	return events
}

// untilEvicted waits until no disk has the first events.
func (s *story) untilEvicted() {
	first := s.Log(0)[0]
	s.Run(40 * time.Second)
	s.until(func() bool {
		return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return n.Disk.Intact(0, first.Epoch).Has(first.Offset) })
	})
}

func (s *story) restartEach() {
	for _, n := range s.Nodes {
		n.Stop()
		n.Start()
		s.Settle()
	}
}

func (s *story) expectArchiveError() {
	op := s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders)}).Wait()
	s.expect(op.Err != nil && strings.Contains(op.Err.Error(), "the archive"), "an old read gave %v", op.Err)
	s.expect(len(s.Losses()) == 0, "the nodes report the losses %v", s.Losses())
}

func TestEvictedEventsAreReadFromTheArchive(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	events := s.archiveMany(12)
	s.untilEvicted()
	s.expectList(s.client.Read(orders), events...)
	s.expectList(payloads(s.client.ReadAll(0, &api.Filter{Kind: api.Filter_SHARD})), events...)
	s.expectReached(coverage.ReadFromArchive)
	volumes := len(s.Map().Shards[0].Archive.Volumes)
	s.expect(volumes <= 3 && len(s.Bucket.Names(".index")) == volumes, "%d volumes have the indexes %v", volumes, s.Bucket.Names(".index"))
}

func TestANewDiskIsNotFilledWithWhatWasEvicted(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	events := s.archiveMany(6)
	s.untilEvicted()
	s.Bucket.Down = true
	for _, n := range s.Nodes {
		n.Wipe()
		n.Start()
		s.Settle()
		s.expect(n.Status().Incomplete == "" && n.Disk.Intact(0, s.Log(0)[0].Epoch).Count() == 0, "%v is incomplete, or has copied old records", n)
	}
	s.Bucket.Down = false
	s.end(events...)
}

func TestNothingIsEvictedUnlessEveryNodeIsToldTo(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.Nodes[1].Local = 0
	s.restartEach()
	s.archiveMany(3)
	s.Run(time.Minute)
	s.expect(s.evicted() == 0, "the disks have given up %d records", s.evicted())
	s.untilSaid("other nodes have --local")
}

func TestAFaultOfTheBucketFailsOldReadsAndNothingElse(t *testing.T) {
	for name, fault := range map[string]sim.BucketFaults{
		"down": {Down: true}, "hung": {Hung: true}, "missing": {Hidden: ".pack"}, "garbled": {Garbled: ".pack"},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, archiving(time.Millisecond))
			events := s.archiveMany(4)
			s.untilEvicted()
			archived := s.archived()
			s.Bucket.BucketFaults = fault
			s.expectArchiveError()
			events = append(events, s.saveMany(20)...)
			for i := 0; fault.Hung && i < 300; i++ { // These take every place for a read.
				s.client.Scan(0, &api.Scan{Filter: sim.Stream(orders)})
				s.Run(100 * time.Millisecond)
			}
			s.Run(15 * time.Second)
			s.client.AppendIf("new", 0, "first").Must()
			s.expectList(s.client.Read("new"), "first")
			s.Run(time.Minute)
			s.untilSaid("archive")
			s.expect(s.evicted() <= archived && len(s.Losses()) == 0, "%d records are evicted, of %d, with the losses %v", s.evicted(), archived, s.Losses())

			s.Bucket.BucketFaults = sim.BucketFaults{}
			s.until(func() bool { return s.archived() >= s.logEnd() })
			s.expectList(s.client.Read(orders), events...)
			s.until(func() bool {
				return !slices.ContainsFunc(s.Nodes, func(n *sim.Node) bool { return len(n.Status().Problems) > 0 })
			})
		})
	}
}

func TestAPackUnderAnothersNameIsNoAnswer(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.archiveMany(4)
	s.untilEvicted()
	packs := s.Bucket.Names(".pack")
	s.ArchiveHarmed, s.Bucket.Objects[packs[0]] = true, s.Bucket.Objects[packs[1]]
	s.expectArchiveError()
}

func TestNodesWithADirectoryEachEvictNothing(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	for _, n := range s.Nodes {
		n.Bucket = s.NewBucket()
	}
	s.restartEach()
	events := s.saveMany(30)
	s.untilSaid("another can't read back")
	s.Run(5 * time.Minute)
	s.expect(s.archived() == 0 && s.evicted() == 0, "%d records count as archived, and %d are evicted", s.archived(), s.evicted())
	for _, n := range s.Nodes {
		s.expect(len(n.Bucket.Names(".pack")) <= 3, "%v has kept %d objects of rejected uploads", n, len(n.Bucket.Objects))
		n.ShareBucket()
	}
	s.untilEvicted()
	s.end(events...)
}

// A new disk makes a new member, but the machine keeps its directory, which nobody else may see.
func TestANodeWithANewDiskDoesNotAcceptItsOwnUpload(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	for _, n := range s.Nodes {
		n.Bucket = s.NewBucket()
	}
	s.restartEach()
	events := s.saveMany(30)
	s.until(func() bool { return s.Map().Shards[0].Archive.Staged != nil })
	before := s.Map().Shards[0].Archive
	uploader, _ := s.Map().Member(before.Staged.By)
	for _, n := range s.Nodes {
		if n.Bucket.Down = n.Addr != uploader.Addr; !n.Bucket.Down {
			n.Crash()
			n.Wipe()
			n.Start()
		}
	}
	s.until(func() bool { return s.Map().Shards[0].Archive.NextChange > before.NextChange })
	s.expect(s.archived() == 0, "%d records count as archived", s.archived())
	for _, n := range s.Nodes {
		n.Bucket.Down = false
		n.ShareBucket()
	}
	s.untilEvicted()
	s.end(events...)
}

// They accept each other's uploads, as two members on one machine would.
func TestNothingIsEvictedToABucketThatOnlyTwoMembersSee(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.WaivePromises() // The cluster's bucket lacks what counts as archived.
	own := s.NewBucket()
	for _, n := range s.Replicas(0)[:2] {
		n.Bucket = own
	}
	s.restartEach()
	s.saveMany(30)
	s.Run(2 * time.Minute)
	s.expect(s.archived() > 0 && s.evicted() == 0, "%d records count as archived, and the disks have given up %d", s.archived(), s.evicted())
	s.untilSaid("has never seen this node's archive")
}

func TestANodeThatSeesAnotherBucketNeitherStopsNorEmptiesTheArchive(t *testing.T) {
	for odd := range 3 {
		s := newStory(t, archiving(0))
		s.archiveMany(3)
		first := s.Bucket.Names(".pack")[0]
		s.Nodes[odd].Bucket = s.NewBucket()
		s.restartEach()
		s.archiveMany(3)
		s.Run(10 * time.Second)
		s.expect(s.Bucket.Objects[first] != nil, "the first pack has been given up")
	}
}

func TestAnEmptiedBucketIsFilledAgainFromTheDisks(t *testing.T) {
	s := begin(t, archiving(0))
	s.archiveMany(7)
	s.ArchiveHarmed = true
	clear(s.Bucket.Objects)
	s.Run(20 * time.Second)
	s.ArchiveHarmed = false
	s.archiveMany(1)
	s.Run(time.Second)
	s.expectReached(coverage.ArchiveMended)
}

func TestLostIndexesAreMadeAgainFromThePacks(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	events := s.archiveMany(7)
	s.untilEvicted()
	s.ArchiveHarmed = true
	for _, name := range s.Bucket.Names(".index") {
		delete(s.Bucket.Objects, name)
	}
	for _, n := range s.Nodes {
		n.Restart() // The simulator's mirrors don't outlive that.
	}
	s.Run(20 * time.Second)
	s.ArchiveHarmed = false
	s.end(events...)
}

func TestRecordsThatEveryDiskHasLostAreRepairedFromTheArchive(t *testing.T) {
	s := begin(t, archiving(0))
	events := s.archiveMany(3)
	s.Run(40 * time.Second)
	lost := s.Log(0)[3]
	s.Bucket.Down = true
	for _, n := range s.Nodes {
		n.Disk.DamageRun(0, lost.Epoch, lost.Offset)
		n.Disk.Scrub()
	}
	s.Run(10 * time.Second)
	s.expect(len(s.Losses()) == 0, "the nodes report the losses %v", s.Losses())
	s.Bucket.Down = false
	s.until(func() bool { return s.Nodes[0].Disk.Intact(0, lost.Epoch).Has(lost.Offset) })
	s.end(events...)
}

func TestRetentionEmptiesTheBucket(t *testing.T) {
	config := archiving(0)
	config.Retention, config.Tuning = 20*time.Second, withoutHeads
	s := begin(t, config)
	s.archiveMany(4)
	s.Run(15 * time.Second)
	s.until(func() bool {
		return len(s.Bucket.Names(".pack"))+len(s.Bucket.Names(".index")) == 0 && len(s.Bucket.Names(".snapshot")) <= 2
	})
}

// The lost nodes have merged and deleted the indexes that the survivor's map names.
func TestARecoveryFromAStaleMapKeepsTheArchive(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	events := s.archiveMany(3)
	s.untilEvicted()
	_, _, survivor := s.cast()
	s.Isolate(survivor)
	shared := len(s.Bucket.Names(".pack"))
	s.saveMany(40)
	s.Run(10 * time.Second)
	givenUp := s.Bucket.Names(".pack")[shared:]
	survivor.Restart()
	s.rebuildFrom(survivor)
	s.save("after")
	s.Run(time.Minute)

	entries, _ := s.surviving(orders)
	s.expectList(payloads(entries), append(events, "after")...)
	s.expect(uint64(s.archived()) > entries[len(events)].Offset, "the archive ends at %d", s.archived())
	for _, name := range givenUp {
		s.expect(s.Bucket.Objects[name] != nil, "%s has been deleted", name)
	}
	s.AwaitCleanStatus()
}

// The bucket is emptied, or the nodes are given another, long before the next collection would notice.
func TestNothingIsEvictedThatTheBucketHasLost(t *testing.T) {
	t.Run("the shard's objects", func(t *testing.T) { evictAfterALoss(t, func(s *story) { s.takeAway("/0/") }) })
	t.Run("all, which the operator accepts", func(t *testing.T) {
		evictAfterALoss(t, func(s *story) {
			s.takeAway("")
			s.Bucket.Objects[fmt.Sprintf("clusters/%016x-1-0", s.Map().Cluster)] = nil
		})
	})
}

func evictAfterALoss(t *testing.T, lose func(*story)) {
	config := archiving(time.Minute)
	config.ArchiveAfter = time.Minute
	s := begin(t, config)
	s.archiveMany(2)
	s.Run(30 * time.Second)
	s.untilEvicted()
	s.Run(time.Minute)
	s.client.Append("recent", "kept").Must()
	recent := record.Offset(len(s.Log(0)))
	s.saveMany(10)
	s.until(func() bool { return s.archived() >= recent })
	s.Run(time.Second) // The nodes copy the index.
	lose(s)

	s.Run(2 * time.Minute)
	s.expectList(s.client.Read("recent"), "kept")
	s.Run(5 * time.Minute)
	s.expect(s.evicted() >= recent, "eviction has stopped at %d, so the disks will fill", s.evicted())
	s.expectList(s.client.Read("recent"), "kept")
	s.expectArchiveError()
}

// A client's writes to a shard take effect in order, and all the callers of a gateway share one client.
func TestAConditionalAppendThatNeedsTheBucketHoldsUpNoLaterOne(t *testing.T) {
	for name, fault := range map[string]sim.BucketFaults{"down": {Down: true}, "hung": {Hung: true}, "missing": {Hidden: ".pack"}} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, archiving(time.Millisecond))
			s.client.Append("old", "first").Must()
			s.archiveMany(3)
			s.untilEvicted()
			s.Bucket.BucketFaults = fault
			for _, within := range []time.Duration{4 * time.Second, 100 * time.Millisecond} { // The first finds out that it hangs.
				conditional, plain := s.client.AppendIf("old", 1, s.client.Unique()), s.client.Append("plain", s.client.Unique())
				s.Run(within)
				s.expect(plain.Done && plain.Err == nil && conditional.Done, "after %v, a plain append has no answer, or %v", within, plain.Err)
				s.expectError(conditional, clientcore.ErrRefused)
				s.expect(strings.Contains(conditional.Err.Error(), "the archive"), "the refusal says %v", conditional.Err)
			}
			s.Bucket.BucketFaults = sim.BucketFaults{}
			s.Run(time.Second)
			s.client.AppendIf("old", 1, "second").Must()
			s.expectList(s.client.Read("old"), "first", "second")
		})
	}
}
