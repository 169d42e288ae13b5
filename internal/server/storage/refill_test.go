package storage

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/protocol/record"
)

func eventsBetween(from, to record.Offset) (entries []record.Entry) {
	for offset := from; offset < to; offset++ {
		entries = append(entries, record.Entry{Epoch: 1, Offset: offset, Record: eventAt(offset)})
	}
	return entries
}

func (m *machine) refill(entries []record.Entry) (all bool) {
	m.await(func(done func()) { m.store.Refill(0, entries, func(ok bool) { all = ok; done() }) })
	return all
}

// purgedMachine has one pack, which someRemoval has thinned. It has since forgotten that removal, and makes small packs.
func purgedMachine(t *testing.T) *machine {
	m := newMachine(t)
	m.appendEvents(0, purgedRecords)
	m.stop()
	withPacks(m)
	m.tuning.packBytes = 1 << 20
	m.start()
	m.store.Remove(0, someRemoval)
	m.awaitPacks()
	m.awaitPurge()
	m.stop()
	withPacks(m)
	m.start()
	m.awaitPacks()
	return m
}

func (m *machine) checkRefilled() {
	m.t.Helper()
	for offset, e := range m.readAll(record.Filter{}) {
		if !bytes.Equal(e.Record, eventAt(record.Offset(offset))) {
			m.t.Fatalf("offset %d has %v", offset, e)
		}
	}
	for _, stream := range purgedStreams {
		if events := m.readAll(record.Filter{Class: record.Stream, Name: stream}); len(events) != purgedRecords/len(purgedStreams) {
			m.t.Fatalf("%s has %d events", stream, len(events))
		}
	}
}

func TestARefillPutsEventsInThePlaceOfStubsAndHoles(t *testing.T) {
	m := purgedMachine(t)
	if !m.refill(eventsBetween(0, 150)) || !m.refill(eventsBetween(150, purgedRecords)) {
		t.Fatal("the disk did not take them all")
	}
	m.checkRefilled()
	m.awaitPacks()
	m.checkRefilled()
	for info := range m.store.records.packs.all {
		if int64(info.recordBytes) > 2*m.tuning.packBytes {
			t.Errorf("a pack has grown to %d bytes", info.recordBytes)
		}
	}
}

func TestARefillBringsBackNothingThatIsRemovedOrOfAnotherEpoch(t *testing.T) {
	m := purgedMachine(t)
	others := eventsBetween(0, purgedRecords)
	for i := range others {
		others[i].Epoch++
	}
	if m.refill(others) {
		t.Error("the disk says that it has taken records which it doesn't hold")
	}
	m.store.Remove(0, someRemoval)
	m.refill(eventsBetween(0, purgedRecords))
	for _, e := range m.readAll(record.Filter{}) {
		if e.Record.Kind() == record.Event && someRemoval.Removes(e) {
			t.Fatalf("offset %d is back", e.Offset)
		}
	}
	m.checkSurvivors()
}

func TestAStubInTheLogIsRefilledOnceItIsPacked(t *testing.T) {
	m := newMachine(t)
	m.store.Drop(nil)
	m.await(func(done func()) {
		m.store.Backfill(record.Run{Epoch: 1, Records: []record.Record{eventAt(0).Stub()}}, 0, done)
	})
	m.appendEvents(1, purgedRecords)
	if m.refill(eventsBetween(0, 1)) {
		t.Fatal("the disk says that it has taken the event")
	}
	m.stop()
	withPacks(m)
	m.start()
	m.awaitPacks()
	if !m.refill(eventsBetween(0, 1)) {
		t.Fatal("the disk did not take the event")
	}
	m.checkRefilled()
}

// cutsOfARefill returns what a power cut would leave at each write of a refill, and after the last.
func cutsOfARefill(t *testing.T) (cuts []*vfs.MemFS) {
	m := purgedMachine(t)
	var mu sync.Mutex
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
	m.tuning.packBytes = 12 << 10
	m.start()
	m.store.Drop(nil)
	m.refill(eventsBetween(0, purgedRecords))
	m.stop()
	return append(cuts, mem.CrashClone(vfs.CrashCloneCfg{}))
}

func TestAPowerCutAtAnyStepOfARefillLosesNothing(t *testing.T) {
	for _, cut := range cutsOfARefill(t) {
		after := newMachine(t, withPacks, func(m *machine) { m.fs, m.tuning.packBytes = cut, math.MaxInt32 })
		after.checkSurvivors()
		after.awaitStartCheck() // It adopts any old packs that the power cut has brought back.
		after.store.Drop(nil)
		for tries := 0; !after.refill(eventsBetween(0, purgedRecords)); tries++ { // One pack may absorb the next that is due.
			if tries == purgedRecords {
				t.Fatal("the disk never takes them all")
			}
		}
		if after.checkRefilled(); after.store.Damage() != 0 {
			t.Fatal("a refill that was cut short was taken for damage")
		}
		after.stop()
	}
}

// copies returns the offsets that any pack has whole, and those at which any has a stub or a hole.
func (m *machine) copies() (whole, removed record.Ranges) {
	packs := m.store.records.packs
	packs.cutting.Lock()
	defer packs.cutting.Unlock()
	c := m.store.refillCutter()
	for info := range packs.of(0) {
		entries, ok := c.wholeRecords(info)
		if !ok {
			m.t.Fatalf("pack %d can't be read", info.id)
		}
		var own record.Ranges
		for _, e := range entries {
			one := record.Range{From: e.Offset, To: e.Offset + 1}
			own, whole = own.Add(one), whole.Add(one)
		}
		for _, s := range packs.stretchesOf(info) {
			for _, gap := range own.Gaps(s.Range) {
				removed = removed.Add(gap)
			}
		}
	}
	return whole, removed
}

func TestNoStubThatAPowerCutBringsBackHidesARefilledEvent(t *testing.T) {
	hidden := 0
	for i, cut := range cutsOfARefill(t) {
		m := newMachine(t, withPacks, func(m *machine) { m.fs = cut })
		m.awaitStartCheck()
		m.store.Drop(nil)
		refilled, removed := m.copies()
		if slices.ContainsFunc(removed, refilled.Overlaps) {
			hidden++
		}
		all := false
		m.await(func(done func()) { m.store.Reconcile(0, purgedRecords, func(ok bool) { all = ok; done() }) })
		if whole, removed := m.copies(); !all || !slices.Equal(whole, refilled) || slices.ContainsFunc(removed, whole.Overlaps) {
			t.Fatalf("after cut %d the packs had %v whole, and now have %v whole and %v removed (all: %t)", i, refilled, whole, removed, all)
		}
		m.stop()
	}
	if hidden == 0 {
		t.Fatal("no cut has left a record both whole and removed")
	}
}

func TestTheAccountOfRefillsOutlivesAPowerCutButNotDamage(t *testing.T) {
	m := newMachine(t)
	for _, want := range []string{"first", "second"} {
		m.await(func(done func()) { m.store.SaveRefilled([]byte(want), done) })
		m.PowerCut()
		if got := string(m.store.Refilled()); got != want {
			t.Fatalf("the account is %q, want %q", got, want)
		}
	}
	m.stop()
	m.flip(refilledName, 0)
	m.start()
	if got := m.store.Refilled(); got != nil || m.store.Damage() != 0 {
		t.Fatalf("the account is %q, and the damage %d", got, m.store.Damage())
	}
}
