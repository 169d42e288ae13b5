package stories

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/lab/sim"
)

// otherHistories returns the eras that the status advises to discard.
func (s *story) otherHistories() (eras []shardmap.EraID) {
	for _, n := range s.Nodes {
		for _, match := range discardAdvice.FindAllStringSubmatch(fmt.Sprint(n.Status().Advice), -1) {
			era, _ := strconv.ParseUint(match[1], 16, 64)
			eras = append(eras, shardmap.EraID(era))
		}
	}
	return eras
}

var discardAdvice = regexp.MustCompile(`archive discard ([0-9a-f]{16})`)

func (s *story) discardEra(era shardmap.EraID) error {
	a := archive.New(s.Bucket, nil, nil)
	left, err := salvage.Leftovers(a, s.Map().Cluster, len(s.Map().Shards), s.Map().Eras.Present(), era)
	if err != nil {
		return err
	}
	return a.Discard(left)
}

func (s *story) discardOthers() {
	for _, era := range s.otherHistories() {
		err := s.discardEra(era)
		s.expect(err == nil, "a discard gave %v", err)
	}
	s.until(func() bool { return len(s.otherHistories()) == 0 })
}

func TestAClaimAfterARecoveryKeepsWhatTheLostNodesArchived(t *testing.T) {
	for _, uploads := range []int{1, 3} { // A single one looks like an upload that a power cut broke off.
		t.Run(fmt.Sprint(uploads, " uploads"), func(t *testing.T) {
			config := archiving(0)
			config.ArchiveAfter = 5 * time.Second
			s := begin(t, config)
			s.client.Append("deleted", secret).Must()
			s.archiveMany(2)
			era := s.Map().Eras.Present()
			_, _, survivor := s.cast()
			s.Isolate(survivor)
			for range uploads {
				s.client.Append("late", otherSecret).Must()
				s.until(func() bool { return s.archived() >= s.logEnd() })
			}
			events, _ := s.salvageEra(era)
			survivor.Restart()
			s.rebuildFrom(survivor)
			s.client.Delete("deleted", nil).Must()
			s.Run(time.Minute)
			s.claimArchive()
			s.Run(time.Minute)
			restored, contents := s.salvageEra(era)
			s.expect(slices.Equal(restored, events) && contents.Losses == 0, "the lost nodes' history has %v, and %d losses", restored, contents.Losses)

			s.discardOthers()
			s.expect(!s.bucketHas(otherSecret), "the other history's own events have outlived its discard")
			s.Run(5 * config.ArchiveAfter) // The cluster's own packs go through the trash.
			s.expect(!s.bucketHas(secret) && !s.bucketHas(otherSecret), "events have outlived the discard of their history")
		})
	}
}

func TestAClaimOnACopyDeletesNothingThatTheOriginalNeeds(t *testing.T) {
	for _, original := range []string{"has gone on, and is paused", "runs, and is idle"} {
		t.Run("the original "+original, func(t *testing.T) {
			config := archiving(time.Millisecond)
			config.ArchiveAfter = 5 * time.Second
			f := newForkOf(t, config)
			if original != "runs, and is idle" {
				f.events = append(f.events, f.original.archiveMany(2)...)
			}
			f.claimAndEmptyTheCopy()
			for range 90 {
				if f.drill.Run(time.Second); original == "runs, and is idle" {
					f.original.Run(time.Second)
				}
			}
			f.drill.expectReached(coverage.ArchivePurged)
			_, err := salvage.FromArchive(archive.New(f.original.Bucket, nil, nil), f.original.Map().Cluster, 1, 0)
			f.original.expect(strings.Contains(fmt.Sprint(err), "--era"), "a restore that names no era gave %v", err)
			f.original.restartEach() // The nodes forget the packs that they have read.
			f.original.end(f.events...)
		})
	}
}

func (f fork) claimAndEmptyTheCopy() {
	f.drill.startEveryNode()
	f.drill.client.Delete(orders, nil).Must()
	f.drill.expectHold("may be a copy")
	f.drill.Run(2 * time.Second)
	f.drill.claimArchive()
}

func TestACopyThatHasClaimedNothingDiscardsNothing(t *testing.T) {
	f := newFork(t)
	f.events = append(f.events, f.original.archiveMany(2)...)
	f.drill.startEveryNode()
	f.drill.rehearse()
	err := f.drill.discardEra(f.original.Map().Eras.Present())
	f.drill.expect(strings.Contains(fmt.Sprint(err), "archive claim"), "a discard gave %v", err)
	f.original.end(f.events...)
}

func newClone(t *testing.T) (original, clone *story) {
	return newCloneOf(t, archiving(time.Millisecond))
}

func newCloneOf(t *testing.T, config sim.Config) (original, clone *story) {
	config.Seed = *seed
	original, clone = newStory(t, config), newStory(t, config)
	for _, s := range []*story{original, clone} {
		s.archiveMany(2)
		s.untilEvicted()
	}
	clone.Bucket.Objects = original.Bucket.Objects
	return original, clone
}

func TestACloneThatUploadsInStepWithItsOriginalFindsIt(t *testing.T) {
	t.Parallel()
	original, clone := newClone(t)
	original.save("the original's")
	original.untilAllArchived()
	needed := original.Bucket.Names(".pack")
	clone.save("the clone's")
	clone.untilAllArchived()
	clone.client.Delete(orders, nil).Must()
	clone.Run(10 * time.Second)
	for _, name := range needed {
		original.expect(original.Bucket.Objects[name] != nil, "the clone has deleted %s", name)
	}
}

func TestDeletedEventsLeaveTheArchiveAfterAWholeRestart(t *testing.T) {
	if knownbug.Expect(t, "whole-restart-keeps-removed-events", `the bucket still has`) {
		return
	}
	s := begin(t, archiving(time.Millisecond))
	s.purgeWhileHeld()
	s.expect(!s.bucketHas(secret), "the bucket still has the deleted event")
}

func TestAnUploadThatAPowerCutBrokeOffIsNoOtherHistory(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	events := s.archiveMany(2)
	for range 2 {
		s.Bucket.Delay = 200 * time.Millisecond
		packs := len(s.Bucket.Names(".pack"))
		s.client.Append("deleted", secret).Must()
		s.until(func() bool { return len(s.Bucket.Names(".pack")) > packs })
		s.crashEveryNode()
		s.Bucket.Delay = 0
		s.startEveryNode()
	}
	events = append(events, s.archiveMany(1)...)
	s.client.Delete("deleted", nil).Must()
	s.claimArchive()
	s.expect(!s.bucketHas(secret) && len(s.otherHistories()) == 0, "the archive is still held")
	s.end(events...)
}

func TestASurvivorMendsFromThePacksThatTheLostNodesPurged(t *testing.T) {
	for _, where := range []string{"in its own era", "in an era that it doesn't know"} {
		t.Run(where, func(t *testing.T) {
			s := begin(t, archiving(time.Millisecond))
			s.client.Append("deleted", secret).Must()
			events := s.archiveMany(2)
			s.untilEvicted()
			_, _, survivor := s.cast()
			survivor.Stop()
			old := survivor.Disk.Clone()
			survivor.Start()
			s.Settle()
			if where != "in its own era" {
				s.crashEveryNode()
				s.startEveryNode()
				s.expectHold("may be a copy")
				s.claimArchive()
			}
			s.client.Delete("deleted", nil).Must()
			s.until(func() bool { return !s.bucketHas(secret) })
			s.crashEveryNode()
			survivor.Disk = old
			survivor.Start()
			s.rebuildFrom(survivor)
			s.save("after")
			s.Run(30 * time.Second)
			s.claimArchive()
			s.discardOthers()
			s.restartEach()
			entries, _ := s.surviving(orders)
			s.expectList(payloads(entries), append(events, "after")...)
		})
	}
}

// purgeWhileHeld returns the name of a pack whose older form is still in the bucket.
func (s *story) purgeWhileHeld() (events []string, purged string) {
	s.client.Append("deleted", secret).Must()
	events = s.archiveMany(2)
	s.untilEvicted()
	old := s.Bucket.Names(".pack")
	s.crashEveryNode()
	s.startEveryNode()
	s.client.Delete("deleted", nil).Must()
	s.Run(5 * time.Second)
	s.expectReached(coverage.ArchivePurged)
	return events, slices.DeleteFunc(s.Bucket.Names(".pack"), func(name string) bool { return slices.Contains(old, name) })[0]
}

func TestAnOldPackIsKeptIfWhatReplacedItIsDamaged(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	events, purged := s.purgeWhileHeld()
	s.flipBit(purged)
	s.claimArchive()
	s.until(func() bool { return !s.bucketHas(secret) })
	s.restartEach()
	s.ArchiveHarmed = false
	s.end(events...)
}

func TestOneObjectThatCannotBeDeletedKeepsNoOther(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	s.archiveMany(1)
	s.Bucket.Locked = ".index"
	s.archiveMany(1)
	s.client.Append("deleted", secret).Must()
	s.until(func() bool { return s.bucketHas(secret) })
	s.client.Delete("deleted", nil).Must()
	s.until(func() bool { return !s.bucketHas(secret) })
	s.untilSaid("could not be deleted")
	s.untilEvicted()
	s.takeAway(s.Bucket.Names(".pack")[0])
	s.untilSaid("is damaged")
}
