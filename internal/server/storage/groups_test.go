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
// It calls onRead for each read of a sidecar.
func withHistory(t *testing.T, groupFiles int, onRead func()) *machine {
	m := newMachine(t, func(m *machine) { m.tuning.fileBytes, m.tuning.groupFiles = 1, groupFiles }, injecting(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, sidecarSuffix) {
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
	if knownbug.Expect(t, "start-grows-with-the-history", `a start read sidecars`) {
		return
	}
	var reads atomic.Int32
	m := withHistory(t, 16, func() { reads.Add(1) })
	m.awaitGroups()
	m.stop()
	reads.Store(0)
	if m.start(); reads.Load() >= historyFiles {
		t.Errorf("a start read sidecars %d times, for %d files", reads.Load(), historyFiles)
	}
}

func (m *machine) awaitGroups() {
	m.t.Helper()
	m.eventually("the files are in groups", func() bool {
		loose := 0
		for _, f := range m.store.records.catalog.list() {
			m.store.records.catalog.inspect(f, func(c *contents) {
				if c.group == nil || c.group.damaged.Load() {
					loose++
				}
			})
		}
		return loose < m.tuning.groupFiles
	})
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
	m := withHistory(t, 20, func() { reads.Add(1) })
	for range 2 {
		m.awaitGroups()
		for _, q := range []record.Query{
			searchFor(record.Stream, "new", true), searchFor(record.Stream, "stream-399", false), searchFor(record.Prefix, "s", false),
		} {
			reads.Store(0)
			if page := disktest.Read(t, m, q); page.Next+q.Start() != historyFiles || reads.Load() > historyFiles/10 {
				t.Fatalf("%+v got to %d, and read %d sidecars", q, page.Next, reads.Load())
			}
		}
		m.wantEveryStreamFound()
		m.restart()
	}
	m.store.Drop(floorsAt(historyFiles))
	m.eventually("the groups have gone with their files", func() bool { return len(m.files(logDir, "")) == 0 })
}

func TestASearchThatTheGroupsRuleOutVisitsNoneOfTheirSpans(t *testing.T) {
	m := withHistory(t, 100, func() {})
	m.awaitGroups()
	search := func(backward bool) (spans int) {
		if page := disktest.Read(t, m, searchFor(record.Stream, "new", backward)); !page.RulesOut(searchFor(record.Stream, "new", backward)) {
			t.Fatalf("the search gave %+v", page)
		}
		c := &m.store.records.catalog
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.spansPassed
	}
	first := search(true)
	if again := search(true) + search(false) - 2*first; first < historyFiles || again > 0 {
		t.Fatalf("the first search visited %d spans, and two more visited %d", first, again)
	}

	// A search must still stop at a record that is no longer held, so that a peer is asked for it.
	const lost = 150
	f := m.store.records.catalog.list()[lost]
	m.flip(m.fs.PathJoin(logDir, f.logName), 14)
	m.store.records.check(f, new(fileReader), m.store.countScrubbed)
	if page := disktest.Read(t, m, searchFor(record.Stream, "new", false)); page.Next != lost {
		t.Fatalf("the search got to %d, and the disk lacks %d", page.Next, lost)
	}
}

func TestTheJanitorWalksALongLogLessOften(t *testing.T) {
	const ticksApart = 20
	m := withHistory(t, 0, func() {})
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

func TestADamagedGroupHidesNothingAndIsMadeAgain(t *testing.T) {
	for _, finder := range []string{"search", "scrub"} {
		m := withHistory(t, 20, func() {})
		m.awaitGroups()
		if finder == "scrub" {
			withScrub(m)
			m.restart()
			m.awaitGroups()
		}
		path := m.files(logDir, groupSuffix)[3]
		m.flip(path, len(m.contents(path))-100)
		if finder == "search" {
			m.wantEveryStreamFound()
		}
		m.eventually("it is deleted", func() bool { return len(m.files(logDir, m.fs.PathBase(path))) == 0 })
		m.awaitGroups()
		m.stop()
	}
}

// The group was made while part of the file couldn't be read.
func TestAGroupDoesNotSpeakForAFileThatHasChanged(t *testing.T) {
	m := newMachine(t, func(m *machine) { m.tuning.groupFiles = 1 })
	for i, name := range []string{"rare", "common"} {
		event := record.New(record.Event, name, record.Origin{}, false, nil)
		m.appendSynced(record.Run{Epoch: 1, First: record.Offset(i), Records: []record.Record{event}})
	}
	m.stop()
	path := m.files(logDir, logSuffix)[0]
	whole := m.contents(path)
	m.flip(path, 14)
	m.must(m.root().remove(m.files(logDir, sidecarSuffix)[0]))
	m.start()
	m.awaitGroups()
	m.stop()
	m.overwrite(path, whole)
	m.must(m.root().remove(m.files(logDir, sidecarSuffix)[0]))
	m.start()
	m.awaitGroups()
	if page := disktest.Read(t, m, searchFor(record.Stream, "rare", false)); len(page.Entries) != 1 {
		t.Fatalf("the search gave %+v", page)
	}
}

// A peer must have its answer in time, and other reads wait for the same few goroutines.
func TestASlowSearchSaysHowFarItHasGot(t *testing.T) {
	var slow atomic.Bool
	m := withHistory(t, 0, func() {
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

// Runs overlap and leave gaps, and a third are backfilled, so a shard's spans go in and out of groups.
func TestGroupsHideNoRecordAmongOverlappingSpans(t *testing.T) {
	for seed := range uint64(8) {
		m := newMachine(t, func(m *machine) { m.tuning.fileBytes, m.tuning.groupFiles = 1<<10, 1+int(seed%4) })
		log := disktest.NewLog(seed)
		for i := range 200 {
			if run := log.Next(); i%3 == 0 {
				m.await(func(done func()) { m.store.Backfill(run, time.Duration(m.rng.IntN(100))*time.Minute, done) })
			} else {
				m.appendSynced(run)
			}
		}
		m.restart()
		m.awaitGroups()
		for range 10 {
			log.Check(t, m, log.Runs)
		}
		m.stop()
	}
}

func TestASkimPassesOnlyWhatIsHeldAndLacksTheName(t *testing.T) {
	var reads atomic.Int64
	m := withHistory(t, 20, func() { reads.Add(1) })
	m.tuning.longestSearch = time.Hour
	m.restart()
	m.awaitGroups()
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
