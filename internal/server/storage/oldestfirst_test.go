package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A layout plays a cluster around a Store whose janitor and packer run. Shard 0 is busy, and each further one is quieter.
type layout struct {
	*machine
	events []event
	next   [layoutShards]record.Offset
	floors [layoutShards]disk.Floor
	steps  []string
}

const layoutShards, layoutEventBytes = 6, 1000

func (l *layout) write(bytes int) {
	l.writeTo(bytes, func() int { return min(int(l.rng.ExpFloat64()), layoutShards-1) })
}

func (l *layout) writeTo(bytes int, pick func() int) {
	for range bytes / layoutEventBytes {
		shard := pick()
		l.store.AdvanceClock(l.store.Clock() + 100*time.Millisecond)
		now, data := l.store.Clock(), make([]byte, layoutEventBytes)
		for i := range data {
			data[i] = byte(l.rng.Uint32()) // Packs would compress zeros.
		}
		r := record.Parts{Kind: record.Event, Name: "s", Fields: record.Fields(nil).WithTime(now.Milliseconds()), Data: data}.Encode()
		run := record.Run{Shard: record.ShardID(shard), Epoch: 1, First: l.next[shard], Records: []record.Record{r}}
		l.events, l.next[shard] = append(l.events, event{Run: run, written: now}), run.End()
		l.appendSynced(run)
	}
}

// restart has files, passes and packs of any size that the limit allows.
func (l *layout) restart(limit int) {
	now := l.store.Clock()
	mayBeInAPass := l.tuning.packAfter > 0 && l.store.records.catalog.fileCount() > 0
	l.stop()
	l.maxBytes, l.tuning.fileBytes = uint64(limit), 64<<10<<l.rng.IntN(5)
	l.tuning.passBytes, l.tuning.packBytes, l.tuning.packAtBytes = 64<<20, []int64{3 << 10, 32 << 10, 1 << 20}[l.rng.IntN(3)], 1<<30
	if l.tuning.packAfter = time.Duration(l.rng.IntN(2)) * time.Second; limit > 0 {
		l.tuning.fileBytes, l.tuning.passBytes = int64(limit/16), int64(limit/16)
	}
	if mayBeInAPass { // Its records are on the disk twice until a packer ends it, and a real node always has one.
		l.tuning.packAfter = time.Second
	}
	l.steps = append(l.steps, fmt.Sprintf("restart with %+v", []any{limit, l.tuning.fileBytes, l.tuning.packBytes, l.tuning.packAfter}))
	l.start()
	l.store.AdvanceClock(now + time.Duration(l.rng.IntN(2))*time.Hour)
	if l.store.Drop(slices.Clone(l.floors[:])); l.tuning.packAfter > 0 {
		l.eventually("the log is packed", func() bool { return l.store.records.catalog.fileCount() == 0 })
	}
}

// replaceDisk repairs a new one, newest first. Some shards begin only when the others have finished.
func (l *layout) replaceDisk() {
	l.steps = append(l.steps, "replace the disk")
	now, late := l.store.Clock(), l.rng.IntN(1<<layoutShards)
	l.stop()
	l.must(l.fs.RemoveAll(l.dir))
	l.start()
	l.store.AdvanceClock(now)
	for turn := range 2 {
		for _, e := range slices.Backward(l.events) {
			if late>>e.Shard&1 == turn && e.First >= l.floors[e.Shard].Offset {
				l.backfill(e.Run, l.store.Clock()-e.written)
			}
		}
	}
	l.store.Drop(slices.Clone(l.floors[:]))
}

// obey raises the floors as the Store asks, until it has kept to its limit.
func (l *layout) obey() {
	limit := int(l.maxBytes)
	l.eventually(fmt.Sprint("the log is near its limit, after ", l.steps), func() bool {
		walks := l.store.walks.Load()
		l.eventually("the log is measured", func() bool { return l.store.walks.Load() > walks+1 })
		usage, before := l.store.Usage(), l.floors
		for shard, floor := range usage.Excess {
			l.floors[shard] = l.floors[shard].Raise(floor.Epoch, floor.Offset)
		}
		if l.floors != before {
			l.check(limit)
			l.store.Drop(slices.Clone(l.floors[:]))
		}
		return usage.LogBytes <= uint64(limit+limit/6)
	})
}

func (l *layout) check(limit int) {
	var kept, older int
	for _, e := range l.events {
		if e.First >= l.floors[e.Shard].Offset {
			kept += len(e.Records[0])
		} else {
			older = kept
		}
	}
	// Small packs and their tables take a fifth more than their records.
	if older > limit/4 || kept < limit*6/10 {
		l.t.Fatalf("%d%% of the limit is kept, and %d%% is older than an event that has gone, after %q", 100*kept/limit, 100*older/limit, l.steps)
	}
}

func TestTheLimitDropsNothingWhileSomethingMuchOlderStays(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := &layout{machine: newMachine(t, func(m *machine) {
				m.rng, m.tuning.gatherBytes, m.tuning.tick = rand.New(rand.NewPCG(seed, 0)), 1<<20, 5*time.Millisecond
			})}
			l.restart(0)
			l.write(1500 << 10)
			if l.rng.IntN(3) == 0 {
				l.replaceDisk()
			}
			l.restart(0)
			for _, limit := range []int{1 << 20, 400 << 10} {
				l.restart(limit)
				for range 8 {
					l.obey()
					if l.write(limit / 16); l.rng.IntN(8) == 0 {
						l.obey()
						l.replaceDisk()
					}
				}
			}
			for _, e := range l.events {
				if e.First >= l.floors[e.Shard].Offset {
					disktest.CheckRun(t, l, e.Run)
				}
			}
		})
	}
}

// inOnePass packs all that write appends together, and restarts with a limit.
func inOnePass(t *testing.T, limit uint64, write func(*layout), configure ...func(*machine)) *layout {
	l := &layout{machine: newMachine(t, append(configure, func(m *machine) { m.tuning.fileBytes = 64 << 20 })...)}
	write(l)
	l.stop()
	l.tuning.packAfter, l.tuning.passBytes, l.tuning.packBytes, l.tuning.packAtBytes = time.Millisecond, 64<<20, 16<<20, 1
	l.start()
	l.store.AdvanceClock(50 * time.Hour)
	l.awaitPacks()
	l.stop()
	l.maxBytes = limit
	return l
}

func TestTheLimitDropsAnOldBurstBeforeANewerTrickle(t *testing.T) {
	l := inOnePass(t, 1000<<10, func(l *layout) {
		l.writeTo(1000<<10, func() int { return 0 })
		l.writeTo(400<<10, func() int { return 1 })
	})
	l.start()
	l.store.Drop(nil)
	if l.obey(); l.floors[1].Offset > 0 {
		t.Fatalf("%d of the newer events have gone", l.floors[1].Offset)
	}
}

func TestTheLimitWaitsForRoomRatherThanEmptyAShard(t *testing.T) {
	d := &smallDisk{FS: vfs.NewMem(), free: smallDiskBytes}
	l := inOnePass(t, 500<<10, func(l *layout) { l.write(1000 << 10) }, func(m *machine) { m.fs = d })
	d.exhaust()
	l.start()
	l.store.Drop(nil)
	l.eventually("the janitor has tried", func() bool { return l.store.walks.Load() > 5 })
	if excess := l.store.Usage().Excess; len(excess) > 0 {
		t.Fatalf("it gives up %v", excess)
	}
	d.setFree(smallDiskBytes / 2)
	l.obey()
}

// The oldest file is a third of the log, and the disk has no room for a copy of it.
func TestTheLimitMakesRoomOnADiskThatCannotSplitAFile(t *testing.T) {
	if knownbug.Expect(t, "limit-needs-room-to-split", `nothing is given up`) {
		return
	}
	d := &smallDisk{FS: vfs.NewMem(), free: smallDiskBytes}
	l := &layout{machine: newMachine(t, func(m *machine) { m.fs, m.tuning.fileBytes = d, 400<<10 })}
	l.write(1200 << 10)
	l.stop()
	l.maxBytes = 1200 << 10
	d.exhaust()
	d.setFree(300 << 10)
	l.start()
	l.store.Drop(nil)
	l.eventually("the janitor has tried", func() bool { return l.store.walks.Load() > 5 })
	if len(l.store.Usage().Excess) == 0 {
		t.Fatal("nothing is given up")
	}
}

// A repaired disk dates what it copies by these ages.
func TestTheAgesInALargeFileDiffer(t *testing.T) {
	if knownbug.Expect(t, "repair-dates-by-whole-files", `the same age`) {
		return
	}
	l := &layout{machine: newMachine(t, func(m *machine) { m.tuning.fileBytes = 64 << 20 })}
	l.writeTo(600*layoutEventBytes, func() int { return 0 })
	if first, last := l.store.Age(0, 1, 0), l.store.Age(0, 1, 599); first-last < 30*time.Second {
		t.Fatal("records from a minute apart have the same age")
	}
}
