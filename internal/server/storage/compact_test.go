package storage

import (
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

const compactLimit = 64 << 10

// fillTwoShards writes 50 kilobytes to each of two shards, in turn, and returns shard 0's runs.
// The node keeps only that shard, which alone fits the limit.
func fillTwoShards(m *machine) (kept []record.Run) {
	m.store.Keep([]bool{true, false})
	for offset := range 50 {
		run, other := kilobyteAt(1, offset), kilobyteAt(1, offset)
		other.Shard = 1
		m.store.Append(other)
		m.appendSynced(run)
		kept = append(kept, run)
	}
	return kept
}

func TestReleasedRecordsLeaveTheirFilesThroughAnyPowerCut(t *testing.T) {
	var mem *vfs.MemFS
	var armed atomic.Bool
	var mu sync.Mutex
	var cuts []vfs.FS
	m := newMachine(t, func(m *machine) { mem, m.maxBytes = m.fs.(*vfs.MemFS), compactLimit }, injecting(func(op errorfs.Op) error {
		if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(len(cuts)), 0))}))
		}
		return nil
	}))
	runs := fillTwoShards(m)
	m.restart()
	m.store.Keep([]bool{true, false})
	m.store.Drop(make([]disk.Floor, 2))
	m.eventually("the log is measured", func() bool { return m.store.Usage().Keeps == 1 })
	if usage := m.store.Usage(); usage.Bytes < compactLimit || usage.Excess != nil {
		t.Fatalf("before any record is released, the usage is %+v", usage)
	}

	armed.Store(true)
	m.store.Drop([]disk.Floor{{}, {Epoch: 2, Offset: 50}})
	m.eventually("the log fits", func() bool { return m.store.Usage().Bytes <= compactLimit })
	m.stop()
	armed.Store(false)
	for _, fs := range append(cuts, mem) {
		after := newMachine(t, func(m *machine) { m.fs = fs })
		for _, run := range runs {
			disktest.CheckRun(t, after, run)
		}
		if after.store.Damage() != 0 {
			t.Fatal("a power cut has left damage")
		}
		after.stop()
	}
}

// fillBesideAQuietShard writes 8 times the limit to shard 0, and a hundredth of that to shard 1, whose runs it returns.
func fillBesideAQuietShard(m *machine, each func(busy disk.Floor)) (quiet []record.Run) {
	for offset := range 8 * compactLimit >> 10 {
		m.appendSynced(kilobyteAt(1, offset))
		if offset%2 == 0 {
			run := record.Run{Shard: 1, Epoch: 1, First: record.Offset(len(quiet))}
			run.Records = append(run.Records, record.New(record.Event, "s", record.Origin{}, false, nil))
			m.appendSynced(run)
			quiet = append(quiet, run)
		}
		each(disk.Floor{Epoch: 1, Offset: record.Offset(max(offset-10, 0))})
	}
	return quiet
}

// Another node trims the busy shard. The janitor lags behind the appends, which must cost no history either.
func TestAQuietShardsRecordsAreGatheredIntoFewFiles(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.maxBytes, m.tuning.fileBytes = compactLimit, compactLimit/16 })
	quiet := fillBesideAQuietShard(m, func(busy disk.Floor) {
		m.store.Drop([]disk.Floor{busy, {}})
		if excess := m.store.Usage().Excess; excess[1] != (disk.Floor{}) {
			t.Fatalf("the excess is %v", excess)
		}
	})
	m.eventually("the log fits", func() bool { size, _, _ := m.store.records.measure(0); return size <= compactLimit })
	m.restart()
	if files := len(m.files(logDir, logSuffix)); files > 4*16 {
		t.Errorf("the log has %d files", files)
	}
	for _, run := range quiet {
		disktest.CheckRun(t, m, run)
	}
}

func TestAQuietShardsRecordsAreGatheredThroughAnyPowerCut(t *testing.T) {
	if before, after := gatherThroughPowerCuts(t, 0); after != before-1 {
		t.Fatalf("%d files have become %d", before, after)
	}
}

// A rewrite costs several syncs however small its files are, so one for each would not keep up with the appends.
func TestABacklogOfTrimmedFilesIsGatheredManyAtATime(t *testing.T) {
	if before, after := gatherThroughPowerCuts(t, compactLimit/2); after > before-10 {
		t.Fatalf("%d files have become %d", before, after)
	}
}

// gatherThroughPowerCuts returns how many files the log has before and after two rewrites.
func gatherThroughPowerCuts(t *testing.T, gatherBytes int64) (before, after int) {
	var mem *vfs.MemFS
	var armed atomic.Bool
	var mu sync.Mutex
	var cuts []vfs.FS
	m := newMachine(t, func(m *machine) {
		mem, m.tuning.fileBytes, m.tuning.tick = m.fs.(*vfs.MemFS), compactLimit/16, time.Hour
		m.tuning.gatherBytes = gatherBytes
	}, injecting(func(op errorfs.Op) error {
		if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(len(cuts)), 0))}))
		}
		return nil
	}))
	floors := make([]disk.Floor, 2)
	quiet := fillBesideAQuietShard(m, func(busy disk.Floor) { floors[0] = busy })
	m.restart()
	log := m.store.records
	before = len(log.catalog.list())
	armed.Store(true)
	for range 2 {
		log.compactAt = time.Time{}
		log.compact(compactLimit, floors)
	}
	armed.Store(false)
	after = len(log.catalog.list())
	m.stop()
	for _, fs := range append(cuts, mem) {
		m := newMachine(t, func(m *machine) { m.fs = fs })
		for _, run := range quiet {
			disktest.CheckRun(t, m, run)
		}
		if m.store.Damage() != 0 {
			t.Fatal("a power cut has left damage")
		}
		m.stop()
	}
	return before, after
}

func TestDamagedBytesLeaveTheirFilesOnceTheyAreRepaired(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.maxBytes = compactLimit })
	run := kilobyteAt(1, 0)
	for offset := 1; offset < 40; offset++ {
		run.Records = append(run.Records, kilobyteAt(1, offset).Records...)
	}
	m.appendSynced(run)
	last := kilobyteAt(1, 40)
	m.appendSynced(last)
	m.stop()
	m.flip(m.files(logDir, logSuffix)[0], 100)
	m.start()
	m.store.records.reindex(m.store.records.catalog.list()[0], 0, errLogMissing)
	m.backfill(run, 0)
	m.store.Drop(make([]disk.Floor, 1))
	m.eventually("the copy is counted", func() bool { return m.store.Usage().Bytes > compactLimit })

	m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
	m.eventually("the log fits", func() bool { return m.store.Usage().Bytes <= compactLimit })
	disktest.CheckRun(t, m, run)
	disktest.CheckRun(t, m, last)
}

// The node stands in for a quiet shard, which has a record in every file, and whose homes have room for them all.
func TestAStandInsRecordsKeepNoTrimmedHistoryOnTheDisk(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.maxBytes = compactLimit })
	m.store.Keep([]bool{true, false})
	var floor disk.Floor
	var others []record.Run
	for offset := range 400 {
		m.appendSynced(kilobyteAt(1, offset))
		if offset%2 == 0 {
			other := record.Run{Shard: 1, Epoch: 1, First: record.Offset(len(others))}
			other.Records = append(other.Records, record.New(record.Event, "s", record.Origin{}, false, nil))
			m.appendSynced(other)
			others = append(others, other)
		}
	}
	m.eventually("the log is near its limit", func() bool {
		usage := m.store.Usage()
		floor = floor.Raise(usage.Excess[0].Epoch, usage.Excess[0].Offset)
		m.store.Drop([]disk.Floor{floor, {}})
		return floor.Offset > 0 && usage.Bytes <= compactLimit*3/2
	})
	for _, run := range others {
		disktest.CheckRun(t, m, run)
	}
	for offset := 400 - 40; offset < 400; offset++ {
		disktest.CheckRun(t, m, kilobyteAt(1, offset))
	}
}

// What can't be read may be the last copy, and yet prove readable.
func TestADamagedFileOutlastsReleasedRecordsUntilItIsRepaired(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour })
	m.appendSynced(kilobyteAt(1, 0))
	m.restart()
	other := kilobyteAt(1, 0)
	other.Shard = 1
	m.appendSynced(other)
	m.stop()
	m.flip(m.files(logDir, logSuffix)[0], 100)
	m.start()
	m.store.Keep([]bool{true, false})
	log, floors := m.store.records, []disk.Floor{{}, {Epoch: 2, Offset: 1}}
	damaged := log.catalog.list()[0]
	log.reindex(damaged, 0, errLogMissing)

	if log.drop(floors); !slices.Equal(log.catalog.list(), []*file{damaged}) {
		t.Fatalf("%d files are left, and not just the damaged one", len(log.catalog.list()))
	}
	// The damage may be found just after the file was chosen.
	if _, _, err := log.rewrite(floors, damaged); err != nil || len(log.catalog.list()) != 1 {
		t.Fatalf("a rewrite left %d files, with error %v", len(log.catalog.list()), err)
	}
}

// Another node's limit trims a busy shard, which says nothing of a quiet one's records.
func TestADamagedFileOutlastsAnotherShardsNewerRecordsUntilItIsRepaired(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour })
	quiet := kilobyteAt(1, 0)
	quiet.Shard = 1
	m.appendSynced(quiet)
	m.restart()
	m.appendSynced(kilobyteAt(1, 0))
	m.stop()
	path := m.files(logDir, logSuffix)[0]
	intact := m.contents(path)
	m.flip(path, 100)
	m.start()
	log := m.store.records
	damaged := log.catalog.list()[0]
	log.reindex(damaged, 0, errLogMissing)

	if log.drop([]disk.Floor{{Epoch: 1, Offset: 1}, {}}); !slices.Equal(log.catalog.list(), []*file{damaged}) {
		t.Fatalf("%d files are left, and not just the damaged one", len(log.catalog.list()))
	}
	m.overwrite(path, intact)
	log.check(damaged, new(fileReader), log.countScrubbed)
	disktest.CheckRun(t, m, quiet)
}

func TestADamagedFileOutlastsItsOwnOlderRecordsUntilItIsRepaired(t *testing.T) {
	t.Run("with room", func(t *testing.T) { checkDamagedFileOutlastsOlderRecords(t, 50<<30) })
	t.Run("while repair waits for room", func(t *testing.T) { checkDamagedFileOutlastsOlderRecords(t, 1<<30) })
}

func checkDamagedFileOutlastsOlderRecords(t *testing.T, free uint64) {
	m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour })
	retained := kilobyteAt(1, 1)
	m.appendSynced(kilobyteAt(1, 0))
	m.appendSynced(retained)
	m.stop()
	path := m.files(logDir, logSuffix)[0]
	intact := m.contents(path)
	m.flip(path, len(intact)-100)
	m.start()
	log := m.store.records
	damaged := log.catalog.list()[0]
	log.reindex(damaged, 0, errLogMissing)
	m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: free})
	m.store.measure()

	log.drop([]disk.Floor{{Epoch: 1, Offset: 1}})
	if len(m.files(logDir, logSuffix)) == 0 {
		t.Fatal("the file is gone, with a retained record that could not be read")
	}
	m.overwrite(path, intact)
	log.check(damaged, new(fileReader), log.countScrubbed)
	disktest.CheckRun(t, m, retained)
}

func TestADamagedFileGoesWithItsOwnRecordsIfRepairHasNoRoom(t *testing.T) {
	m := newMachine(t)
	m.appendSynced(kilobyteAt(1, 0))
	m.appendSynced(kilobyteAt(1, 1))
	m.stop()
	m.flip(m.files(logDir, logSuffix)[0], 100)
	m.start()
	m.store.records.reindex(m.store.records.catalog.list()[0], 0, errLogMissing)
	m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30})
	m.store.Drop([]disk.Floor{{Epoch: 1, Offset: 2}})
	m.eventually("it has gone", func() bool { return len(m.files(logDir, logSuffix)) == 0 })
}

// The file may be found so just after it was chosen.
func TestAFileThatCannotBeOpenedIsNotRewrittenAsEmpty(t *testing.T) {
	var broken atomic.Bool
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, logSuffix) && broken.Load() {
			return syscall.EIO
		}
		return nil
	}))
	run := kilobyteAt(1, 0)
	m.appendSynced(run)
	log := m.store.records
	chosen := log.catalog.list()[0]
	broken.Store(true)
	log.reindex(chosen, 0, errLogMissing)
	broken.Store(false)

	_, _, err := log.rewrite(nil, chosen)
	m.must(err)
	log.check(chosen, new(fileReader), log.countScrubbed)
	disktest.CheckRun(t, m, run)
}

func TestADamagedEndIsRememberedWhenItsSidecarHadToWaitForRoom(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour })
	m.appendSynced(kilobyteAt(1, 0))
	m.appendSynced(kilobyteAt(1, 1))
	m.stop()
	path := m.files(logDir, logSuffix)[0]
	m.flip(path, len(m.contents(path))-100)
	m.start()
	log := m.store.records
	m.store.space.setFull(true)
	log.reindex(log.catalog.list()[0], 0, errLogMissing)
	m.store.space.setFull(false)
	log.finishFiles()

	if log.drop([]disk.Floor{{Epoch: 1, Offset: 1}}); len(m.files(logDir, logSuffix)) == 0 {
		t.Fatal("the file is gone, with a retained record that could not be read")
	}
}

// Each try has a new name, so they would add up.
func TestARewriteWhoseRenameFindsNoRoomLeavesNoFile(t *testing.T) {
	m := newMachine(t, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, logSuffix+tempSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	run := kilobyteAt(1, 0)
	m.appendSynced(run)
	m.restart()
	_, _, err := m.store.records.rewrite(nil, m.store.records.catalog.list()[0])
	m.must(err)
	if left := m.files(logDir, tempSuffix); len(left) > 0 {
		t.Fatalf("it left %v", left)
	}
	disktest.CheckRun(t, m, run)
}
