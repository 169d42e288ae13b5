package storage

import (
	"testing"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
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
