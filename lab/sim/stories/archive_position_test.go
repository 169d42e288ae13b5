package stories

import (
	"fmt"
	mapping "maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/backup"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/salvage"
	"github.com/harborline/tideline/internal/server/archive"
	"github.com/harborline/tideline/lab/sim"
)

// seldomArchiving uploads only the records that have waited for a minute.
func seldomArchiving() sim.Config {
	config := archiving(0)
	config.ArchiveAfter, config.PackRecords = 30*time.Second, 0
	return config
}

func (s *story) putJob(value string) {
	s.client.Write(&api.Write{Name: "job", Cursor: []byte(value)}).Must()
}

func (s *story) untilAllArchived() {
	s.RunUntil(5*time.Minute, func() bool { return s.archived() >= s.logEnd() })
}

// keepLong sets a namespace, which has each shard save a snapshot.
func (s *story) keepLong(prefix string) {
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: prefix, Retention: &api.SetNamespaceRequest_RetentionMs{RetentionMs: 1 << 36}, Confirm: true})
}

// restoredFrom returns the first words of a stream's events, and the values and fencing tokens, that a bucket's objects restore.
func (s *story) restoredFrom(objects map[string][]byte, stream string) (state string, refused bool) {
	remains, err := salvage.FromArchive(archive.New(&sim.Bucket{Objects: objects}, nil, nil), s.Map().Cluster, 1, 0)
	s.expect(err == nil, "listing the archive: %v", err)
	contents, err := backup.VerifyParts(remains.Parts(), func(*backup.Contents) {})
	s.expect(err == nil, "reading the archive: %v", err)
	s.expect(len(remains.Lacks) == contents.Unaccepted, "of %d losses, it explains %v", contents.Unaccepted, remains.Lacks)
	var events []*api.Event
	var floor uint64
	for part := range remains.Parts() {
		events = append(events, part.GetPage().GetEvents()...)
		for _, f := range part.GetPage().GetFloors() {
			if f.Name == stream {
				floor = max(floor, f.Offset)
			}
		}
	}
	var words []string
	for _, e := range events {
		if e.Stream == stream && e.Offset >= floor {
			words = append(words, strings.Fields(string(e.Data))[0])
		}
	}
	for _, c := range contents.Cursors {
		words = append(words, c.Name+"="+string(c.Value))
	}
	for _, f := range contents.Fences {
		words = append(words, fmt.Sprint("token=", f.Fence.Token))
	}
	return strings.Join(words, " "), contents.Unaccepted > 0
}

func (s *story) expectRestored(stream string, anyOf ...string) {
	s.t.Helper()
	got, refused := s.restoredFrom(s.Bucket.Objects, stream)
	s.expect(!refused && slices.Contains(anyOf, got), "a restore has %q (refused: %v), want one of %q", got, refused, anyOf)
}

// withSnapshots returns the bucket's objects, but with only some snapshots, as an earlier release could leave them.
func (s *story) withSnapshots(keep func(name string) bool) map[string][]byte {
	objects := map[string][]byte{}
	for name, contents := range s.Bucket.Objects {
		if !strings.HasSuffix(name, ".snapshot") || keep(name) {
			objects[name] = contents
		}
	}
	return objects
}

// presentSnapshots returns the bucket's, once the jobs that follow an upload have ended.
func (s *story) presentSnapshots() map[string][]byte {
	s.Run(time.Second)
	snapshots := map[string][]byte{}
	for _, name := range s.Bucket.Names(".snapshot") {
		snapshots[name] = s.Bucket.Objects[name]
	}
	return snapshots
}

// withOnly returns the bucket's objects, with some earlier snapshots in place of its own.
func (s *story) withOnly(snapshots map[string][]byte) map[string][]byte {
	objects := s.withSnapshots(func(string) bool { return false })
	mapping.Copy(objects, snapshots)
	return objects
}

// compactAheadOfThePacks stops when the bucket has a snapshot with a compaction, and no pack with it. It returns the snapshots from before.
func (s *story) compactAheadOfThePacks(stream string, causeSnapshot func()) (older []string) {
	s.putJob("1")
	s.client.Append(stream, "+1", "+2").Must()
	s.untilAllArchived()
	s.Run(10 * time.Second)
	cut := uint64(len(s.Log(0)))
	s.client.Append(stream, "=3").Must()
	s.client.Trim(stream, cut).Must()
	s.putJob("2")
	s.Run(3 * time.Second)
	older, s.Bucket.Delay = s.Bucket.Names(".snapshot"), time.Second
	causeSnapshot()
	s.RunUntil(5*time.Minute, func() bool { return len(s.Bucket.Names(".snapshot")) > len(older) })
	return older
}

func TestARestoreObeysNoTrimFromBeyondThePacks(t *testing.T) {
	for name, cause := range map[string]func(*story){
		"a new namespace": func(s *story) { s.Run(35 * time.Second); s.keepLong("other/") },
		"a new era":       func(s *story) { s.Run(35 * time.Second); s.crashEveryNode(); s.startEveryNode() },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, seldomArchiving())
			s.compactAheadOfThePacks(orders, func() { cause(s) })
			s.expectRestored(orders, "+1 +2 job=1")
			s.Run(10 * time.Second)
			s.expectRestored(orders, "=3 job=2")
		})
	}
}

func TestARestoreRefusesAStateThatThePacksDoNotReach(t *testing.T) {
	config := seldomArchiving()
	config.Retention = 8 * time.Second
	s := begin(t, config)
	s.keepLong("ledger/")
	older := s.compactAheadOfThePacks("ledger/a", func() { s.keepLong("other/") })
	got, refused := s.restoredFrom(s.withSnapshots(func(name string) bool { return !slices.Contains(older, name) }), "ledger/a")
	s.expect(refused && got == "+1 +2 job=2", "a backup has %q (refused: %v)", got, refused)
}

func TestARestoreReplaysWholePacksInPlaceOfASnapshotBeyondThem(t *testing.T) {
	s := begin(t, seldomArchiving())
	older := s.compactAheadOfThePacks(orders, func() { s.Run(35 * time.Second); s.keepLong("other/") })
	got, refused := s.restoredFrom(s.withSnapshots(func(name string) bool { return !slices.Contains(older, name) }), orders)
	s.expect(!refused && got == "+1 +2 job=1", "a restore has %q (refused: %v)", got, refused)
}

func TestTheArchiveHasTheEffectsOfRecordsThatExpiredBeforeTheirUpload(t *testing.T) {
	config := seldomArchiving()
	config.Retention = 5 * time.Second
	s := begin(t, config)
	s.keepLong("ledger/")
	s.putJob("1")
	s.client.Write(fencedAppend("x", 7)).Must()
	s.client.Append("ledger/a", "trimmed").Must()
	s.untilAllArchived()
	older := s.presentSnapshots()
	s.client.Trim("ledger/a", uint64(len(s.Log(0)))).Must()
	s.putJob("2")
	s.client.Write(fencedAppend("y", 8)).Must()
	s.client.Append("ledger/a", "last").Must()
	s.untilAllArchived()
	s.expectRestored("ledger/a", "last job=2 token=8")
	got, refused := s.restoredFrom(s.withOnly(older), "ledger/a")
	s.expect(refused, "without the later snapshots, a restore takes %q for all", got)
}

func TestARestoreLeavesNoHoleWhereAQuotaOvertookTheUploads(t *testing.T) {
	s := begin(t, seldomArchiving())
	s.SetNamespace(&api.SetNamespaceRequest{Prefix: "busy/", QuotaBytes: quotaBytes, WhenFull: api.WhenFull_TRIM, Confirm: true})
	s.appendKilobyte("busy/a").Must()
	s.untilAllArchived()
	older := s.presentSnapshots()
	for range 2 * quotaEvents {
		s.appendKilobyte("busy/a").Must()
		s.Run(20 * time.Millisecond)
	}
	s.untilAllArchived()
	want := strings.Join(strings.Fields(strings.Join(s.client.Read("busy/a"), " ")), " ")
	s.expectRestored("busy/a", want)
	got, refused := s.restoredFrom(s.withOnly(older), "busy/a")
	s.expect(refused && got == want, "without the later snapshots, a backup has %q (refused: %v)", got, refused)
}

// The bucket is so slow that records from after each snapshot expire before the upload that follows it.
func TestAnUploadTakesNothingThatExpiredSinceItsSnapshot(t *testing.T) {
	config := seldomArchiving()
	config.Retention, config.ArchiveAfter = 2*time.Second, 10*time.Second
	s := begin(t, config)
	s.keepLong("ledger/")
	s.putJob("0")
	s.untilAllArchived()
	s.Bucket.Delay = 15 * time.Second
	first := s.archived()
	for i := range 400 {
		s.putJob(fmt.Sprint(i))
		s.Run(time.Second)
		got, refused := s.restoredFrom(s.Bucket.Objects, orders)
		s.expect(!refused, "after %d s a restore refuses, with %q", i, got)
	}
	s.expect(s.archived() > first+200, "the uploads have come only to offset %d", s.archived())
}

func TestADamagedCheckpointIsNotSavedAsASnapshot(t *testing.T) {
	config := seldomArchiving()
	config.Retention = 5 * time.Second
	s := begin(t, config)
	s.keepLong("ledger/")
	s.putJob("1")
	s.client.Append("ledger/a", "kept").Must()
	s.untilAllArchived()
	for i, n := range s.Nodes {
		older := s.Bucket.Names(".snapshot")
		n.Disk.DamageCheckpoint(0)
		s.keepLong(fmt.Sprint("other", i, "/"))
		s.until(func() bool { return len(s.Bucket.Names(".snapshot")) > len(older) })
		got, refused := s.restoredFrom(s.withSnapshots(func(name string) bool { return !slices.Contains(older, name) }), "ledger/a")
		s.expect(!refused && got == "kept job=1", "the new snapshot restores %q (refused: %v)", got, refused)
		s.Run(5 * time.Second)
	}
}

// An earlier release saved such a snapshot if it couldn't read its checkpoint.
func TestARestoreTakesAnOlderSnapshotForOneWithoutAState(t *testing.T) {
	config := seldomArchiving()
	config.Retention = 5 * time.Second
	s := begin(t, config)
	s.keepLong("ledger/")
	s.putJob("1")
	s.client.Append("ledger/a", "kept").Must()
	s.untilAllArchived()
	a, of := archive.New(&sim.Bucket{Objects: s.Bucket.Objects}, nil, nil), history.ArchivedShard{Cluster: s.Map().Cluster}
	folder, err := a.Folder(of)
	s.expect(err == nil, "listing the archive: %v", err)
	empty := folder.Snapshots[s.Map().Eras.Present()].Snapshot
	empty.MapVersion, empty.Shard.Aged, of.Eras = empty.MapVersion+1, 0, empty.Eras
	_, err = archive.New(s.Bucket, nil, nil).SaveSnapshot(of, empty, nil)
	s.expect(err == nil, "saving the snapshot: %v", err)
	s.expectRestored("ledger/a", "kept job=1")
}

func TestARestoreFromTheArchiveHasNothingThatExpiredBeforeTheLastUpload(t *testing.T) {
	config := archiving(0)
	config.ArchiveAfter, config.Retention = 20*time.Second, time.Minute
	s := begin(t, config)
	s.save("expired")
	s.untilAllArchived()
	s.Run(20 * time.Second)
	s.save("kept")
	s.untilAllArchived()
	s.RunUntil(time.Minute, func() bool { return s.Map().Shards[0].Horizon > 0 })
	more := s.archiveMany(1)
	events, _ := s.salvageArchive()
	s.expectList(events, append([]string{"kept"}, more...)...)
}
