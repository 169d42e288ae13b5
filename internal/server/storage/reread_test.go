package storage

import (
	"path"
	"slices"
	"strings"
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

// failingReads fails, while broken is set, the reads of the files with that in their names.
func failingReads(name string, broken *atomic.Bool) func(*machine) {
	return injecting(func(op errorfs.Op) error {
		if broken.Load() && isRead(op) && strings.Contains(op.Path, name) {
			return syscall.EIO
		}
		return nil
	})
}

// withOneScrub leaves the scrub's second pass as far off as it is on a large disk.
func withOneScrub(m *machine) { m.tuning.scrubDelay, m.tuning.scrubRest = time.Millisecond, time.Hour }

func queryOf(run record.Run) record.Query {
	return record.Query{Shard: run.Shard, Epoch: run.Epoch, Range: record.Range{From: run.First, To: run.End()}, MaxRecords: 1, MaxBytes: 1}
}

// If it went on, it would tell its peers that it has no copy, and they might all be saying so.
func TestADeviceThatCanReadNothingStopsTheStoreAndCostsNothing(t *testing.T) {
	run := kilobyteAt(1, 0)
	for name, read := range map[string]func(*Store){
		"records":    func(s *Store) { s.records.read(queryOf(run)) },
		"checkpoint": func(s *Store) { s.checkpoints.load(s.checkpoints.dir, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			var broken atomic.Bool
			m := newMachine(t, failingReads("", &broken))
			m.appendSynced(run)
			m.await(func(done func()) { m.store.SaveCheckpoint(0, 1, []byte("state"), done) })
			broken.Store(true)
			read(m.store)
			if len(m.store.Held(run.Shard, run.Epoch)) == 0 || m.store.Checkpointed(0) != 1 {
				t.Error("it says that it has no copy")
			}
			if m.store.Close() == nil {
				t.Error("it went on")
			}
			broken.Store(false)
			if m.start(); m.store.Damage() != 0 || !disktest.Serves(t, m, run) || m.store.Checkpointed(0) != 1 {
				t.Error("the next start lacks something")
			}
		})
	}
}

func TestRecordsThatCouldNotBeReadComeBackWithoutTheScrub(t *testing.T) {
	for _, room := range []uint64{50 << 30, 1 << 20} {
		var broken atomic.Bool
		m := newMachine(t, withOneScrub, failingReads(logSuffix, &broken))
		run := kilobyteAt(1, 0)
		m.appendSynced(run)
		m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: room})
		m.store.space.poll()
		broken.Store(true)
		if m.store.records.read(queryOf(run)); len(m.store.Held(run.Shard, run.Epoch)) > 0 {
			t.Fatal("what can't be read counts as a copy")
		}
		broken.Store(false)
		m.eventually("the records are held again", func() bool { return disktest.Holds(m, []record.Run{run}) })
		disktest.CheckRun(t, m, run)
	}
}

func TestACheckpointThatCouldNotBeReadComesBackWithoutARestart(t *testing.T) {
	var broken atomic.Bool
	m := newMachine(t, withOneScrub, failingReads(".ckpt", &broken))
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
	broken.Store(true)
	if disktest.LoadCheckpoint(t, m, 0); m.store.Checkpointed(0) != 0 {
		t.Fatal("what can't be read counts as a copy")
	}
	broken.Store(false)
	m.eventually("it has the checkpoint again", func() bool { return m.store.Checkpointed(0) == 3 })
}

func TestAnOlderCheckpointDoesNotReplaceOneThatStillCannotBeRead(t *testing.T) {
	for _, hasSpare := range []bool{false, true} {
		var broken atomic.Bool
		m := newMachine(t, failingReads(".ckpt", &broken))
		m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
		if hasSpare {
			m.must(m.store.checkpoints.dir.replace(checkpointName(0)+spareSuffix, nil))
		}
		broken.Store(true)
		disktest.LoadCheckpoint(t, m, 0)
		for next := range record.Offset(2) {
			m.await(func(done func()) { m.store.SaveCheckpoint(0, 1+next, []byte("older"), done) })
		}
		broken.Store(false)
		if m.restart(); string(disktest.LoadCheckpoint(t, m, 0)) != "state" {
			t.Errorf("the newer checkpoint is gone (with a spare: %v)", hasSpare)
		}
	}
}

func TestARetiredCheckpointIsKeptButNotUsed(t *testing.T) {
	m := newMachine(t)
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("given up"), done) })
	m.await(func(done func()) { m.store.RetireCheckpoint(0, done) })
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 2, []byte("state"), done) })
	m.restart()
	kept := m.files(checkpointsDir, retiredSuffix)
	if got := disktest.LoadCheckpoint(t, m, 0); string(got) != "state" || len(kept) != 1 || m.store.Damage() != 0 {
		t.Fatalf("the checkpoint is %q, the damage is %d, and %v are kept", got, m.store.Damage(), kept)
	}
}

func TestACheckpointThatCanNeverBeReadGoesOnceTheDiskIsMended(t *testing.T) {
	var broken atomic.Bool
	m := newMachine(t, failingReads(".ckpt", &broken))
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 3, []byte("state"), done) })
	broken.Store(true)
	disktest.LoadCheckpoint(t, m, 0)
	m.await(func(done func()) { m.store.ClearDamage(m.store.Damage(), done) })
	m.await(func(done func()) { m.store.SaveCheckpoint(0, 4, []byte("newer"), done) })
	if files := m.files(checkpointsDir, ""); len(files) != 1 {
		t.Fatalf("a newer one has left %v", files)
	}
}

func TestADamagedFileStaysWhileItsRepairStillHasRoom(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour })
	m.appendSynced(kilobyteAt(1, 0))
	m.appendSynced(kilobyteAt(1, 1))
	m.stop()
	path := m.files(logDir, logSuffix)[0]
	m.flip(path, len(m.contents(path))-100)
	m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 2 << 30})
	m.start()
	log := m.store.records
	log.reindex(log.catalog.list()[0], 0, errLogMissing)
	if usage := m.store.Usage(); !usage.Tight || usage.Low {
		t.Fatalf("the usage is %+v", usage)
	}
	if log.drop([]disk.Floor{{Epoch: 1, Offset: 1}}); len(m.files(logDir, logSuffix)) == 0 {
		t.Fatal("the file is gone, with a retained record that could not be read")
	}
}

// A backfilled file comes after the live one that was being written, though that went on to newer records.
func TestAnUnreadableFileOutlastsOlderRecordsThatWereBackfilled(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		var broken atomic.Bool
		m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour }, failingReads(logSuffix, &broken))
		retained := kilobyteAt(1, 2)
		m.appendSynced(kilobyteAt(1, 0))
		m.backfill(kilobyteAt(1, 1), 0)
		m.appendSynced(retained)
		m.restart()
		broken.Store(true)
		if m.store.records.read(queryOf(retained)); restarts {
			m.restart()
		}
		log := m.store.records
		log.drop([]disk.Floor{{Epoch: 1, Offset: 2}})
		broken.Store(false)
		files := log.catalog.list()
		if len(files) != 1 {
			t.Errorf("%d files are left, and not just the unreadable one (after a restart: %v)", len(files), restarts)
			continue
		}
		log.reread(files[0])
		disktest.CheckRun(t, m, retained)
	}
}

func TestAFileThatIsDamagedTwiceIsNotJudgedByWhatTheFirstTimeLeft(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour })
	m.appendSynced(kilobyteAt(1, 0))
	m.appendSynced(kilobyteAt(1, 1))
	log, path := m.store.records, m.files(logDir, logSuffix)[0]
	for generation, pos := range []int{int(m.store.Stats().WrittenBytes) - 100, 100} {
		m.flip(path, pos)
		log.reindex(log.catalog.list()[0], generation, errLogMissing)
	}
	if log.drop([]disk.Floor{{Epoch: 1, Offset: 1}}); len(m.files(logDir, logSuffix)) == 0 {
		t.Fatal("the file is gone, with a retained record that could not be read")
	}
}

func TestAnUnreadableFileGoesOnceAllThatItHadHasExpired(t *testing.T) {
	var broken atomic.Bool
	m := newMachine(t, failingReads(logSuffix, &broken))
	run := kilobyteAt(1, 0)
	m.appendSynced(run)
	broken.Store(true)
	m.store.records.read(queryOf(run))
	m.store.Drop([]disk.Floor{{Epoch: 1, Offset: 1}})
	m.eventually("it has gone", func() bool { return len(m.files(logDir, logSuffix)) == 0 })
}

func TestUnreadableFilesLeaveRoomForTheirOwnRepair(t *testing.T) {
	checkRoomForUnreadableFiles(t, func(*machine) {})
}

func TestUnreadableFilesLeaveRoomForTheirOwnRepairAfterARestart(t *testing.T) {
	checkRoomForUnreadableFiles(t, (*machine).restart)
}

func checkRoomForUnreadableFiles(t *testing.T, meanwhile func(*machine)) {
	var broken atomic.Bool
	m := newMachine(t, func(m *machine) { m.tuning.tick = time.Hour }, failingReads(logSuffix, &broken))
	for offset := range 100 {
		m.appendSynced(kilobyteAt(1, offset))
	}
	log := m.store.records
	broken.Store(true)
	for _, f := range log.catalog.list() {
		log.reindex(f, 0, syscall.EIO)
	}
	meanwhile(m)
	log = m.store.records
	// Half of the records have expired. Their room would do for the rest.
	floors := []disk.Floor{{Epoch: 1, Offset: 50}}
	const capacity = 125 << 10
	for range 10 {
		free := uint64(capacity)
		for _, name := range m.files(logDir, logSuffix) {
			free -= uint64(len(m.contents(name)))
		}
		m.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: capacity, AvailBytes: free})
		m.store.measure()
		log.drop(floors)
		log.compact(1, floors)
	}
	if m.store.Usage().Low {
		t.Fatal("repair waits for the room of the files that wait for repair")
	}
	broken.Store(false)
	for _, f := range log.catalog.list() {
		log.reread(f)
	}
	for offset := 50; offset < 100; offset++ {
		disktest.CheckRun(t, m, kilobyteAt(1, offset))
	}
}

func TestOneBadFileDoesNotStopTheStore(t *testing.T) {
	for name, others := range map[string]error{"alone": nil, "with no descriptors": syscall.EMFILE, "with no memory": syscall.ENOMEM} {
		t.Run(name, func(t *testing.T) {
			var broken atomic.Bool
			var refusals atomic.Int32
			m := newMachine(t, injecting(func(op errorfs.Op) error {
				switch {
				case broken.Load() && isRead(op) && strings.HasSuffix(op.Path, logSuffix):
					return syscall.EIO
				case broken.Load() && op.Kind == errorfs.OpOpen && slices.Contains(identityNames[:], path.Base(op.Path)) && refusals.Add(1) < 10:
					return others
				}
				return nil
			}))
			run := kilobyteAt(1, 0)
			m.appendSynced(run)
			broken.Store(true)
			if m.store.records.read(queryOf(run)); refusals.Load() == 0 {
				t.Fatal("the device was not checked")
			}
			m.appendSynced(kilobyteAt(1, 1))
			broken.Store(false)
			m.restart()
		})
	}
}

func TestAFileThatStaysDamagedIsNoNewFinding(t *testing.T) {
	var broken atomic.Bool
	m := newMachine(t, failingReads(logSuffix, &broken))
	good := kilobyteAt(1, 0)
	m.appendSynced(good)
	m.appendSynced(kilobyteAt(1, 1))
	m.stop()
	path := m.files(logDir, logSuffix)[0]
	m.flip(path, len(m.contents(path))-100)
	m.start()
	log := m.store.records
	damaged := log.catalog.list()[0]
	log.reindex(damaged, 0, errLogMissing)
	finding := m.store.Damage()
	for _, fails := range []bool{false, true, false} {
		broken.Store(fails)
		if log.reread(damaged); m.store.Damage() != finding {
			t.Fatal("it was found again")
		}
	}
	disktest.CheckRun(t, m, good)
}
