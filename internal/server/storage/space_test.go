package storage

import (
	"errors"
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
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

func floorsAt(offset record.Offset) []disk.Floor {
	return slices.Repeat([]disk.Floor{{Offset: offset}}, disktest.Shards)
}

func TestDropEmptiesAQuietLog(t *testing.T) {
	m, log := newMachine(t, func(m *machine) { m.tuning.spareFor = time.Second }), disktest.NewLog(1)
	log.Fill(t, m, 210)
	m.store.Drop(floorsAt(1 << 40))
	m.eventually("every file has gone", func() bool { return len(m.files(logDir, "")) == 0 && m.store.Usage().Bytes == 0 })
	if !disktest.Holds(m, nil) || m.store.Stats().Damage > 0 {
		t.Fatal("dropped records are held, or were taken for damage")
	}
}

func TestRecordsPastAClosedEndPinNoFile(t *testing.T) {
	m := newMachine(t)
	run := disktest.NewLog(1).Next()
	m.store.Append(run)
	m.await(m.store.Sync)
	m.store.Drop(slices.Repeat([]disk.Floor{{Epoch: run.Epoch + 1, Offset: run.First}}, disktest.Shards))
	m.eventually("the file has gone", func() bool { return len(m.files(logDir, "")) == 0 })
}

func TestDropClosesAnAgingFile(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.tuning.minFileAge = 0 })
	runs := fillPlaced(m, 6)
	m.store.Drop([]disk.Floor{{Offset: runs[0].End()}})
	m.eventually("the file is closed", func() bool { return len(m.files(logDir, sidecarSuffix)) == 1 })
	disktest.CheckRun(t, m, runs[5].Run)
}

// Reads race with rotation, the saving of sidecars and deletion.
func TestReadsWhileFilesComeAndGo(t *testing.T) {
	m, log := newMachine(t, withScrub), disktest.NewLog(1)
	for round := range record.Offset(100) {
		log.Fill(t, m, 40)
		floor := max(round, 5)*15 - 75
		m.store.Drop(floorsAt(floor))
		for range 40 {
			run := log.Runs[len(log.Runs)-1-m.rng.IntN(min(len(log.Runs), 600))]
			if !disktest.Serves(t, m, run) && run.First >= floor {
				t.Fatalf("lost offset %d, with the floor at %d", run.First, floor)
			}
		}
	}
	if m.store.Stats().Damage > 0 {
		t.Fatal("a race was taken for damage")
	}
}

func TestExcess(t *testing.T) {
	const limit = 100 << 10
	for _, twice := range []bool{false, true} {
		m, log := newMachine(t, func(m *machine) { m.maxBytes = limit }), disktest.NewLog(1)
		written := make(map[logfile.Segment]record.Ranges)
		var again []record.Run
		for i := range 600 {
			run := log.Next()
			segment, span := logfile.Segment{Shard: run.Shard, Epoch: run.Epoch}, record.Range{From: run.First, To: run.End()}
			if isNew := slices.Equal(written[segment].Gaps(span), record.Ranges{span}); isNew || twice {
				m.store.Append(run)
				written[segment] = written[segment].Add(span)
				if !isNew {
					again = append(again, run)
				}
			}
			if i%20 == 19 {
				m.await(m.store.Sync)
			}
		}
		m.restart()
		floors := floorsAt(0)
		for shard, floor := range m.store.Usage().Excess {
			floors[shard] = floor
		}
		if m.store.Usage().Excess == nil {
			t.Fatal("the log is within its limit")
		}
		m.store.Drop(floors)
		m.eventually("there is no excess", func() bool { return m.store.Usage().Excess == nil })

		// A second copy of a record is no history, so the log may be over its limit by those alone.
		var second uint64
		for _, run := range again {
			for i, r := range run.Records {
				if m.store.Held(run.Shard, run.Epoch).Has(run.First + record.Offset(i)) {
					second += uint64(len(r))
				}
			}
		}
		if size := m.store.Usage().Bytes; size > limit+second || size < limit/2 {
			t.Fatalf("%d bytes are left, of which %d are second copies, with a limit of %d", size, second, limit)
		}
	}
}

func TestFullHasHysteresis(t *testing.T) {
	mem := vfs.NewMem()
	s := newSpace(directory{mem, "/"}, discard, nil)
	for _, step := range []struct {
		freeMB        uint64
		full, ballast bool
	}{{5000, false, true}, {1100, false, true}, {1000, true, true}, {1100, true, true}, {10, true, false}, {1100, true, false}, {1400, false, true}} {
		mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: step.freeMB << 20})
		s.poll()
		if _, err := mem.Stat(ballastName); s.usage().Full != step.full || (err == nil) != step.ballast {
			t.Fatalf("%+v: full is %t, and the ballast gives %v", step, s.usage().Full, err)
		}
	}
}

func TestBallastMakesRoom(t *testing.T) {
	for _, path := range []string{logDir, checkpointsDir, raftDir} {
		var full, hopeless atomic.Bool
		var refusals atomic.Int64
		mem := vfs.NewCrashableMem()
		mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
		m := newMachine(t, func(m *machine) { m.fs = mem }, injecting(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ballastName) {
				full.Store(hopeless.Load())
			}
			if writes := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt; writes && strings.Contains(op.Path, "/"+path+"/") && full.Load() {
				refusals.Add(1)
				return syscall.ENOSPC
			}
			return nil
		}))
		log := disktest.NewLog(1)
		writeAll := func(done func()) {
			m.store.Append(log.Next())
			m.store.Sync(done)
			m.store.SaveCheckpoint(0, 1, []byte("state"), done)
			m.store.SaveRaft([]byte("map"), false, done)
		}
		full.Store(true)
		writeAll(func() {})
		for range 3 {
			m.Step()
		}
		if log.Check(t, m, log.Runs); !m.store.Usage().Full {
			t.Fatalf("%s ran out of space, but the disk isn't full", path)
		}

		// With no room even without the ballast, the write waits, and is not confirmed.
		hopeless.Store(true)
		full.Store(true)
		before := refusals.Load()
		writeAll(func() {})
		m.eventually("the write has been tried many times", func() bool { return refusals.Load() > before+20 })
		if len(m.posted) > 2 || len(m.failures) > 0 {
			t.Fatalf("with no room in %s, %d of 3 writes were confirmed and %d failed", path, len(m.posted), len(m.failures))
		}
		hopeless.Store(false)
		full.Store(false)
		for range 3 {
			m.Step()
		}
		log.Check(t, m, log.Runs)

		// Close ends the wait, and says why the write was never made.
		hopeless.Store(true)
		full.Store(true)
		before = refusals.Load()
		writeAll(func() {})
		m.eventually("the write has been tried", func() bool { return refusals.Load() > before })
		if err := m.store.Close(); err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) || !errors.Is(<-m.failures, err) {
			t.Fatalf("with no room in %s, Close gave %v", path, err)
		}
	}
}
