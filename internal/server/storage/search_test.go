package storage

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/protocol/disk/disktest"
	"github.com/harborline/tideline/internal/protocol/record"
)

const historyFiles = 400

// withHistory returns a machine with a file for each record, and a stream for each too.
// It calls onRead for each read of a sidecar, a pack or a table.
func withHistory(t *testing.T, onRead func()) *machine {
	m := newMachine(t, func(m *machine) { m.tuning.fileBytes = 1 }, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && (strings.HasSuffix(op.Path, sidecarSuffix) || strings.Contains(op.Path, packsDir)) {
			onRead()
		}
		return nil
	}))
	for i := range historyFiles {
		event := record.New(record.Event, fmt.Sprint("stream-", i), record.Origin{}, false, nil)
		m.appendSynced(record.Run{Epoch: 1, First: record.Offset(i), Records: []record.Record{event}})
	}
	m.eventually("every file has a sidecar", func() bool { return len(m.files(logDir, sidecarSuffix)) == historyFiles })
	return m
}

func TestAStartDoesNotReadTheIndexOfEveryFile(t *testing.T) {
	var reads atomic.Int32
	m := withHistory(t, func() { reads.Add(1) })
	m.packHistory()
	m.stop()
	reads.Store(0)
	if m.start(); reads.Load() > 0 {
		t.Errorf("a start read indexes %d times, for %d files", reads.Load(), historyFiles)
	}
}

// packHistory moves withHistory's log into packs of about four records.
func (m *machine) packHistory() {
	m.t.Helper()
	withPacks(m)
	m.tuning.packBytes = 200
	m.tuning.fileBytes = smallTuning.fileBytes // Or each tiny file would count as full, and be deleted in a walk of its own.
	m.restart()
	m.awaitPacks()
}

func searchFor(class record.Class, name string, backward bool) record.Query {
	return record.Query{
		Epoch: 1, Range: record.Range{To: historyFiles}, Filter: record.Filter{Class: class, Name: name},
		Backward: backward, MaxRecords: 1, MaxBytes: 1,
	}
}

func (m *machine) wantEveryStreamFound() {
	m.t.Helper()
	for i := range historyFiles {
		page := disktest.Read(m.t, m, searchFor(record.Stream, fmt.Sprint("stream-", i), i%2 == 0))
		if len(page.Entries) != 1 || page.Entries[0].Offset != record.Offset(i) {
			m.t.Fatalf("the search for stream %d gave %+v", i, page)
		}
	}
}

func TestASearchForARareNameSkipsMostFiles(t *testing.T) {
	var reads atomic.Int64
	m := withHistory(t, func() { reads.Add(1) })
	for range 2 {
		m.packHistory()
		for _, q := range []record.Query{
			searchFor(record.Stream, "new", true), searchFor(record.Stream, "stream-399", false), searchFor(record.Prefix, "s", false),
		} {
			reads.Store(0)
			if page := disktest.Read(t, m, q); page.Next+q.Start() != historyFiles || reads.Load() > 10 {
				t.Fatalf("%+v got to %d, after %d reads", q, page.Next, reads.Load())
			}
		}
		m.wantEveryStreamFound()
	}
}

func TestASearchThatTheDirectoryRulesOutPassesAllPacksInOneStep(t *testing.T) {
	m := withHistory(t, func() {})
	m.packHistory()
	for _, backward := range []bool{false, true} {
		q := searchFor(record.Stream, "new", backward)
		page := record.Page{Next: q.Start()}
		if bad := m.store.records.packs.read(q, &page, &search{bounds: q.Range}); bad != nil || !page.RulesOut(q) {
			t.Errorf("one step of %+v got to %d: %v", q, page.Next, bad)
		}
	}
}

// A search must stop at a record that is no longer held, so that a peer is asked for it.
func TestTheDirectoryDoesNotSpeakForALostPack(t *testing.T) {
	m := withHistory(t, func() {})
	m.packHistory()
	packs := m.store.records.packs
	lost, _, _ := packs.find(0, position{1, 150})
	m.flip(m.fs.PathJoin(packsDir, lost.name()), 14)
	packs.check(lost, new(fileReader), m.store.countScrubbed)
	for backward, want := range map[bool]record.Offset{false: lost.first.offset, true: lost.end.offset} {
		if page := disktest.Read(t, m, searchFor(record.Stream, "new", backward)); page.Next != want {
			t.Fatalf("the search got to %d, and the disk lacks %d to %d", page.Next, lost.first.offset, lost.end.offset)
		}
	}
}

func TestTheJanitorWalksALongLogLessOften(t *testing.T) {
	const ticksApart = 20
	m := withHistory(t, func() {})
	m.tuning.filesPerTick = historyFiles / ticksApart
	began := time.Now()
	m.restart()
	m.eventually("it has walked the log a few times", func() bool { return m.store.walks.Load() > 3 })
	if took := time.Since(began); took < 3*ticksApart*m.tuning.tick {
		t.Errorf("four walks took only %v", took)
	}
	m.store.Drop(floorsAt(historyFiles))
	m.eventually("the files have gone", func() bool { return len(m.files(logDir, logSuffix)) == 0 })
}

func TestADamagedTableHidesNothingAndIsMadeAgain(t *testing.T) {
	for _, finder := range []string{"search", "scrub"} {
		m := withHistory(t, func() {})
		if finder == "scrub" {
			withScrub(m)
		}
		m.packHistory()
		path := m.files("packs/tables", "")[0]
		m.flip(path, 20)
		if finder == "search" {
			m.wantEveryStreamFound()
		}
		m.eventually("it is deleted", func() bool { return len(m.files("packs/tables", m.fs.PathBase(path))) == 0 })
		m.awaitPacks()
		if m.wantEveryStreamFound(); m.store.Damage() != 0 {
			t.Error("a table was taken for lost records")
		}
		m.stop()
	}
}

// A peer must have its answer in time, and other reads wait for the same few goroutines.
func TestASlowSearchSaysHowFarItHasGot(t *testing.T) {
	var slow atomic.Bool
	m := withHistory(t, func() {
		if slow.Load() {
			time.Sleep(defaultTuning.longestSearch)
		}
	})
	m.tuning.longestSearch = defaultTuning.longestSearch
	m.restart()
	slow.Store(true)
	if page := disktest.Read(t, m, searchFor(record.Stream, "new", false)); page.Next == 0 || page.Next > historyFiles/2 {
		t.Fatalf("the search got to %d", page.Next)
	}
}

func TestASkimPassesOnlyWhatIsHeldAndLacksTheName(t *testing.T) {
	var reads atomic.Int64
	m := withHistory(t, func() { reads.Add(1) })
	m.tuning.longestSearch = time.Hour
	m.restart()
	m.packHistory()
	stretches := make([]record.Stretch, historyFiles+1) // The last is not held.
	for i := range stretches {
		stretches[i] = record.Stretch{Epoch: 1, Range: record.Range{From: record.Offset(i), To: record.Offset(i + 1)}}
	}
	for name, want := range map[string]int{"new": historyFiles, "stream-0": 0, "stream-333": 333} {
		reads.Store(0)
		var passed int
		m.await(func(done func()) {
			m.store.Skim(searchFor(record.Stream, name, false), stretches, func(n int) { passed = n; done() })
		})
		if passed != want || reads.Load() > historyFiles/4 {
			t.Errorf("a skim for %s passed %d stretches, not %d, and read %d sidecars", name, passed, want, reads.Load())
		}
	}
}

func TestASearchOfAnUnpackedLogSkipsMostFiles(t *testing.T) {
	if knownbug.Expect(t, "an-unpacked-log-is-searched-file-by-file", `a search read sidecars`) {
		return
	}
	var reads atomic.Int64
	m := withHistory(t, func() { reads.Add(1) })
	if disktest.Read(t, m, searchFor(record.Stream, "new", true)); reads.Load() > historyFiles/10 {
		t.Errorf("a search read sidecars %d times, for %d files", reads.Load(), historyFiles)
	}
}
