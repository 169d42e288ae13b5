package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// withPacks has each record packed within milliseconds, into packs of a few dozen records.
func withPacks(m *machine) {
	m.tuning.spareFor = 200 * time.Millisecond
	m.tuning.packAfter, m.tuning.packAtBytes, m.tuning.passBytes, m.tuning.packBytes = 10*time.Millisecond, 1, 1<<20, 4<<10
}

// awaitPacks waits until the log is empty, and the directory and the manifest have every pack.
func (m *machine) awaitPacks() {
	m.t.Helper()
	m.awaitPacksBeside(func(*file) bool { return false })
}

// awaitPacksBeside is awaitPacks for a log that may keep some files, once they are packed.
func (m *machine) awaitPacksBeside(stays func(*file) bool) {
	m.t.Helper()
	l := m.store.records
	l.floors.CompareAndSwap(nil, new([]disk.Floor))
	m.eventually("all is packed", func() bool {
		// Reads go by the shards' lists, which keep a file's spans for a moment after the file has given them up.
		spans := 0
		for _, f := range l.catalog.list() {
			if stays(f) && !l.catalog.anySpan(f, l.needs(nil)) {
				l.catalog.inspect(f, func(c *contents) { spans -= c.spans })
			}
		}
		l.catalog.mu.Lock()
		for _, list := range l.catalog.shards {
			spans += list.entries.len()
		}
		l.catalog.mu.Unlock()
		settled := spans == 0
		l.packs.work.Lock()
		defer l.packs.work.Unlock()
		for _, shard := range l.packs.shardIDs() {
			l.packs.inspect(shard, func(s *shardPacks) { settled = settled && len(s.unindexed()) == 0 && len(l.packs.doomed) == 0 })
		}
		return settled && (!l.packs.hasManifest || l.packs.saveManifest() == nil)
	})
}

// packPaths returns the paths of the packs, from the data directory.
func (m *machine) packPaths() (paths []string) {
	for info := range m.store.records.packs.all {
		paths = append(paths, m.fs.PathJoin(packsDir, info.name()))
	}
	return paths
}

func (m *machine) awaitStartCheck() {
	m.t.Helper()
	for m.store.Checks().Doubted > 0 {
		m.Step()
	}
}

func packedLog(t *testing.T, seed uint64, runs int, configure ...func(*machine)) (*machine, *disktest.Log) {
	m, log := newMachine(t, append([]func(*machine){withPacks}, configure...)...), disktest.NewLog(seed)
	m.await(func(done func()) { m.store.SaveCluster(7, done) })
	log.Fill(t, m, runs)
	m.awaitPacks()
	return m, log
}

// Runs overlap and leave gaps, epochs share offsets, and a third of the runs are backfilled. So packs come in any order.
func TestPackingChangesNoAnswer(t *testing.T) {
	for seed := range uint64(6) {
		m, log := packedLog(t, seed, 0, func(m *machine) { m.tuning.packBytes = 1 << (9 + seed) })
		for round := range 6 {
			for i := range 60 {
				if run := log.Next(); i%3 == 0 {
					m.await(func(done func()) { m.store.Backfill(run, time.Duration(m.rng.IntN(100))*time.Minute, done) })
				} else {
					m.appendSynced(run)
				}
				if !disktest.Holds(m, log.Runs) {
					t.Fatalf("seed %d: Held changed while records were being packed", seed)
				}
			}
			log.Check(t, m, log.Runs)
			if m.awaitPacks(); round%2 == 1 {
				m.PowerCut()
			}
			log.Check(t, m, log.Runs)
		}
		if m.store.Damage() != 0 || m.store.Stats().Damage != 0 {
			t.Errorf("seed %d: packing was taken for damage", seed)
		}
		m.stop()
	}
}

// The log is written without packs, as by the release before them, so this is also its migration. The disk is
// copied as a power cut would leave it before each write, sync, rename and removal, from the first pack to the last deletion.
func TestAPowerCutAtAnyStepOfPackingLosesNothing(t *testing.T) {
	m, log := newMachine(t), disktest.NewLog(1)
	log.Fill(t, m, 80)
	var mu sync.Mutex
	type cut struct {
		fs     *vfs.MemFS
		runs   int
		before errorfs.Op
	}
	var cuts []cut
	mem, rng, synced := m.fs.(*vfs.MemFS), rand.New(rand.NewPCG(1, 1)), len(log.Runs)
	injecting(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, cut{mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}), synced, op})
		}
		return nil
	})(m)
	withPacks(m)
	m.restart()
	m.awaitPacks()
	log.Fill(t, m, 15) // These absorb small packs, and their tables are merged.
	mu.Lock()
	synced = len(log.Runs)
	mu.Unlock()
	m.awaitPacks()
	m.stop()

	for _, suffix := range []string{logSuffix, packSuffix, ".table"} {
		if !slices.ContainsFunc(cuts, func(c cut) bool { return c.before.Kind == errorfs.OpRemove && strings.HasSuffix(c.before.Path, suffix) }) {
			t.Fatalf("none of %d steps removed a %s file", len(cuts), suffix)
		}
	}
	for i, cut := range cuts {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			after := newMachine(t, withPacks, func(m *machine) { m.fs = cut.fs })
			for range 2 {
				for _, run := range log.Runs[:cut.runs] {
					disktest.CheckRun(t, after, run)
					after.wantFound(run)
				}
				after.awaitPacks()
			}
			if after.awaitStartCheck(); after.store.Stats().Damage != 0 {
				t.Error("the power cut was taken for damage")
			}
		})
	}
}

// wantFound searches by name for a run's first record, which a packed disk does through its directory.
func (m *machine) wantFound(run record.Run) {
	m.t.Helper()
	q := record.Query{Shard: run.Shard, Epoch: run.Epoch, Range: record.Range{From: run.First, To: run.End()}, MaxRecords: 1, MaxBytes: 1}
	if q.Filter = (record.Filter{Class: record.Stream, Name: string(run.Records[0].Name())}); run.Records[0].Kind().IsChange() {
		q.Filter.Class = record.Service
	}
	if page := disktest.Read(m.t, m, q); q.Filter.Matches(run.Records[0]) && (len(page.Entries) != 1 || page.Entries[0].Offset != run.First) {
		m.t.Fatalf("%+v gave %+v", q, page)
	}
}

func TestPacksGoWithTheirFloorsEvenThroughAPowerCut(t *testing.T) {
	m, log := packedLog(t, 2, 300)
	floors := make([]disk.Floor, disktest.Shards)
	for _, run := range log.Runs[:200] {
		floors[run.Shard] = disk.Floor{Offset: run.First}
	}
	before := len(m.packPaths())
	for range 3 {
		m.store.Drop(floors)
		m.eventually("some packs have gone", func() bool { return len(m.packPaths()) < before })
		m.PowerCut()
		m.awaitStartCheck()
		for _, run := range log.Runs {
			if run.First >= floors[run.Shard].Offset {
				disktest.CheckRun(t, m, run)
				m.wantFound(run)
			}
		}
	}
	m.store.Drop(slices.Repeat([]disk.Floor{{Epoch: 9}}, disktest.Shards))
	m.eventually("every pack and table has gone", func() bool {
		return m.store.Usage().Bytes == 0 && len(m.files("packs/000000", ""))+len(m.files("packs/tables", "")) == 0
	})
	if m.store.Damage() != 0 {
		t.Error("dropping was taken for damage")
	}
}

// largeRuns returns writes of three events each, to many streams. They don't compress.
func largeRuns(shard record.ShardID, count int) (runs []record.Run) {
	random := rand.NewChaCha8([32]byte{byte(shard)})
	for i := range count {
		run, origin := record.Run{Shard: shard, Epoch: 1, First: record.Offset(3 * i)}, record.Origin{Producer: 1, Sequence: uint64(i)}
		for j := range 3 {
			data := make([]byte, 700)
			_, _ = random.Read(data)
			run.Records, origin = append(run.Records, record.New(record.Event, fmt.Sprint("s", i%17), origin, j < 2, data)), record.Origin{}
		}
		runs = append(runs, run)
	}
	return runs
}

// withOnePack returns a stopped machine whose records are in one pack of about 25 blocks.
func withOnePack(t *testing.T, configure ...func(*machine)) (m *machine, runs []record.Run, path string) {
	runs = largeRuns(0, 200)
	m, path = withOnePackOf(t, runs, configure...)
	return m, runs, path
}

func withOnePackOf(t *testing.T, runs []record.Run, configure ...func(*machine)) (m *machine, path string) {
	m = newMachine(t, configure...)
	m.await(func(done func()) { m.store.SaveCluster(7, done) })
	for _, run := range runs {
		m.store.Append(run)
	}
	m.await(m.store.Sync)
	withPacks(m)
	m.tuning.packBytes = 1 << 20
	m.restart()
	m.awaitPacks()
	paths := m.packPaths()
	if m.stop(); len(paths) != 1 {
		t.Fatalf("the packs are %v", paths)
	}
	return m, paths[0]
}

// lacking returns the runs that the disk doesn't serve. It must hold no part of those.
func (m *machine) lacking(runs []record.Run) (lacking []record.Run) {
	m.t.Helper()
	for _, run := range runs {
		if disktest.Serves(m.t, m, run) {
			m.wantFound(run)
		} else if lacking = append(lacking, run); m.store.Held(run.Shard, run.Epoch).Overlaps(record.Range{From: run.First, To: run.End()}) {
			m.t.Fatalf("the disk holds some of the write at %d, and doesn't serve it", run.First)
		}
	}
	return lacking
}

func TestDamageToAPackCostsOnlyTheWritesInOneBlock(t *testing.T) {
	for i, finder := range []string{"read", "scrub", "start"} {
		t.Run(finder, func(t *testing.T) {
			m, runs, path := withOnePack(t, func(m *machine) {
				if finder == "start" {
					onRealDisk(m)
				}
			})
			m.flip(path, 100_000*(i+1))
			if damage, err := Verify(m.dir, m.fs, func(record.ShardID, record.Entry) {}); err != nil || len(damage) != 1 {
				t.Fatalf("Verify found %v, %v", damage, err)
			}
			if finder == "scrub" {
				withScrub(m)
			}
			if m.start(); finder != "read" {
				m.eventually("the damage is found", func() bool { return len(m.store.Held(0, 1)) > 1 })
			}
			lost := m.lacking(runs)
			if len(lost) == 0 || len(lost) > 10 || !m.store.LostRecords() {
				t.Fatalf("%d writes are lost, and LostRecords is %v", len(lost), m.store.LostRecords())
			}
			held := m.store.Held(0, 1)
			if m.PowerCut(); !slices.Equal(m.store.Held(0, 1), held) {
				t.Fatalf("after a restart the disk holds %v, not %v", m.store.Held(0, 1), held)
			}
			for _, run := range lost {
				m.await(func(done func()) { m.store.Backfill(run, 0, done) })
			}
			m.awaitStartCheck()
			m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
			if m.awaitPacks(); len(m.lacking(runs)) > 0 || m.store.Damage() != 0 {
				t.Fatal("the disk is not whole after its repair")
			}
			m.stop()
			records := 0
			if damage, err := Verify(m.dir, m.fs, func(record.ShardID, record.Entry) { records++ }); err != nil || len(damage) > 0 || records != 3*len(runs) {
				t.Fatalf("Verify found %d records, %v, %v", records, damage, err)
			}
		})
	}
}

func TestAPackThatCanBeReadAgainIsHeldAgain(t *testing.T) {
	var failing atomic.Bool
	m, runs, _ := withOnePack(t, injecting(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, packSuffix) {
			return syscall.EIO
		}
		return nil
	}))
	m.must(m.fs.RemoveAll(m.root().join("packs/tables"))) // The directory is made again while the pack has nothing.
	failing.Store(true)
	m.start()
	if disktest.Read(t, m, searchFor(record.Stream, "s1", false)); len(m.lacking(runs)) != len(runs) {
		t.Fatal("the disk serves a pack that it can't read")
	}
	m.awaitPacks()
	failing.Store(false)
	m.store.records.packs.reread()
	m.awaitPacks()
	if m.PowerCut(); len(m.lacking(runs)) > 0 {
		t.Fatal("the pack was not taken back")
	}
}

func TestALostManifestOrTableCostsNoRecord(t *testing.T) {
	for name, harm := range map[string]func(*machine){
		"damaged manifest": func(m *machine) { m.flip(manifestName, 30) },
		"missing manifest": func(m *machine) { m.must(m.root().remove(manifestName)) },
		"missing tables":   func(m *machine) { m.must(m.fs.RemoveAll(m.root().join("packs/tables"))) },
		"damaged tables": func(m *machine) {
			for _, path := range m.files("packs/tables", "") {
				m.flip(path, m.rng.IntN(len(m.contents(path))))
			}
		},
		"lost identity": func(m *machine) {
			for _, name := range identityNames {
				m.must(m.root().remove(name))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m, log := packedLog(t, 3, 200)
			m.stop()
			harm(m)
			m.start()
			m.await(func(done func()) { m.store.SaveCluster(7, done) })
			log.Check(t, m, log.Runs)
			m.awaitPacks()
			m.stop()
			if damage, err := Verify(m.dir, m.fs, func(record.ShardID, record.Entry) {}); err != nil || len(damage) > 0 {
				t.Fatalf("Verify found %v, %v", damage, err)
			}
			m.start()
			log.Check(t, m, log.Runs)
		})
	}
}

func TestADirectoryThatLostItsIdentityHoldsNoPackOfAnotherCluster(t *testing.T) {
	m, _, _ := withOnePack(t)
	for _, name := range identityNames {
		m.must(m.root().remove(name))
	}
	m.start()
	if m.await(func(done func()) { m.store.SaveCluster(8, done) }); len(m.store.Held(0, 1)) > 0 || m.store.Damage() != 0 {
		t.Fatalf("the new member holds %v, and has damage %d", m.store.Held(0, 1), m.store.Damage())
	}
}

// Otherwise the node would take what it lacks as never written.
func TestMissingPacksAreDamage(t *testing.T) {
	for _, whole := range []bool{true, false} {
		m, _, path := withOnePack(t)
		if whole {
			path = packsDir
		}
		m.must(m.fs.RemoveAll(m.root().join(path)))
		if m.start(); !whole {
			m.awaitStartCheck()
		}
		if !m.store.LostRecords() || len(m.store.Held(0, 1)) > 0 {
			t.Errorf("without %s the disk holds %v, and LostRecords is %v", path, m.store.Held(0, 1), m.store.LostRecords())
		}
	}
}

// garblingFS changes a byte of each pack as it is written, and reports no error.
type garblingFS struct {
	vfs.FS
	garbled *atomic.Int32
}

type garblingFile struct{ vfs.File }

func (fs garblingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if strings.Contains(name, packSuffix) && fs.garbled.Add(1) <= 5 {
		f = garblingFile{f}
	}
	return f, err
}

func (f garblingFile) Write(b []byte) (int, error) {
	return f.File.Write(append([]byte{^b[0]}, b[1:]...))
}

func TestTheLogStaysUntilItsPackReadsBack(t *testing.T) {
	var garbled atomic.Int32
	m, log := packedLog(t, 4, 100, func(m *machine) { m.wrap = func(fs vfs.FS) vfs.FS { return garblingFS{fs, &garbled} } })
	if log.Check(t, m, log.Runs); garbled.Load() <= 5 || m.store.Damage() != 0 {
		t.Fatalf("%d packs were written, and the damage is %d", garbled.Load(), m.store.Damage())
	}
}

func TestAFailedSyncOfAPackStopsTheStoreAndKeepsTheLog(t *testing.T) {
	for _, suffix := range []string{packSuffix + tempSuffix, "000000"} {
		m, log := newMachine(t, withPacks, injecting(func(op errorfs.Op) error {
			if (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) && strings.HasSuffix(op.Path, suffix) {
				return syscall.EIO
			}
			return nil
		})), disktest.NewLog(5)
		log.Fill(t, m, 100)
		m.store.Drop(nil)
		m.eventually("the store has failed", func() bool { return m.store.failure() != nil })
		if m.store.Close() == nil || len(m.packPaths()) > 0 {
			t.Fatalf("after a failed sync the packs are %v", m.packPaths())
		}
		m.wrap, m.fs = nil, m.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		m.start()
		log.Check(t, m, log.Runs)
	}
}

func TestPackingWithoutRoomLeavesTheLogAndItsRetentionWorking(t *testing.T) {
	var refused atomic.Bool
	m, log := newMachine(t, withPacks, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, packSuffix) {
			refused.Store(true)
			return syscall.ENOSPC
		}
		return nil
	})), disktest.NewLog(6)
	log.Fill(t, m, 100)
	m.store.Drop(nil)
	m.eventually("a pack has been given up", func() bool { return refused.Load() && len(m.files(packsDir, tempSuffix)) == 0 })
	log.Check(t, m, log.Runs)
	m.store.Drop(slices.Repeat([]disk.Floor{{Epoch: 9}}, disktest.Shards))
	m.eventually("the log has gone", func() bool { return len(m.files(logDir, logSuffix)) == 0 })
	m.stop()
}

func TestAQuietShardHasFewPacksAndTables(t *testing.T) {
	m, runs := newMachine(t, withPacks, func(m *machine) { m.tuning.passBytes, m.tuning.packBytes = 32<<20, 1<<20 }), largeRuns(0, 40)
	for _, run := range runs {
		m.appendSynced(run)
		m.awaitPacks()
	}
	if packs, tables := m.files("packs/000000", ""), m.files("packs/tables", ""); len(packs) > 5 || len(tables) > 3 || len(m.lacking(runs)) > 0 {
		t.Fatalf("%d passes left %d packs and %d tables", len(runs), len(packs), len(tables))
	}
}

func TestALimitOnRetainedBytesGivesUpTheOldestPacks(t *testing.T) {
	const limit, shards, writes = 2 << 20, 4, 500
	m := newMachine(t, withPacks, func(m *machine) { m.maxBytes, m.tuning.packBytes = limit, 1<<20 })
	m.store.Keep([]bool{true, true, true, false}) // The last shard's records are nobody's history.
	runs, floors := make([][]record.Run, shards), make([]disk.Floor, shards)
	for shard := range runs {
		runs[shard] = largeRuns(record.ShardID(shard), writes)
	}
	trim := func() bool {
		floors = slices.Clone(floors)
		excess := m.store.Usage().Excess
		for shard, floor := range excess {
			floors[shard] = floors[shard].Raise(floor.Epoch, floor.Offset)
		}
		m.store.Drop(floors)
		return len(excess) == 0
	}
	for i := range writes {
		for shard := range runs {
			m.store.Append(runs[shard][i])
		}
		if m.await(m.store.Sync); i%25 == 24 {
			m.awaitPacks()
		}
		trim()
	}
	m.eventually("the history fits", func() bool { return trim() && m.store.records.packs.history(m.store.records.keptShards()) <= limit })
	retained := 0
	for _, floor := range floors[:shards-1] {
		if retained += 700 * int(3*writes-floor.Offset); floor.Offset < writes || floor.Offset > 2*writes {
			t.Errorf("the floors %v are uneven", floors)
		}
	}
	if retained < leastKept*limit || floors[shards-1].Offset != 0 {
		t.Fatalf("the floors %v leave %d bytes", floors, retained)
	}
}

func TestPacksCanBeCopiedWhole(t *testing.T) {
	from, log := packedLog(t, 7, 300)
	to := newMachine(t, withPacks)
	disktest.CopyPacks(t, log, from, to)
	to.awaitPacks()
	log.Check(t, to, log.Runs)
}
