package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/protocol/codec"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
)

// salvageArchive returns what a restore would get from the bucket, if the cluster were lost now.
func (s *story) salvageArchive() ([]string, *backup.Contents) { return s.salvageEra(0) }

func (s *story) salvageEra(era shardmap.EraID) (events []string, _ *backup.Contents) {
	remains, err := salvage.FromArchive(archive.New(s.Bucket, nil, nil), s.Map().Cluster, len(s.Map().Shards), era)
	s.expect(err == nil, "listing the archive: %v", err)
	contents, err := backup.VerifyParts(remains.Parts(), func(*backup.Contents) {})
	s.expect(err == nil, "reading the archive: %v", err)
	for part := range remains.Parts() {
		for _, e := range part.GetPage().GetEvents() {
			events = append(events, string(e.Data))
		}
	}
	return events, contents
}

// An upload ends once it has some megabytes, but never in the middle of a batch.
func TestARestoreFromTheArchiveHasNoPartOfABatch(t *testing.T) {
	const batches, batch = 7, 53
	s := begin(t, archiving(0))
	before := len(s.archiveMany(1))
	s.Bucket.Down = true
	for range batches {
		s.client.Append("large", slices.Repeat([]string{strings.Repeat("x", 60_000)}, batch)...).Must()
	}
	s.Run(time.Second)
	s.Bucket.Down = false
	packs := len(s.Bucket.Names(".pack"))
	s.until(func() bool { return len(s.Bucket.Names(".pack")) > packs })
	events, contents := s.salvageArchive()
	got := len(events) - before
	s.expect(got > 0 && got < batches*batch && got%batch == 0 && contents.Losses == 0, "a restore would have %d events of the batches, and %d losses", got, contents.Losses)
}

// A shard forgets a deletion once retention has passed it. The archive's snapshot may still have the earlier floors.
func TestARestoreFromTheArchiveBringsBackNoDeletedEvent(t *testing.T) {
	config := archiving(0)
	config.ArchiveAfter = 5 * time.Second
	s := begin(t, config)
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "brief/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 5000}, Confirm: true})
	s.client.Append("brief/a", secret).Must()
	s.client.Delete("brief/a", nil).Must()
	s.archiveMany(1)
	for range 40 {
		s.saveMany(10)
		s.Run(500 * time.Millisecond)
		events, _ := s.salvageArchive()
		s.expect(!slices.Contains(events, secret), "a restore would have the deleted event")
	}
}

func TestARestoreNoticesThatTheNewestPackIsMissing(t *testing.T) {
	config := archiving(0)
	config.ArchiveAfter = 5 * time.Second
	s := begin(t, config)
	s.archiveMany(1)
	packs := s.Bucket.Names(".pack")
	s.Bucket.Hidden = packs[len(packs)-1]
	_, contents := s.salvageArchive()
	s.expect(contents.Unaccepted > 0, "a restore would take %d events for all", contents.Events)
}

func TestTheArchiveHasTheStateOfAShardWhoseRecordsHadAllExpired(t *testing.T) {
	config := archiving(0)
	config.Retention, config.Tuning, config.ArchiveAfter = 5*time.Second, withoutHeads, 10*time.Minute
	s := begin(t, config)
	s.Bucket.Down = true
	s.client.Write(&api.Write{Name: "reader", Cursor: []byte("kept")}).Must()
	s.Run(time.Minute)
	s.expect(int(s.Map().Shards[0].ArchiveFloor()) >= len(s.Log(0)), "some records have yet to expire")
	s.Bucket.Down = false
	expectState := func() {
		s.Run(15 * time.Second)
		_, contents := s.salvageArchive()
		s.expect(len(contents.Cursors) == 1 && contents.Losses == 0, "a restore would have the values %v, and %d losses", contents.Cursors, contents.Losses)
	}
	expectState()
	s.replaceEveryDisk() // A new disk has no checkpoint at first.
	expectState()
}

// The other shard's snapshot is from before this one's first upload, and so says that it has nothing.
func TestARestoreNoticesThatANewShardsFolderIsMissing(t *testing.T) {
	config := archiving(0)
	config.Shards, config.ArchiveAfter = 2, time.Minute
	s := begin(t, config)
	for shard := range record.ShardID(2) {
		for range 10 {
			s.client.Append(s.NameIn(shard), s.client.Unique()).Must()
		}
		s.until(func() bool { return s.Map().Shards[shard].Archived().To > 0 })
		_, contents := s.salvageArchive()
		s.expect(contents.Losses == 0, "a whole archive has %d losses", contents.Losses)
	}
	s.Bucket.Hidden = "/1/"
	_, contents := s.salvageArchive()
	s.expect(contents.Unaccepted > 0, "a restore would take %d events for all", contents.Events)
}

func TestARestoreNoticesThatTheNewestSnapshotIsDamaged(t *testing.T) {
	config := archiving(0)
	config.ArchiveAfter = 5 * time.Second
	s := begin(t, config)
	events := s.archiveMany(1)
	old := s.Bucket.Names(".snapshot")
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "ledger/", Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 1 << 36}, Confirm: true})
	events = append(events, s.archiveMany(1)...)
	for _, name := range s.Bucket.Names(".snapshot") {
		if !slices.Contains(old, name) {
			s.flipBit(name)
		}
	}
	restored, contents := s.salvageArchive()
	s.expect(slices.Equal(restored, events) && contents.Unaccepted > 0, "a restore would have %v, and %d losses", restored, contents.Unaccepted)
}

func TestARestoreNoticesAnEraWithoutASoundSnapshot(t *testing.T) {
	for name, harm := range map[string]func(*story, string){"damaged": (*story).flipBit, "missing": func(s *story, name string) { s.takeAway(name) }} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, archiving(0))
			events := s.archiveMany(1)
			s.crashEveryNode()
			s.startEveryNode()
			events = append(events, s.archiveMany(1)...)
			for _, name := range s.Bucket.Names(".snapshot") {
				if strings.Contains(name, fmt.Sprintf("-%016x-", s.Map().Eras.Present())) {
					harm(s, name)
				}
			}
			restored, contents := s.salvageArchive()
			s.expect(slices.Equal(restored, events) && contents.Unaccepted > 0, "a restore would have %v, and %d losses", restored, contents.Unaccepted)
		})
	}
}

func TestARestoreTakesAnOlderPackForADamagedOne(t *testing.T) {
	s := begin(t, archiving(time.Millisecond))
	events, purged := s.purgeWhileHeld()
	s.flipBit(purged)
	restored, contents := s.salvageArchive()
	s.expect(slices.Equal(restored, events) && contents.Losses == 0, "a restore would have %v, and %d losses", restored, contents.Losses)
}

func TestNoReleaseRestoresAnArchiveOfAVersionThatItDoesNotKnow(t *testing.T) {
	config := archiving(0)
	config.Tuning.NewestVersion = api.NewestClusterVersion + 1
	s := begin(t, config)
	s.archiveMany(1)
	_, err := salvage.FromArchive(archive.New(s.Bucket, nil, nil), s.Map().Cluster, 1, 0)
	s.expect(err != nil && strings.Contains(err.Error(), "use the release that the nodes ran"), "this release gives %v", err)

	var snapshot archive.Snapshot // Releases up to 0.5.0 decode all its sections, and look at no version.
	s.expect(codec.Decode(s.Bucket.Objects[s.Bucket.Names(".snapshot")[0]], &snapshot) == nil, "the snapshot is damaged")
	_, err = backup.DecodeMachines(0, snapshot.State.Sections)
	s.expect(err != nil, "an earlier release would restore it")
}
