package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A recycler writes batches of one size, so that a recycled file's old batches lie just where its new ones would.
type recycler struct {
	*machine
	// shared is held to change runs, which has what was confirmed, and floor.
	shared sync.Mutex
	runs   []placedRun
	floor  record.Offset
}

const firstRecycled = 1 << 14 // From here on, offsets take three bytes.

func newRecycler(t *testing.T, configure ...func(*machine)) *recycler {
	return &recycler{machine: newMachine(t, configure...)}
}

func payloadAt(offset record.Offset) []byte { return fmt.Appendf(nil, "%3000d.", offset) }

func runAt(offset record.Offset) record.Run {
	return record.Run{Epoch: 1, First: offset, Records: []record.Record{record.New(record.Event, "s", record.Origin{}, false, payloadAt(offset))}}
}

func (r *recycler) next() record.Offset { return record.Offset(firstRecycled + len(r.runs)) }

func (r *recycler) write(batches int) {
	r.t.Helper()
	for range batches {
		run := runAt(r.next())
		r.store.Append(run)
		r.await(r.store.Sync)
		placed := r.place(run)
		r.shared.Lock()
		r.runs = append(r.runs, placed)
		r.shared.Unlock()
	}
}

// batchesPerFile fill a file of smallTuning.
const batchesPerFile = 6

// dropAll fills some files, and has retention pass all that has been written.
func (r *recycler) dropAll(files int) {
	r.t.Helper()
	r.write(files*batchesPerFile - len(r.runs)%batchesPerFile)
	r.eventually("the last file is closed", func() bool { return r.store.records.live.active.Load() == nil })
	r.shared.Lock()
	r.floor = r.next()
	r.shared.Unlock()
	r.store.Drop([]disk.Floor{{Epoch: 1, Offset: r.floor}})
	r.eventually("the log is empty", func() bool { return len(r.files(logDir, logSuffix)) == 0 })
	r.awaitWalk()
}

// awaitWalk waits until the janitor has begun and ended a walk.
func (m *machine) awaitWalk() {
	m.t.Helper()
	walks := m.store.walks.Load()
	m.eventually("the janitor has walked", func() bool { return m.store.walks.Load() >= walks+2 })
}

// beginInSpare leaves a spare, and an active file with so many new batches and then old ones.
func (r *recycler) beginInSpare(batches int) {
	r.t.Helper()
	r.dropAll(2)
	r.write(batches)
	if active := r.contents(r.runs[len(r.runs)-1].path); !r.hasDropped(active) || len(r.files(logDir, freeSuffix)) != 1 {
		r.t.Fatalf("no file was recycled: the log has %v", r.files(logDir, ""))
	}
}

func (r *recycler) hasDropped(b []byte) bool {
	return slices.ContainsFunc(r.runs, func(run placedRun) bool { return run.First < r.floor && bytes.Contains(b, payloadAt(run.First)) })
}

func (r *recycler) awaitErasure() {
	r.t.Helper()
	r.eventually("no file has a dropped event", func() bool { return !r.hasDropped(filesUnder(r.root())) })
	r.wantRetained()
}

func (r *recycler) wantRetained() {
	r.t.Helper()
	for _, run := range r.runs[r.floor-firstRecycled:] {
		disktest.CheckRun(r.t, r.machine, run.Run)
	}
	if r.store.Damage() != 0 || r.store.Stats().Damage != 0 {
		r.t.Fatal("old bytes were taken for damage")
	}
}

func (r *recycler) cutPower() {
	r.fs = r.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	r.restart()
}

func TestAPowerCutNeverShowsARecycledFilesOldBatches(t *testing.T) {
	t.Parallel()
	type crash struct {
		fs        vfs.FS
		confirmed int
		floor     record.Offset
	}
	var crashes []crash
	var reuses int
	var cutting sync.Mutex
	var r *recycler
	rng := rand.New(rand.NewPCG(1, 2))
	started := newRecycler(t, injecting(func(op errorfs.Op) error {
		cutting.Lock()
		defer cutting.Unlock()
		if r == nil || op.Kind.ReadOrWrite() != errorfs.OpIsWrite || op.Kind == errorfs.OpFileClose {
			return nil
		}
		if op.Kind == errorfs.OpReuseForWrite {
			reuses++
		}
		r.shared.Lock()
		defer r.shared.Unlock()
		crashes = append(crashes, crash{r.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}), len(r.runs), r.floor})
		return nil
	}))
	cutting.Lock()
	r = started
	cutting.Unlock()
	for range 3 {
		r.dropAll(2)
	}
	r.write(2)
	r.stop()
	if reuses != 5 {
		t.Fatalf("%d files were recycled, want 5", reuses)
	}
	for _, c := range crashes {
		m := newMachine(t, func(m *machine) { m.fs = c.fs })
		for _, run := range r.runs[:c.confirmed] {
			if run.First >= c.floor {
				disktest.CheckRun(t, m, run.Run)
			}
		}
		for _, f := range m.store.records.catalog.list() {
			for _, e := range m.store.records.catalog.spansOf(f) {
				for offset := e.offset; offset < e.end(); offset++ {
					if want := r.runs[offset-firstRecycled].path; filepath.Base(want) != f.logName {
						t.Errorf("offset %d was written to %s, and is found in %s", offset, want, f.logName)
					}
				}
			}
		}
		m.stop()
		if found, err := Verify(m.dir, m.fs, func(record.ShardID, record.Entry) {}); m.store.Stats().Damage != 0 || err != nil || len(found) > 0 {
			t.Fatalf("a power cut passed for damage: Open found %d, and Verify %v, %v", m.store.Stats().Damage, found, err)
		}
	}
}

func TestDamageInARecycledFileIsToldFromItsEnd(t *testing.T) {
	for _, finder := range []string{"scrub", "Verify", "Open"} {
		t.Run(finder, func(t *testing.T) {
			t.Parallel()
			r := newRecycler(t, withScrub)
			r.beginInSpare(3)
			victim, last := r.runs[len(r.runs)-2], r.runs[len(r.runs)-1]
			// finds works on a copy, as of a power cut, unless it is the scrub.
			finds := func(harm func(*machine)) bool {
				if finder == "scrub" {
					harm(r.machine)
					began, active := time.Now(), r.store.records.live.active.Load()
					r.eventually("the file is checked", func() bool { return active.checkedAt.Load().After(began) })
					return r.store.Damage() != 0
				}
				m := &machine{t: t, fs: r.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), dir: r.dir, tuning: r.tuning, rng: r.rng}
				harm(m)
				if finder == "Verify" {
					found, err := Verify(m.dir, m.fs, func(record.ShardID, record.Entry) {})
					m.must(err)
					return len(found) > 0
				}
				m.start()
				defer m.stop()
				disktest.CheckRun(t, m, last.Run)
				return m.store.Damage() != 0
			}
			if finds(func(m *machine) { m.flip(last.path, last.end+5000) }) {
				t.Fatal("a flip among the old bytes was taken for damage")
			}
			if !finds(func(m *machine) { m.flip(victim.path, victim.end-10) }) {
				t.Fatal("a flip in a new batch was taken for the end")
			}
		})
	}
}

func TestDroppedEventsLeaveSparesAndTails(t *testing.T) {
	short := func(free uint64) func(*recycler) {
		return func(r *recycler) {
			r.fs.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: free})
		}
	}
	for name, then := range map[string]func(*recycler){
		"tight disk": short(15 << 20),
		"full disk":  short(4 << 20),
		"power cut": func(r *recycler) {
			r.cutPower()
			r.store.Drop(nil)
		},
		"power cut that tears the first batch": func(r *recycler) {
			path := r.runs[len(r.runs)-1].path
			r.runs = r.runs[:len(r.runs)-1]
			r.flip(path, 100)
			r.cutPower()
			r.store.Drop(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRecycler(t)
			r.beginInSpare(1)
			then(r)
			r.awaitErasure()
		})
	}
}

func TestALogThatFallsIdleGivesUpItsSparesAndItsTail(t *testing.T) {
	t.Parallel()
	r := newRecycler(t, func(m *machine) { m.tuning.spareFor = 4 * time.Second })
	r.beginInSpare(1)
	r.awaitErasure()
}

func TestAStoppedStoreLeavesNoSpareAndNoTail(t *testing.T) {
	t.Parallel()
	r := newRecycler(t, onRealDisk)
	r.beginInSpare(1)
	r.stop()
	last := r.runs[len(r.runs)-1]
	if size, spares := len(r.contents(last.path)), r.files(logDir, freeSuffix); size != last.end || len(spares) > 0 {
		t.Fatalf("%d bytes of batches take %d, beside %v", last.end, size, spares)
	}
	r.start()
	r.wantRetained()
}

func TestATailStaysWhileItMayBeALastCopy(t *testing.T) {
	t.Parallel()
	r := newRecycler(t)
	r.beginInSpare(3)
	last := r.runs[len(r.runs)-1]
	sound := r.contents(last.path)
	r.flip(last.path, last.end-10)
	if disktest.Serves(t, r.machine, last.Run) {
		t.Fatal("the damage was not found")
	}
	for range 2 {
		r.store.Drop(nil)
		r.awaitWalk()
		if size := len(r.contents(last.path)); size != len(sound) {
			t.Fatalf("the file was cut from %d bytes to %d before the damage was mended", len(sound), size)
		}
		r.cutPower()
	}
	r.await(func(done func()) { r.store.Backfill(last.Run, 0, done) })
	r.await(func(done func()) { r.store.ClearDamage(r.store.Damage(), done) })
	r.store.Drop(nil)
	r.eventually("no file has a dropped event", func() bool { return !r.hasDropped(filesUnder(r.root())) })
}

func TestSparesCountAgainstTheLimitAndGiveWay(t *testing.T) {
	t.Parallel()
	const limit = 256 << 10
	r := newRecycler(t, func(m *machine) { m.maxBytes = limit })
	r.dropAll(4)
	if spares, used := r.files(logDir, freeSuffix), r.store.Usage().Bytes; len(spares) != 4 || used < 4*uint64(r.tuning.fileBytes) {
		t.Fatalf("the spares are %v, and the Store counts %d bytes", spares, used)
	}
	// Repair takes no spares, so it grows beside them.
	for i := range record.Offset(limit * 7 / 8 / 3100) {
		run := runAt(i)
		run.Shard = 1
		r.await(func(done func()) { r.store.Backfill(run, 0, done) })
	}
	r.awaitWalk()
	if size, usage := len(filesUnder(r.root().sub(logDir))), r.store.Usage(); size > limit || len(usage.Excess) > 0 {
		t.Fatalf("the log takes %d bytes of %d, and would give up %v", size, limit, usage.Excess)
	}
}

func TestAFileWithASecondNameIsNotRecycled(t *testing.T) {
	t.Parallel()
	r := newRecycler(t, onRealDisk)
	r.write(batchesPerFile)
	r.awaitWalk()
	link := filepath.Join(t.TempDir(), "copy")
	r.must(os.Link(r.root().join(r.runs[0].path), link))
	want := r.contents(r.runs[0].path)
	r.dropAll(1)
	r.write(2 * batchesPerFile)
	if got, err := os.ReadFile(link); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("somebody's copy has changed: %v", err)
	}
}

func TestALogGoesOnWithoutASpareThatHasVanished(t *testing.T) {
	t.Parallel()
	r := newRecycler(t, onRealDisk)
	r.dropAll(1)
	r.must(r.root().remove(r.files(logDir, freeSuffix)[0]))
	r.write(2)
	r.wantRetained()
}

func TestASmallLogSeldomLengthensItsFileAndHoldsLittle(t *testing.T) {
	t.Parallel()
	r := newRecycler(t, func(m *machine) { m.tuning = defaultTuning })
	lengths := make(map[int]bool)
	for range 100 {
		r.write(1)
		last := r.runs[len(r.runs)-1]
		length := len(r.contents(last.path))
		if lengths[length] = true; length > last.end+2*leastAheadBytes {
			t.Fatalf("%d bytes of batches take %d", last.end, length)
		}
	}
	if len(lengths) > 100/batchesAhead {
		t.Errorf("%d of 100 batches lengthened the file", len(lengths))
	}
	r.store.Drop([]disk.Floor{{Epoch: 2}})
	r.eventually("nothing is kept", func() bool {
		return !slices.ContainsFunc(r.files(logDir, ""), func(path string) bool { return strings.Contains(path, "-") })
	})
}
