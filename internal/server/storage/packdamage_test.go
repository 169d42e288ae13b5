package storage

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/record"
)

// runsOfOwnStreams is largeRuns with a stream for each write.
func runsOfOwnStreams(count int) []record.Run {
	runs := largeRuns(0, count)
	for i, run := range runs {
		for j, r := range run.Records {
			run.Records[j] = record.New(record.Event, fmt.Sprintf("s%04d", i), r.Origin(), r.More(), r.Data())
		}
	}
	return runs
}

// A search by name that goes through the directory never opens the pack. So a table that was made
// without a held record's name would have that stream seem empty, and a conditional append begin it again.
func TestADirectoryMadeFromAPackWithNewDamageHidesNoStream(t *testing.T) {
	runs := runsOfOwnStreams(200)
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
		m.wantNoLie(run)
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
			// The damage is never mended here, so a file that a power cut has left with a tail stays (recycle.go).
			hasTail := func(f *file) bool {
				f.work.Lock()
				defer f.work.Unlock()
				return f.hasTail && f.created.IsZero()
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
				m.awaitPacksBeside(hasTail)
				log.Check(t, m, log.Runs)
				m.PowerCut()
			}
			m.wrap = nil // The file system is mended.
			m.PowerCut()
			m.awaitStartCheck()
			log.Fill(t, m, 20)
			m.awaitPacksBeside(hasTail)
			log.Check(t, m, log.Runs)
		})
	}
}

// The power is cut at the first operation on the manifest after Held has changed.
func TestALossThatHeldHasShownSurvivesAPowerCut(t *testing.T) {
	var running atomic.Pointer[packs]
	var cut atomic.Pointer[vfs.MemFS]
	m, runs, path := withOnePack(t)
	device := m.fs.(*vfs.MemFS)
	cutPower := func() { cut.CompareAndSwap(nil, device.CrashClone(vfs.CrashCloneCfg{})) }
	injecting(func(op errorfs.Op) error {
		if p := running.Load(); p != nil && strings.Contains(op.Path, manifestName) && len(p.held(0, 1)) > 1 {
			cutPower()
		}
		return nil
	})(m)
	m.flip(path, 100_000)
	m.start()
	if running.Store(m.store.records.packs); len(m.lacking(runs)) == 0 {
		t.Fatal("no read met the damage")
	}
	held := m.store.Held(0, 1)
	cutPower()
	m.fs, m.wrap = cut.Load(), nil
	if m.restart(); !slices.Equal(m.store.Held(0, 1), held) {
		t.Fatalf("after a power cut the disk holds %v, not %v", m.store.Held(0, 1), held)
	}
}

func TestALossThatHeldHasShownOnAFullDiskSurvivesAPowerCut(t *testing.T) {
	var full atomic.Bool
	m, runs, path := withOnePack(t)
	device := m.fs.(*vfs.MemFS)
	injecting(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, manifestName) {
			return syscall.ENOSPC
		}
		return nil
	})(m)
	m.flip(path, 100_000)
	m.start()
	if full.Store(true); len(m.lacking(runs)) == 0 {
		t.Fatal("no read met the damage")
	}
	shown := m.store.Held(0, 1)
	m.fs, m.wrap = device.CrashClone(vfs.CrashCloneCfg{}), nil
	if m.restart(); !slices.Equal(m.store.Held(0, 1), shown) {
		t.Fatalf("after a power cut the disk holds %v, not %v", m.store.Held(0, 1), shown)
	}
}
