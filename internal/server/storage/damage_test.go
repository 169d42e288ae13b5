package storage

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// A placedRun is a run that is a batch by itself.
type placedRun struct {
	record.Run
	path       string
	start, end int
}

// place finds the batch of a run that has just been synced, in the newest file.
func (m *machine) place(run record.Run) placedRun {
	paths := m.files(logDir, logSuffix)
	placed := placedRun{Run: run, path: paths[len(paths)-1]}
	id, _ := parseFileName(m.fs.PathBase(placed.path), logSuffix)
	contents := m.contents(placed.path)
	logfile.Scan(bytes.NewReader(contents), int64(len(contents)), id.salt, func(b logfile.Batch) {
		if placed.end == 0 && bytes.Contains(b.Bytes, run.Records[0]) {
			placed.start, placed.end = int(b.Pos), int(b.End())
		}
	})
	return placed
}

// fillPlaced writes runs that don't overlap, and notes where each went.
func fillPlaced(m *machine, n int) (runs []placedRun) {
	for i := range n {
		run := record.Run{Shard: record.ShardID(i % disktest.Shards), Epoch: 1, First: record.Offset(i / disktest.Shards * 2)}
		for _, more := range []bool{true, false} {
			run.Records = append(run.Records, record.New(record.Event, "s", record.Origin{}, more, fmt.Appendf(nil, "%400d", i)))
		}
		m.store.Append(run)
		m.await(m.store.Sync)
		runs = append(runs, m.place(run))
	}
	m.eventually("closed files have sidecars", func() bool {
		closed := len(m.files(logDir, logSuffix))
		if m.store.records.live.active.Load() != nil { // The last run may have filled its file.
			closed--
		}
		return len(m.files(logDir, sidecarSuffix)) == closed
	})
	return runs
}

// Each harm is done to the file of a victim, and says which runs of that file it costs.
var harms = map[string]func(m *machine, victim placedRun) (lost func(placedRun) bool){
	"flipped record": func(m *machine, v placedRun) func(placedRun) bool {
		m.flip(v.path, v.end-10)
		return func(r placedRun) bool { return r.start == v.start }
	},
	"cut short": func(m *machine, v placedRun) func(placedRun) bool {
		m.overwrite(v.path, m.contents(v.path)[:v.end-10])
		return func(r placedRun) bool { return r.start >= v.start }
	},
	"garbage": func(m *machine, v placedRun) func(placedRun) bool {
		m.overwrite(v.path, bytes.Repeat([]byte("garbage"), 5000))
		return func(placedRun) bool { return true }
	},
	"another file's bytes": func(m *machine, v placedRun) func(placedRun) bool {
		m.overwrite(v.path, m.contents(m.files(logDir, logSuffix)[0]))
		return func(placedRun) bool { return true }
	},
	"missing": func(m *machine, v placedRun) func(placedRun) bool {
		m.must(m.root().remove(v.path))
		return func(placedRun) bool { return true }
	},
}

func (m *machine) overwrite(path string, contents []byte) { m.must(m.root().replace(path, contents)) }

func TestDamageToTheLog(t *testing.T) {
	for name, harm := range harms {
		for where, victim := range map[string]int{"closed file": 25, "active file": 45} {
			for _, finder := range []string{"read", "scrub", "restart"} {
				t.Run(name+"/"+where+"/"+finder, func(t *testing.T) { testHarm(t, harm, victim, finder) })
			}
		}
	}
}

func testHarm(t *testing.T, harm func(*machine, placedRun) func(placedRun) bool, victim int, finder string) {
	m := newMachine(t, func(m *machine) {
		if finder == "scrub" {
			withScrub(m)
		}
	})
	runs := fillPlaced(m, 50)
	if finder == "restart" {
		m.stop()
	}
	costs := harm(m, runs[victim])
	var all, kept, lost []record.Run
	for _, r := range runs {
		if all = append(all, r.Run); r.path == runs[victim].path && costs(r) {
			lost = append(lost, r.Run)
		} else {
			kept = append(kept, r.Run)
		}
	}
	switch finder {
	case "restart":
		if found, err := Verify(m.dir, m.fs, func(record.ShardID, record.Entry) {}); err != nil || len(found) != 1 {
			t.Fatalf("Verify found %v, %v", found, err)
		}
		m.start()
	case "scrub":
		m.eventually("the scrub finds it", func() bool { return disktest.Holds(m, kept) })
	}
	if disktest.Serves(t, m, runs[victim].Run) || !disktest.Holds(m, kept) || m.store.Stats().Damage == 0 {
		t.Fatal("the damage is still held, or cost too much")
	}
	m.PowerCut()
	if !disktest.Holds(m, kept) {
		t.Fatal("a restart changed what is held")
	}
	if m.store.Damage() == 0 {
		t.Fatal("a restart hid the damage")
	}

	for _, run := range lost {
		m.store.Append(run)
	}
	m.await(m.store.Sync)
	for _, run := range all {
		disktest.CheckRun(t, m, run)
	}
	m.stop()
	records := 0
	if found, err := Verify(m.dir, m.fs, func(record.ShardID, record.Entry) { records++ }); err != nil || len(found) > 0 || records != 2*len(all) {
		t.Fatalf("after the repair, Verify read %d records and found %v, %v", records, found, err)
	}
}

func TestDamagedSidecarCostsNothing(t *testing.T) {
	m := newMachine(t)
	log := disktest.NewLog(1)
	log.Fill(t, m, 200)
	for round := range 30 {
		if round == 20 {
			withScrub(m)
		}
		m.restart()
		path := m.files(logDir, sidecarSuffix)[round%3]
		m.must(m.store.Close())
		switch size := len(m.contents(path)); round % 10 {
		case 0:
			m.must(m.root().remove(path))
		case 1:
			m.overwrite(path, m.contents(path)[:size/2])
		default:
			m.flip(path, m.rng.IntN(size))
		}
		m.start()
		if round > 20 {
			m.eventually("it is rebuilt", func() bool { return m.store.Stats().Damage > 0 })
		}
		log.Check(t, m, log.Runs)
		m.must(m.root().remove(path))
	}
}

func TestOverlappingCopyIsUsed(t *testing.T) {
	m := newMachine(t)
	runs := fillPlaced(m, 30)
	m.store.Append(runs[7].Run)
	m.await(m.store.Sync)
	copied := m.place(runs[7].Run)
	m.flip(copied.path, copied.end-10)
	disktest.CheckRun(t, m, runs[7].Run)
	if m.store.Stats().Damage != 1 {
		t.Fatal("the read didn't meet the damage")
	}
}

func TestUnreadableFileComesBack(t *testing.T) {
	var broken atomic.Bool
	m := newMachine(t, withScrub, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, logSuffix) && broken.Load() {
			return syscall.EIO
		}
		return nil
	}))
	log := disktest.NewLog(1)
	log.Fill(t, m, 200)
	broken.Store(true)
	m.eventually("nothing is held", func() bool { return disktest.Holds(m, nil) })
	m.store.Drop(floorsAt(0))
	broken.Store(false)
	m.eventually("all is held again", func() bool { return disktest.Holds(m, log.Runs) })
	log.Check(t, m, log.Runs)
}

func TestDamagedCheckpoint(t *testing.T) {
	for _, finder := range []string{"load", "scrub", "restart"} {
		m := newMachine(t, func(m *machine) {
			if finder == "scrub" {
				withScrub(m)
			}
		})
		save := func() { m.await(func(done func()) { m.store.SaveCheckpoint(3, 10, []byte("state"), done) }) }
		save()
		m.flip(m.files(checkpointsDir, "")[0], 9)
		switch finder {
		case "scrub":
			m.eventually("the scrub finds it", func() bool { return m.store.Checkpointed(3) == 0 })
		case "restart":
			if m.restart(); m.store.Checkpointed(3) != 0 {
				t.Fatal("Open trusted a damaged checkpoint")
			}
		}
		if disktest.LoadCheckpoint(t, m, 3) != nil || m.store.Checkpointed(3) != 0 {
			t.Fatalf("%s: a damaged checkpoint was served", finder)
		}
		if save(); string(disktest.LoadCheckpoint(t, m, 3)) != "state" {
			t.Fatalf("%s: the new checkpoint is missing", finder)
		}
	}
}

func TestDamagedRaftLog(t *testing.T) {
	m := newMachine(t)
	var history [][]byte
	for i := range 12 {
		history = append(history, fmt.Appendf(nil, "item %d", i))
		m.await(func(done func()) { m.store.SaveRaft(history[i], i == 4, done) })
		if i == 2 || i == 8 {
			m.restart() // Moves the items so far into a table.
		}
	}
	m.stop()
	sound := m.fs.(*vfs.MemFS)
	for _, path := range m.files(raftDir, "") {
		m.fs = sound
		for round, size := 0, len(m.contents(path)); round < 20; round++ {
			m.fs = sound.CrashClone(vfs.CrashCloneCfg{})
			if round == 0 || size == 0 {
				m.must(m.root().remove(path))
			} else {
				m.flip(path, m.rng.IntN(size))
			}
			m.start()
			got, first := m.store.RaftLog(), 0
			if len(got) > 0 && bytes.Equal(got[0], history[4]) {
				first = 4
			}
			if !slices.EqualFunc(got, history[first:first+len(got)], bytes.Equal) {
				t.Fatalf("damage to %s left %q, which the log never was", path, got)
			}
			m.await(func(done func()) { m.store.SaveRaft([]byte("next"), false, done) })
			m.restart()
			if want := append(got, []byte("next")); !slices.EqualFunc(m.store.RaftLog(), want, bytes.Equal) {
				t.Fatalf("after damage to %s, the log is %q, want %q", path, m.store.RaftLog(), want)
			}
			m.stop()
		}
	}
}

// Pebble loses the table that has a replacement, and keeps the item after it, whose
// number happens to follow on from the items that were replaced.
func TestRaftLogWithAHoleIsNotUsed(t *testing.T) {
	m := newMachine(t)
	save := func(item string, replace bool) {
		m.await(func(done func()) { m.store.SaveRaft([]byte(item), replace, done) })
	}
	save("old", false)
	db := m.store.raft.db.db
	old, closer, err := db.Get(raftKey(0))
	m.must(err)
	old = bytes.Clone(old)
	m.must(closer.Close())
	save("replacement", true)
	save("next", false)
	m.must(db.Set(raftKey(0), old, nil))
	if m.restart(); len(m.store.RaftLog()) > 1 {
		t.Fatalf("the log is %q, which it never was", m.store.RaftLog())
	}
}

func TestRaftLogIsRebuiltWhileRunning(t *testing.T) {
	m := newMachine(t)
	want := [][]byte{[]byte("before"), []byte("after")}
	m.await(func(done func()) { m.store.SaveRaft(want[0], false, done) })
	m.store.raft.db.damaged.Store(true)
	m.await(func(done func()) { m.store.SaveRaft(want[1], false, done) })
	if m.PowerCut(); !slices.EqualFunc(m.store.RaftLog(), want, bytes.Equal) {
		t.Fatalf("the log is %q, want %q", m.store.RaftLog(), want)
	}
}

// A node that says its disk is damaged can't be vouched for, so a crash alone must not make it.
func TestADiskIsDamagedOnceOpenFindsHarmButNotAfterAPowerCut(t *testing.T) {
	m := newMachine(t)
	runs := fillPlaced(m, 50)
	m.PowerCut()
	if m.store.Damage() != 0 {
		t.Fatal("a power cut counts as damage")
	}
	m.stop()
	harms["cut short"](m, runs[25])
	m.start()
	if m.store.Damage() == 0 {
		t.Fatal("a file that was cut short does not count as damage")
	}
}

// The power fails at each step of the boot that finds the damage, and the next boot may find no evidence.
func TestDamageIsRememberedBeforeItsEvidenceIsErased(t *testing.T) {
	for name, harm := range map[string]func(*machine, placedRun){
		"a log file is cut short": func(m *machine, v placedRun) { harms["cut short"](m, v) },
		"a log file is missing":   func(m *machine, v placedRun) { harms["missing"](m, v) },
		"an identity":             func(m *machine, _ placedRun) { m.flip(identityNames[0], 15) },
		"a checkpoint":            func(m *machine, _ placedRun) { m.flip(m.files(checkpointsDir, "")[0], 9) },
		"the Raft log":            func(m *machine, _ placedRun) { m.flip(m.files(raftDir, ".sst")[0], 5) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			saveCheckpoint := func(done func()) { m.store.SaveCheckpoint(3, 10, []byte("state"), done) }
			m.await(saveCheckpoint)
			m.await(func(done func()) { m.store.SaveRaft([]byte("item"), false, done) })
			runs := fillPlaced(m, 30)
			m.restart() // Moves the item into a table.
			m.stop()
			harm(m, runs[5])
			m.must(m.root().sub(logDir).sync()) // Or a power cut would undo the harm.

			var mu sync.Mutex
			var images []vfs.FS
			mem := m.fs.(*vfs.MemFS)
			snapshot := func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					mu.Lock()
					defer mu.Unlock()
					images = append(images, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.rng}))
				}
				return nil
			}
			injecting(snapshot)(m)
			m.start()
			m.await(saveCheckpoint)
			m.stop()

			m.wrap = nil
			for i, image := range append(images, mem) {
				m.fs = image
				if m.start(); m.store.Damage() == 0 {
					t.Fatalf("a power cut at step %d of %d hid the damage", i, len(images))
				}
				if lost := m.store.LostRecords(); lost != strings.HasPrefix(name, "a log file") {
					t.Fatalf("after a power cut at step %d of %d, LostRecords is %v", i, len(images), lost)
				}
				m.stop()
			}
		})
	}
}
