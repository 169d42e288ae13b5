package storage

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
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

var purgedStreams = []string{"keep/a", "keep/b", "short/a", "short/b"}

const purgedRecords = 400

// eventAt goes round purgedStreams. Its payload can't be compressed, so it can be looked for in files.
func eventAt(offset record.Offset) record.Record {
	payload := sha256.Sum256(fmt.Append(nil, offset))
	return record.New(record.Event, purgedStreams[int(offset)%len(purgedStreams)], record.Origin{Producer: 1, Sequence: 1}, false, payload[:])
}

func (m *machine) appendEvents(from, to record.Offset) {
	for offset := from; offset < to; offset++ {
		m.store.Append(record.Run{Epoch: 1, First: offset, Records: []record.Record{eventAt(offset)}})
	}
	m.await(m.store.Sync)
}

// someRemoval removes all of short/, and the first half of keep/b.
var someRemoval = &record.Removal{
	Floors: record.Floors{{}, {Prefix: "short/", Offset: purgedRecords}}, Purged: purgedRecords + 1,
	Trims: map[string]record.Trim{"keep/b": {Before: purgedRecords / 2, At: purgedRecords}},
	EndOf: func(record.Epoch) (record.Offset, bool) { return math.MaxUint64, true },
}

func (m *machine) readAll(filter record.Filter) []record.Entry {
	m.t.Helper()
	var all []record.Entry
	for q := (record.Query{Epoch: 1, Range: record.Range{To: purgedRecords}, Filter: filter, MaxRecords: 7, MaxBytes: 1 << 20}); q.Range.From < q.Range.To; {
		page := disktest.Read(m.t, m, q)
		if page.Next == q.Start() {
			m.t.Fatalf("a read of %v got nowhere at %d", filter, page.Next)
		}
		all, q = append(all, page.Entries...), q.Rest(page.Next)
	}
	return all
}

// checkSurvivors wants a record at every offset: the event, or else what may be left of a removed one.
func (m *machine) checkSurvivors() {
	m.t.Helper()
	all := m.readAll(record.Filter{})
	for offset := range record.Offset(purgedRecords) {
		want, got := record.Entry{Offset: offset, Record: eventAt(offset)}, all[offset]
		if got.Offset != offset || !bytes.Equal(got.Record, want.Record) && (got.Record.Kind() != record.Removed || !someRemoval.Removes(want)) {
			m.t.Fatalf("offset %d has %v", offset, got)
		}
	}
	for i, stream := range purgedStreams {
		if left := m.readAll(record.Filter{Class: record.Stream, Name: stream}); int(left[len(left)-1].Offset) != purgedRecords-len(purgedStreams)+i {
			m.t.Fatalf("%s has lost its head: %v", stream, left)
		}
	}
}

// filesUnder returns all that the files in a directory and below it have.
func filesUnder(d directory) (all []byte) {
	names, _ := d.fs.List(d.path)
	for _, name := range names {
		if info, err := d.fs.Stat(d.join(name)); err == nil && info.IsDir() {
			all = append(all, filesUnder(d.sub(name))...)
		} else if b, err := d.readFile(name); err == nil {
			all = append(all, b...)
		}
	}
	return all
}

func (m *machine) awaitPurge() {
	m.t.Helper()
	m.store.Drop(nil)
	m.store.Remove(0, someRemoval)
	isLeft := func(e record.Entry) bool { return e.Record.Kind() == record.Event && someRemoval.Removes(e) }
	m.eventually("the removed events are in no file", func() bool {
		files := filesUnder(m.root())
		for offset := range record.Offset(purgedRecords) {
			if e := (record.Entry{Offset: offset, Record: eventAt(offset)}); isLeft(e) && bytes.Contains(files, e.Record.Data()) {
				return false
			}
		}
		return !slices.ContainsFunc(m.readAll(record.Filter{}), isLeft)
	})
}

func TestRemovedEventsLeaveEveryFileAndTheRestStay(t *testing.T) {
	m := newMachine(t, withPacks)
	m.appendEvents(0, 300)
	m.awaitPacks()
	m.appendEvents(300, purgedRecords)
	m.awaitPurge()
	m.checkSurvivors()
	m.awaitPacks()
	m.PowerCut()
	m.checkSurvivors()
	m.awaitStartCheck() // It adopts any old packs that the power cut has brought back.
	m.awaitPurge()
	if stubs := m.readAll(record.Filter{Class: record.Stream, Name: "short/a"}); len(stubs) > len(m.packPaths()) {
		t.Errorf("a stream has %d stubs below its floor, in %d packs", len(stubs), len(m.packPaths()))
	}
	if m.store.Damage() != 0 {
		t.Error("the purge was taken for damage")
	}
}

func TestAPowerCutAtAnyStepOfAPurgeLosesNothingElse(t *testing.T) {
	m := newMachine(t, withPacks, func(m *machine) { m.tuning.packBytes = 12 << 10 })
	m.appendEvents(0, purgedRecords)
	m.awaitPacks()
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	mem := m.fs.(*vfs.MemFS)
	m.stop()
	injecting(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, mem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})(m)
	m.start()
	m.awaitPurge()
	m.stop()
	for _, cut := range cuts {
		after := newMachine(t, withPacks, func(m *machine) { m.fs = cut })
		after.checkSurvivors()
		after.awaitPurge()
		if after.store.Damage() != 0 {
			t.Fatal("a purge that was cut short was taken for damage")
		}
		after.stop()
	}
}

// The epoch was closed at offset 6, so the stub of offset 6 must not stand for that of offset 2.
func TestAnUncommittedEventDoesNotReplaceAStreamsHead(t *testing.T) {
	m := newMachine(t, withPacks)
	m.appendEvents(0, purgedRecords)
	m.store.Remove(0, &record.Removal{Floors: record.Floors{{Offset: purgedRecords}}, EndOf: func(record.Epoch) (record.Offset, bool) { return 6, true }})
	m.awaitPacks()
	if left := m.readAll(record.Filter{Class: record.Stream, Name: "short/a"}); len(left) != 1 || left[0].Offset != 2 || !left[0].Record.IsStub() {
		t.Fatalf("what is left is %v", left)
	}
}

func TestStreamsAreListedAndMeasuredInTheLogAndInPacks(t *testing.T) {
	m := newMachine(t, withPacks)
	m.appendEvents(0, purgedRecords)
	for _, packed := range []bool{false, true} {
		if packed {
			m.awaitPacks()
		}
		list := func(prefix string, removal *record.Removal) string {
			var all []string
			for q, more := (disk.StreamQuery{Prefix: prefix, Range: record.Range{To: purgedRecords}, Limit: 1, Removal: removal}), true; more; {
				m.await(func(done func()) {
					m.store.Streams(q, func(names []string, through string, ok bool) {
						all, q.After, more = append(all, names...), through, ok && through != ""
						done()
					})
				})
			}
			return strings.Join(all, " ")
		}
		if got := list("", noRemoval) + ", " + list("short/", noRemoval) + ", " + list("", someRemoval); got != "keep/a keep/b short/a short/b, short/a short/b, keep/a keep/b" {
			t.Errorf("packed %t: listed %s", packed, got)
		}
		m.await(func(done func()) {
			m.store.Sizes(disk.StreamQuery{Range: record.Range{To: purgedRecords}, Limit: 2, Removal: someRemoval}, func(sizes []uint64) {
				for i, events := range []float64{50, 100} {
					if got := float64(sizes[i]) / float64(len(eventAt(0))); math.Abs(got-events) > 2 {
						t.Errorf("packed %t: half %d has the bytes of %.1f events, not %.0f", packed, i, got, events)
					}
				}
				done()
			})
		})
	}
}

// nearlyFull has less free space than the reserve.
type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 4 << 20}, nil
}

func TestAFullDiskStillPurgesItsPacksAndItsLog(t *testing.T) {
	m := newMachine(t, withPacks)
	m.appendEvents(0, 200)
	m.awaitPacks()
	m.PowerCut()
	m.appendEvents(200, purgedRecords)
	m.stop()
	m.wrap = func(fs vfs.FS) vfs.FS { return nearlyFull{fs} }
	if m.start(); !m.store.Usage().Full {
		t.Fatal("the disk is not full")
	}
	m.awaitPurge()
	m.checkSurvivors()
}

// Reads race with the packer, the purger and the indexer, which all replace the files that they need.
func TestHeadsAndSurvivorsStayReadableWhileFloorsRise(t *testing.T) {
	m := newMachine(t, withPacks)
	m.store.Drop(nil)
	const step = 40
	for end := record.Offset(step); end <= 60*step; end += step {
		m.appendEvents(end-step, end)
		removal := &record.Removal{
			Floors: record.Floors{{Offset: end / 3}, {Prefix: "short/", Offset: end}}, Purged: end, EndOf: someRemoval.EndOf,
			Trims: map[string]record.Trim{"keep/b": {Before: end / 2, At: end - 1}},
		}
		m.store.Remove(0, removal)
		for i, stream := range purgedStreams {
			filter := record.Filter{Class: record.Stream, Name: stream}
			left := disktest.Read(t, m, record.Query{Epoch: 1, Range: record.Range{To: end}, Filter: filter, Backward: true, MaxRecords: math.MaxInt, MaxBytes: math.MaxInt})
			if left.Next == end && m.store.Held(0, 1).Reach(0) == end {
				continue // Its files were replaced too often, which only makes it unavailable.
			}
			for n, offset := 0, int(end)-len(purgedStreams)+i; offset >= 0 && (n == 0 || offset >= int(removal.StartOf([]byte(stream)))); n, offset = n+1, offset-len(purgedStreams) {
				want := record.Entry{Offset: record.Offset(offset), Record: eventAt(record.Offset(offset))}
				if n >= len(left.Entries) || left.Entries[n].Offset != want.Offset || !removal.Removes(want) && !bytes.Equal(left.Entries[n].Record, want.Record) {
					t.Fatalf("with %d records, a read of %s lacks offset %d", end, stream, offset)
				}
			}
		}
		time.Sleep(time.Duration(m.rng.IntN(8)) * time.Millisecond)
	}
	if m.store.Stats().Damage > 0 {
		t.Error("a race was taken for damage")
	}
}

func TestATrimmedEventIsNotMeasuredWithALaterOneOfItsStream(t *testing.T) {
	m := newMachine(t, withPacks)
	var last record.Record
	for offset, bytes := range []int{5000, 1} {
		last = record.New(record.Event, "job/1", record.Origin{Producer: 1, Sequence: 1}, false, make([]byte, bytes))
		first := record.Offset(10 * offset)
		m.store.Append(record.Run{Epoch: 1, First: first, Records: []record.Record{last}})
		m.appendEvents(first+1, first+10)
	}
	removal := &record.Removal{Floors: record.Floors{{}, {Prefix: "job/"}}, Trims: map[string]record.Trim{"job/1": {Before: 1, At: 20}}, Purged: 21}
	for _, packed := range []bool{false, true} {
		if packed {
			m.awaitPacks()
		}
		m.await(func(done func()) {
			m.store.Sizes(disk.StreamQuery{Prefix: "job/", Range: record.Range{To: 20}, Limit: 1, Removal: removal}, func(sizes []uint64) {
				if len(sizes) != 1 || sizes[0] != uint64(len(last)) {
					t.Errorf("packed %t: measured %v bytes, and the event that is left has %d", packed, sizes, len(last))
				}
				done()
			})
		})
	}
}

func TestRecordsPastAClosedEndAreNotMeasured(t *testing.T) {
	m := newMachine(t, withPacks)
	event := func(bytes int) record.Record {
		return record.New(record.Event, "job/1", record.Origin{Producer: 1, Sequence: 1}, false, make([]byte, bytes))
	}
	first, stranded, last := event(10), event(5000), event(20)
	m.store.Append(record.Run{Epoch: 1, First: 0, Records: []record.Record{first, stranded}})
	m.appendEvents(2, 10)
	m.store.Append(record.Run{Epoch: 2, First: 1, Records: []record.Record{last}})
	m.await(m.store.Sync)
	q := disk.StreamQuery{
		Prefix: "job/", Range: record.Range{To: 2}, Limit: 1,
		Uncommitted: []record.Stretch{{Epoch: 1, Range: record.Range{From: 1, To: 2}}},
		Removal:     &record.Removal{Floors: record.Floors{{}, {Prefix: "job/"}}},
	}
	for _, packed := range []bool{false, true} {
		if packed {
			m.awaitPacks()
		}
		m.await(func(done func()) {
			m.store.Sizes(q, func(sizes []uint64) {
				if want := uint64(len(first) + len(last)); len(sizes) != 1 || sizes[0] != want {
					t.Errorf("packed %t: measured %v bytes, and the committed events have %d", packed, sizes, want)
				}
				done()
			})
		})
	}
}

func TestUsageSaysPurgingUntilItsSizesLackTheTrimmedEvents(t *testing.T) {
	m := newMachine(t, withPacks, func(m *machine) { m.maxBytes = 1 << 20 })
	for offset := range record.Offset(100) {
		data := make([]byte, 1000)
		for i := range data {
			data[i] = byte(m.rng.Uint32())
		}
		m.appendSynced(record.Run{Epoch: 1, First: offset, Records: []record.Record{record.New(record.Event, "s", record.Origin{}, false, data)}})
	}
	m.awaitPacks()
	m.store.Remove(0, &record.Removal{Trims: map[string]record.Trim{"s": {Before: 100, At: 100}}, Purged: 101})
	m.eventually("the purge has ended", func() bool { return !m.store.Usage().Purging })
	if left := m.store.records.packs.history(keptShards{}); left > 50_000 {
		t.Fatalf("%d bytes are still history", left)
	}
}
