package stories

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

const (
	trashPackAfter = 2 * time.Second
	trashTime      = 3 * trashPackAfter
)

func withTrash() sim.Config {
	config := archiving(time.Millisecond)
	config.ArchiveAfter = trashPackAfter
	return config
}

func (s *story) hasTrashed(pack string) bool {
	return slices.ContainsFunc(s.Bucket.Names(""), func(name string) bool { return strings.HasPrefix(name, strings.TrimSuffix(pack, ".pack")+".trash-") })
}

// expectKeptInTrash waits until a pack is in the trash, and wants it to stay for all but the last moment of the stated time.
func (s *story) expectKeptInTrash(pack string) {
	s.t.Helper()
	s.until(func() bool { return s.hasTrashed(pack) || s.Bucket.Objects[pack] == nil })
	s.Run(trashTime - 100*time.Millisecond)
	s.expect(s.Bucket.Objects[pack] != nil, "%s has gone before its time in the trash was over", pack)
}

// claimACopyOfAStoppedCluster has the copy remove all events, and returns the first of their packs.
func claimACopyOfAStoppedCluster(t *testing.T, remove func(*story)) (f fork, needed string) {
	f = newForkOf(t, withTrash())
	f.original.crashEveryNode()
	needed = f.original.Bucket.Names(".pack")[0]
	f.drill.startEveryNode()
	remove(f.drill)
	f.drill.expectHold("may be a copy")
	f.drill.Run(2 * time.Second)
	f.drill.claimArchive()
	return f, needed
}

func deleteOrders(s *story) { s.client.Delete(orders, nil).Must() }

func TestWhatAClaimedCopyDeletesIsUndoneIfItIsStoppedInTime(t *testing.T) {
	for name, remove := range map[string]func(*story){
		"a deletion": deleteOrders,
		"an expiry": func(s *story) {
			s.SetNamespace(&api.SetNamespaceRequest{Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, needed := claimACopyOfAStoppedCluster(t, remove)
			f.drill.expectKeptInTrash(needed)
			f.drill.crashEveryNode()
			s := f.original
			s.ArchiveHarmed = true // The copy has deleted indexes, which are made again.
			s.startEveryNode()
			s.Run(time.Minute)
			s.claimArchive()
			s.discardOthers()
			s.Run(time.Minute)
			s.replaceEveryDisk()
			s.end(f.events...)
			restored, contents := s.salvageEra(s.Map().Eras.Present())
			s.expect(contents.Unaccepted == 0, "a restore lacks %d stretches", contents.Unaccepted)
			s.expectList(restored[:len(f.events)], f.events...)
		})
	}
}

// The copy can't be told from its original after a power cut, which must erase the pack.
func TestAClaimOnACopySparesAStoppedOriginalForTheTimeInTheTrash(t *testing.T) {
	f, needed := claimACopyOfAStoppedCluster(t, deleteOrders)
	f.drill.expectKeptInTrash(needed)
	f.drill.Run(2 * trashTime)
	f.drill.expect(f.drill.Bucket.Objects[needed] == nil, "%s has outstayed its time in the trash", needed)
}

func TestARunningOriginalTakesBackWhatItsCloneDeletes(t *testing.T) {
	t.Parallel()
	original, clone := newCloneOf(t, withTrash())
	original.ArchiveHarmed, clone.ArchiveHarmed = true, true // Each deletes the other's indexes.
	events, needed := original.client.Read(orders), original.Bucket.Names(".pack")[0]
	deleteOrders(clone)
	trashed := false
	for range 10 * trashTime / (100 * time.Millisecond) {
		clone.Run(100 * time.Millisecond)
		trashed = trashed || clone.hasTrashed(needed)
		original.Run(100 * time.Millisecond)
	}
	original.expect(trashed, "the clone never put %s in the trash", needed)
	// If the original has had to make its index again, it has copied the pack under a new name.
	kept := slices.ContainsFunc(original.Bucket.Names(".pack"), func(name string) bool { return digestIn(name) == digestIn(needed) })
	original.expect(kept, "the clone has deleted %s", needed)
	original.expectList(original.client.Read(orders), events...)
}

// digestIn returns the digest and the size that end a pack's name.
func digestIn(name string) string {
	parts := strings.Split(name, "-")
	return strings.Join(parts[len(parts)-2:], "-")
}

// The original is paused here, as it may be while it is cloned, so the clone can't be told from it.
func TestACloneSparesAPausedOriginalForTheTimeInTheTrash(t *testing.T) {
	t.Parallel()
	original, clone := newCloneOf(t, withTrash())
	needed := original.Bucket.Names(".pack")[0]
	deleteOrders(clone)
	clone.expectKeptInTrash(needed)
	clone.Run(2 * trashTime)
	original.expect(original.Bucket.Objects[needed] == nil, "%s has outstayed its time in the trash", needed)
}

func TestRestartsDoNotProlongAPacksTimeInTheTrash(t *testing.T) {
	s := begin(t, withTrash())
	s.client.Append("deleted", secret).Must()
	s.archiveMany(1)
	pack := s.Bucket.Names(".pack")[0]
	s.client.Delete("deleted", nil).Must()
	s.expectKeptInTrash(pack)
	began := s.Now()
	s.restartEach()
	s.RunUntil(max(began+2*trashPackAfter-s.Now(), 0)+2*trashPackAfter, func() bool { return !s.bucketHas(secret) })
	s.until(func() bool { return !s.hasTrashed(pack) })
}

func TestATrashNoteFromAClockFarAheadKeepsNoPack(t *testing.T) {
	s := begin(t, withTrash())
	s.client.Append("deleted", secret).Must()
	s.archiveMany(1)
	pack := s.Bucket.Names(".pack")[0]
	s.client.Delete("deleted", nil).Must()
	s.until(func() bool { return s.hasTrashed(pack) })
	for _, name := range s.Bucket.Names("") {
		if strings.Contains(name, ".trash-") {
			delete(s.Bucket.Objects, name)
			s.Bucket.Objects[name+"0"] = nil
		}
	}
	s.RunUntil(3*trashTime, func() bool { return !s.bucketHas(secret) })
}
