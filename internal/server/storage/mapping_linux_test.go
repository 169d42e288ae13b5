package storage

import (
	"os"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A mapping shows the file as it is now, so damage must be found there as in a read.
func TestDamageUnderAMapping(t *testing.T) {
	for name, harm := range map[string]func(*machine, placedRun){
		"flipped record": func(m *machine, victim placedRun) { m.flip(victim.path, victim.end-10) },
		"cut short":      func(m *machine, victim placedRun) { m.must(os.Truncate(m.root().join(victim.path), 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, onRealDisk, func(m *machine) { m.tuning.mapFor = time.Hour })
			victim := fillPlaced(m, 40)[0]
			read := func() int {
				return len(m.store.records.read(record.Query{
					Shard: victim.Shard, Epoch: victim.Epoch, Range: record.Range{From: victim.First, To: victim.End()}, MaxRecords: 10, MaxBytes: 1 << 20,
				}).Entries)
			}
			m.eventually("the file is mapped", func() bool {
				if n := read(); n != len(victim.Records) {
					t.Fatalf("read %d records", n)
				}
				log := &lazyFile{handles: &m.store.records.handles, dir: m.store.records.dir, name: m.fs.PathBase(victim.path)}
				defer log.release()
				mapped, err := log.prepare(0)
				return err == nil && mapped != nil
			})
			harm(m, victim)
			if n, held := read(), m.store.Held(victim.Shard, victim.Epoch); n != 0 || held.Reach(victim.First) != victim.First {
				t.Fatalf("read %d damaged records, and holds %v", n, held)
			}
		})
	}
}

func TestAFileStaysMappedOnlyWhileItIsReadALot(t *testing.T) {
	m := newMachine(t, onRealDisk, func(m *machine) { m.tuning.mapFor = time.Hour })
	l, name := m.store.records, m.fs.PathBase(fillPlaced(m, 40)[0].path)
	mappingAfter := func(reads int64) *mapping {
		log := &lazyFile{handles: &l.handles, dir: l.dir, name: name}
		defer log.release()
		mapped, err := log.prepare(reads)
		m.must(err)
		return mapped
	}
	m.awaitWalk()
	first := mappingAfter(m.tuning.mapAfter)
	if l.handles.cool(); first == nil || mappingAfter(0) != first {
		t.Fatal("a file that is read a lot was not kept mapped")
	}
	if l.handles.cool(); mappingAfter(0) != nil {
		t.Fatal("an unread file stayed mapped")
	}
}
