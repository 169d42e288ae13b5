package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	historyShards = 4
	historyLimit  = 512 << 10
)

// A history plays the rest of a cluster around one Store that has a limit on retained
// bytes: it writes events, repairs those that the Store missed, and obeys its Excess.
type history struct {
	*machine
	// events is in order of writing. The shards take turns, so an event's place gives its position.
	events   []event
	horizons [historyShards]disk.Floor
	epoch    record.Epoch
	// now is the peers' clock.
	now time.Duration
	// wrongClocks lets repair give any age, and the files' numbers shift.
	wrongClocks bool
	// dead is set once the log has had bytes that are no history, which may keep it over its limit.
	dead bool
	// kept is what Keep was given, if it was called.
	kept []bool
}

func newHistory(t *testing.T, seed uint64) *history {
	return &history{epoch: 1, machine: newMachine(t, func(m *machine) {
		m.rng, m.tuning.fileBytes, m.tuning.tick = rand.New(rand.NewPCG(seed, 0)), historyLimit/16, time.Hour
	})}
}

type event struct {
	record.Run
	written time.Duration
	held    bool
}

func (h *history) retains(e event) bool { return e.First >= h.horizons[e.Shard].Offset }

// write writes up to n events. Each shard's have a different size.
func (h *history) write(n int, held bool) {
	for range h.rng.IntN(n) + 1 {
		shard, offset := len(h.events)%historyShards, len(h.events)/historyShards
		r := record.New(record.Event, "s", record.Origin{}, false, make([]byte, 400+400*shard))
		run := record.Run{Shard: record.ShardID(shard), Epoch: h.epoch, First: record.Offset(offset), Records: []record.Record{r}}
		h.events = append(h.events, event{run, h.now, held})
		if held {
			h.appendSynced(run)
			h.trim()
		}
		h.pass(time.Second)
	}
}

func (h *history) pass(d time.Duration) {
	h.now = max(h.now+d, h.store.Clock())
	h.store.AdvanceClock(h.now)
}

// repair copies up to n of the events that the Store lacks, newest first.
func (h *history) repair(n int) {
	for i, e := range slices.Backward(h.events) {
		if e.held || !h.retains(e) || n == 0 {
			continue
		}
		age := h.now - e.written
		if h.wrongClocks {
			age = []time.Duration{0, age, age + time.Hour, time.Duration(h.rng.Int64N(int64(h.now)))}[h.rng.IntN(4)]
		}
		h.backfill(e.Run, age)
		h.events[i].held, n = true, n-1
		h.trim()
	}
}

// shiftFiles adds d to the number of each of a stopped machine's log files.
func (m *machine) shiftFiles(d time.Duration) {
	for _, suffix := range []string{logSuffix, sidecarSuffix} {
		for _, path := range m.files(logDir, suffix) {
			id, _ := parseFileName(strings.TrimPrefix(path, logDir+"/"), suffix)
			id.number = uint64(max(int64(id.number)+d.Microseconds(), 0))
			m.must(m.fs.Rename(m.root().join(path), m.root().sub(logDir).join(id.stem()+suffix)))
		}
	}
}

func (h *history) restart() {
	h.stop()
	if h.wrongClocks {
		h.shiftFiles(time.Duration(h.rng.IntN(49)-24) * time.Hour)
	}
	h.start()
	h.epoch++
	h.pass(time.Duration(h.rng.IntN(3)) * time.Hour)
	h.drop()
}

func (h *history) replaceDisk() {
	h.stop()
	h.fs = vfs.NewCrashableMem()
	h.start()
	for i := range h.events {
		h.events[i].held = false
	}
	h.restart()
}

// drop does at once what the janitor would do with the horizons.
func (h *history) drop() {
	floors := slices.Clone(h.horizons[:])
	h.store.records.floors.Store(&floors)
	h.store.records.drop(floors)
}

// trim moves the horizons as far as the Store asks, and checks what is left.
func (h *history) trim() {
	before := h.horizons
	size, excess, _ := h.store.records.measure(historyLimit)
	if files := len(h.store.records.catalog.list()); !h.dead && (size > historyLimit*5/4 || files > 100) {
		h.t.Fatalf("the log has %d%% of its limit, in %d files", 100*size/historyLimit, files)
	}
	for shard, floor := range excess {
		h.horizons[shard] = h.horizons[shard].Raise(floor.Epoch, floor.Offset)
	}
	if h.horizons == before {
		return
	}
	h.drop()
	var bytes int
	var counts [historyShards]int
	for _, e := range h.events {
		if h.retains(e) {
			counts[e.Shard]++
			if e.held && (h.kept == nil || h.kept[e.Shard]) {
				bytes += len(e.Records[0])
			}
		}
	}
	// The limit also counts the framing and the index, which are a twentieth here.
	if bytes < historyLimit*7/10 {
		h.t.Fatalf("the records that are left fill %d%% of the limit", 100*bytes/historyLimit)
	}
	if fair := historyLimit / 1000 / historyShards; !h.wrongClocks && slices.Min(counts[:]) < fair*7/10 {
		h.t.Fatalf("the shards have %v events left, and the limit has room for %d each", counts, fair)
	}
}

// With true ages, each shard keeps its share of the limit. With any ages, they keep it between them.
func TestTheLimitLeavesMostOfItselfWhateverHappens(t *testing.T) {
	for seed := range uint64(30) {
		wrongClocks := seed%2 == 1
		t.Run(fmt.Sprintf("seed %d, wrong clocks %t", seed, wrongClocks), func(t *testing.T) {
			h := newHistory(t, seed)
			h.wrongClocks = wrongClocks
			steps := []func(){
				func() { h.write(20, true) },
				func() { h.write(300, true) },
				func() { h.write(300, true) },
				func() { h.write(8, false); h.repair(8) },
				func() { h.write(400, false); h.epoch++ },
				func() { h.repair(h.rng.IntN(100)) },
				func() { h.repair(len(h.events)) },
				func() { h.pass(time.Duration(h.rng.IntN(48)) * time.Hour) },
				h.restart,
			}
			for range 60 {
				if h.rng.IntN(30) == 0 {
					h.replaceDisk()
				}
				steps[h.rng.IntN(len(steps))]()
			}
		})
	}
}

// damage flips a bit in every few kilobytes of the log, and has the Store find that.
func (h *history) damage() {
	h.stop()
	for _, path := range h.files(logDir, logSuffix) {
		contents := h.contents(path)
		for at := h.rng.IntN(4 << 10); at < len(contents); at += 1 + h.rng.IntN(8<<10) {
			contents[at] ^= 1
		}
		h.overwrite(path, contents)
	}
	h.start()
	for _, f := range h.store.records.catalog.list() {
		h.store.records.reindex(f, f.generation, logfile.ErrDamaged)
	}
	for i, e := range h.events {
		h.events[i].held = len(h.store.Held(e.Shard, e.Epoch).Gaps(record.Range{From: e.First, To: e.End()})) == 0
	}
	h.dead = true
	h.drop()
}

// Damaged bytes take room until their files go, and so do repair's copies of them.
func TestDamagedRecordsAreNoHistory(t *testing.T) {
	for seed := range uint64(5) {
		h := newHistory(t, seed)
		for range 4 {
			h.write(600, true)
			h.damage()
			h.repair(len(h.events))
		}
	}
}

// Files that could not be read for a while come back, though repair has copied their records.
func TestRecordsThatAreHeldTwiceCountOnce(t *testing.T) {
	for seed := range uint64(5) {
		h := newHistory(t, seed)
		for range 3 {
			h.write(600, true)
		}
		h.dead = true
		for i := range h.events {
			if e := h.events[i]; h.retains(e) {
				h.backfill(e.Run, h.now-e.written)
				h.trim()
			}
		}
		for range 3 {
			h.write(600, true)
		}
	}
}

// The node has been a home of all four shards, and is now one of two at a time.
func TestRecordsOfShardsThatAreNotKeptAreNoHistory(t *testing.T) {
	h := newHistory(t, 0)
	h.dead = true
	for round := range 8 {
		h.kept = []bool{true, round%2 == 0, round%2 == 1, false}
		h.store.Keep(h.kept)
		h.write(1000, true)
	}
	if h.horizons[0].Offset == 0 || h.horizons[3].Offset > 0 {
		t.Fatalf("the horizons are %v", h.horizons)
	}
}

// The first file has records from before and after an absence, and the repaired ones between them make up the rest.
func TestTheLogStaysOverItsLimitRatherThanLoseMostOfItsHistory(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.maxBytes = 64 << 10 })
	m.appendSynced(kilobyteAt(1, 0))
	m.appendSynced(kilobyteAt(3, 101))
	gap := record.Run{Epoch: 2, First: 1, Records: slices.Repeat(kilobyteAt(2, 1).Records, 100)}
	m.backfill(gap, 0)
	m.restart()
	if excess := m.store.Usage().Excess; len(excess) > 0 {
		t.Fatalf("no file can go without nearly all the records, but the excess is %v", excess)
	}
}

// A busier node keeps moving the horizon of the shard that the two share. That frees
// nothing here, since each file also has a record of a quiet shard.
func TestAQuietShardDoesNotKeepTheLogOverItsLimit(t *testing.T) {
	const limit = 256 << 10
	m := newMachine(t, func(m *machine) { m.tuning.fileBytes, m.tuning.tick = limit/16, time.Hour })
	h := &history{machine: m}
	for offset := range 1000 {
		m.appendSynced(kilobyteAt(1, offset))
		if offset%10 == 0 {
			quiet := kilobyteAt(1, offset/10)
			quiet.Shard = 1
			m.appendSynced(quiet)
		}
		h.horizons[0] = h.horizons[0].Raise(1, record.Offset(max(offset-50, 0)))
		size, excess, _ := m.store.records.measure(limit)
		if size > limit*5/4 {
			t.Fatalf("the log has %d%% of its limit, and the excess is %v", 100*size/limit, excess)
		}
		for shard, floor := range excess {
			h.horizons[shard] = h.horizons[shard].Raise(floor.Epoch, floor.Offset)
		}
		h.drop()
		m.store.records.compactAt = time.Time{}
		m.store.records.compact(limit, h.horizons[:])
	}
	if lost := h.horizons[1].Offset; lost > 82 {
		t.Fatalf("the quiet shard has lost %d records of 100, and the limit has room for about 21", lost)
	}
}

// As above. The quiet shard's 100 kB and the busy one's 50 fit the limit together, so neither should lose any more.
func TestTheLimitLeavesMostOfItselfThoughAnotherNodeTrims(t *testing.T) {
	const limit = 256 << 10
	m := newMachine(t, func(m *machine) { m.tuning.fileBytes, m.tuning.tick = limit/16, time.Hour })
	h := &history{machine: m}
	for offset := range 1000 {
		m.appendSynced(kilobyteAt(1, offset))
		if offset%10 == 0 {
			quiet := kilobyteAt(1, offset/10)
			quiet.Shard = 1
			m.appendSynced(quiet)
		}
		h.horizons[0] = h.horizons[0].Raise(1, record.Offset(max(offset-50, 0)))
		h.drop()
		m.store.records.compactAt = time.Time{}
		m.store.records.compact(limit, h.horizons[:])
		_, excess, _ := m.store.records.measure(limit)
		for shard, floor := range excess {
			h.horizons[shard] = h.horizons[shard].Raise(floor.Epoch, floor.Offset)
		}
	}
	if lost := h.horizons[1].Offset; lost > 0 {
		t.Errorf("the limit took %d records of the quiet shard", lost)
	}
}

// BenchmarkMeasure measures a log of 50,000 files, each with records of every shard.
// Meanwhile it asks what each shard holds, as a turn may, and reports the longest that this took.
func BenchmarkMeasure(b *testing.B) {
	const files, shards, spanRecords, spanBytes = 50_000, 64, 1000, 1 << 20
	const size = files * shards * spanBytes
	l := new(recordLog)
	l.catalog.init()
	var f *file
	var sum logfile.Summary
	for i := range record.Offset(files) {
		f, sum = newFile(fileID{number: uint64(i)}), logfile.Summary{}
		for shard := range record.ShardID(shards) {
			offsets := record.Range{From: i * spanRecords, To: (i + 1) * spanRecords}
			sum.Spans = append(sum.Spans, logfile.Span{Segment: logfile.Segment{Shard: shard, Epoch: 1}, Range: offsets, Bytes: spanBytes, Tables: 1})
		}
		l.catalog.addFile(f)
		l.catalog.replace(f, sum, shards*spanBytes)
	}
	run := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			var finished atomic.Bool
			var longest time.Duration
			var asking sync.WaitGroup
			asking.Go(func() {
				for !finished.Load() {
					began := time.Now()
					for shard := range record.ShardID(shards) {
						l.catalog.held(shard, 1)
					}
					longest = max(longest, time.Since(began))
					time.Sleep(100 * time.Microsecond)
				}
			})
			for b.Loop() {
				work()
			}
			finished.Store(true)
			asking.Wait()
			b.ReportMetric(longest.Seconds()*1000, "longest-turn-ms")
		})
	}
	run("a file over the limit", func() { l.measure(size - 1) })
	run("twice the limit", func() { l.measure(size / 2) })
	floors := slices.Repeat([]disk.Floor{{Epoch: 1, Offset: files / 2 * spanRecords}}, shards)
	l.floors.Store(&floors)
	run("twice the limit, and half is below the floors", func() { l.measure(size / 2) })
	run("save the newest file's sidecar", func() { l.catalog.replace(f, sum, shards*spanBytes) })
}
