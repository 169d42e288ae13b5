package storage

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Repair brings records that are older than some which the disk has packed already.
func TestRecordsThatFillAHoleInAPackAreMeasured(t *testing.T) {
	const third = 8
	m := newMachine(t, withPacks)
	m.appendEvents(0, third)
	m.appendEvents(2*third, 3*third)
	m.awaitPacks()
	m.appendEvents(third, 2*third)
	for _, packed := range []bool{false, true} {
		if packed {
			m.awaitPacks()
		}
		m.await(m.store.Sync)
		m.await(func(done func()) {
			m.store.Sizes(disk.StreamQuery{Range: record.Range{To: 3 * third}, Limit: 1, Removal: &record.Removal{Floors: record.Floors{{}}}}, func(sizes []uint64) {
				var want uint64
				for offset := range record.Offset(3 * third) {
					want += uint64(len(eventAt(offset)))
				}
				if len(sizes) != 1 || sizes[0] != want {
					t.Errorf("packed %t: measured %v bytes, and the events have %d", packed, sizes, want)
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
