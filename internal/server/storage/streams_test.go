package storage

import (
	"bytes"
	"testing"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/server/storage/pack"
)

// Repair brings records that are older than some which the disk has packed already.
// The tests of holes have three runs of so many events, of which the middle one comes last.
const holeEvents = 8

func TestRecordsThatFillAHoleInAPackAreMeasured(t *testing.T) {
	m := newMachine(t, withPacks)
	m.appendEvents(0, holeEvents)
	m.appendEvents(2*holeEvents, 3*holeEvents)
	m.awaitPacks()
	m.fillHoleAndMeasure()
}

// Release 0.4.0 wrote such packs.
func TestRecordsThatFillAHoleInAnOldPackAreMeasured(t *testing.T) {
	stretches := []record.Stretch{{Epoch: 1, Range: record.Range{To: holeEvents}}, {Epoch: 1, Range: record.Range{From: 2 * holeEvents, To: 3 * holeEvents}}}
	var entries []record.Entry
	for _, s := range stretches {
		for offset := s.Range.From; offset < s.Range.To; offset++ {
			entries = append(entries, record.Entry{Epoch: 1, Offset: offset, Record: eventAt(offset)})
		}
	}
	var old bytes.Buffer
	cut, err := pack.NewCut(0, stretches, entries)
	if err == nil {
		err = cut.WritePack(&old)
	}
	m := newMachine(t, withPacks)
	if err != nil || !m.store.addPack(0, disk.Pack{Stretches: stretches}, [][]byte{old.Bytes()}) {
		t.Fatalf("the pack was not added: %v", err)
	}
	m.fillHoleAndMeasure()
}

func (m *machine) fillHoleAndMeasure() {
	m.appendEvents(holeEvents, 2*holeEvents)
	for _, packed := range []bool{false, true} {
		if packed {
			m.awaitPacks()
		}
		m.await(m.store.Sync)
		m.await(func(done func()) {
			m.store.Sizes(disk.StreamQuery{Range: record.Range{To: 3 * holeEvents}, Limit: 1, Removal: &record.Removal{Floors: record.Floors{{}}}}, func(sizes []uint64) {
				var want uint64
				for offset := range record.Offset(3 * holeEvents) {
					want += uint64(len(eventAt(offset)))
				}
				if len(sizes) != 1 || sizes[0] != want {
					m.t.Errorf("packed %t: measured %v bytes, and the events have %d", packed, sizes, want)
				}
				done()
			})
		})
	}
}

func TestOnePackHoldsTheRecordsOfManyEpochs(t *testing.T) {
	m := newMachine(t, withPacks)
	for i := range record.Offset(6) {
		first := i * (1 + shardmap.EpochSkip)
		m.store.Append(record.Run{Epoch: record.Epoch(1 + i), First: first, Records: []record.Record{eventAt(first)}})
		if m.await(m.store.Sync); i%2 == 1 {
			m.awaitPacks()
		}
	}
	if p, _ := m.store.PackWith(0, 1, 0); len(p.Stretches) != 6 {
		t.Errorf("the first pack has %v", p.Stretches)
	}
}
