package storage

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A search by name that goes through the directory never opens the pack. So a table that was made
// without a held record's name would have that stream seem empty, and a conditional append begin it again.
func TestADirectoryMadeFromAPackWithNewDamageHidesNoStream(t *testing.T) {
	runs := largeRuns(0, 200)
	for i, run := range runs {
		for j, r := range run.Records {
			run.Records[j] = record.New(record.Event, string(rune('Ā'+i)), r.Origin(), r.More(), r.Data())
		}
	}
	m, path := withOnePackOf(t, runs)
	m.flip(path, 100_000)
	m.start()
	if len(m.lacking(runs)) == 0 {
		t.Fatal("the first damage cost nothing")
	}

	m.flip(path, 300_000)
	m.must(m.fs.RemoveAll(m.root().join("packs/tables")))
	m.store.records.packs.checkTables(0, func(int) bool { return true })
	m.awaitPacks()
	for _, run := range runs {
		q := record.Query{Epoch: 1, Range: record.Range{From: run.First, To: run.End()}, MaxRecords: 3, MaxBytes: 1 << 20}
		q.Filter = record.Filter{Class: record.Stream, Name: string(run.Records[0].Name())}
		if page := disktest.Read(t, m, q); page.Next != q.Start() && len(page.Entries) == 0 {
			t.Fatalf("the disk says that the stream of the write at %d has no events there", run.First)
		}
	}
}

// withBadTree is withBadInode for what may be a directory, all of whose names then fail too.
func withBadTree(fs vfs.FS, path string) vfs.FS {
	return withBadInode(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.HasPrefix(op.Path, path+"/") {
			return syscall.EBADMSG
		}
		return nil
	})), path)
}

func TestABadInodeAmongThePacksKeepsNoStoreFromWorking(t *testing.T) {
	for _, name := range []string{"a pack", "a table", manifestName, packsDir, "packs/000000", "packs/tables"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, log := packedLog(t, 8, 40)
			path := name
			switch name {
			case "a pack":
				path = m.packPaths()[0]
			case "a table":
				path = m.fs.PathJoin(packsDir, m.store.records.packs.tablesOf(0)[0].name)
			}
			m.stop()
			m.wrap = func(fs vfs.FS) vfs.FS { return withBadTree(fs, m.root().join(path)) }
			m.start()
			m.awaitStartCheck()
			for _, run := range log.Runs { // As repair would.
				m.await(func(done func()) { m.store.Backfill(run, 0, done) })
			}
			for range 2 {
				log.Fill(t, m, 20)
				m.awaitPacks()
				log.Check(t, m, log.Runs)
				m.PowerCut()
			}
			m.wrap = nil // The file system is mended.
			m.PowerCut()
			m.awaitStartCheck()
			log.Fill(t, m, 20)
			m.awaitPacks()
			log.Check(t, m, log.Runs)
		})
	}
}
