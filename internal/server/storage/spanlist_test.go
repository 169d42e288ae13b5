package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/record"
)

// The twin is a plain list in no order. Few epochs and offsets make for many overlaps.
func TestASpanListAgreesWithAPlainList(t *testing.T) {
	const epochs, offsets, files = 6, 30, 4
	random := rand.New(rand.NewPCG(1, 2))
	var list spanList
	var twin []entry
	for step := range 2000 {
		file := contentsID(random.IntN(files))
		switch choice := random.IntN(6); {
		case choice == 0:
			list.remove(file, position{}, position{epochs, 0})
			twin = slices.DeleteFunc(twin, func(e entry) bool { return e.contents == file })
		case choice == 1 && len(twin) > 0:
			e := &twin[random.IntN(len(twin))]
			e.count++
			list.grow(*e)
			list.settle()
		default:
			at := position{record.Epoch(random.IntN(epochs)), record.Offset(random.IntN(offsets))}
			e := entry{position: at, count: 1 + random.Uint32N(10), contents: file, place: uint32(step)}
			list.insert(e)
			twin = append(twin, e)
		}

		var records, distinct uint64
		for epoch := range record.Epoch(epochs) {
			var want record.Ranges
			for _, e := range twin {
				if e.epoch == epoch {
					want, records = want.Add(e.offsets()), records+uint64(e.count)
				}
			}
			distinct += want.Count()
			if got := list.held(epoch); !slices.Equal(got, want) {
				t.Fatalf("step %d: epoch %d holds %v, want %v", step, epoch, got, want)
			}
			for offset := range record.Offset(offsets) {
				e, found := list.find(position{epoch, offset})
				covers := slices.Contains(twin, e) && e.epoch == epoch && e.offset <= offset && offset < e.end()
				if found != (want.Reach(offset) > offset) || found != covers {
					t.Fatalf("step %d: at offset %d of epoch %d, which holds %v, found %v: %+v", step, offset, epoch, want, found, e)
				}
			}
		}
		if list.records != records || list.distinct != distinct {
			t.Fatalf("step %d: %d records, of which %d are distinct, want %d and %d", step, list.records, list.distinct, records, distinct)
		}
	}
}

// Each of three epochs has 100 spans of 10 records, so most of them are packed.
func TestBetweenYieldsTheSpansOfEachEpochNearTheFloors(t *testing.T) {
	var list spanList
	for _, epoch := range []record.Epoch{2, 3, 5} {
		for i := range record.Offset(100) {
			list.insert(entry{position: position{epoch, 10 * i}, count: 10})
		}
	}
	for _, c := range []struct {
		from, to disk.Floor
		want     []position
	}{
		{disk.Floor{}, disk.Floor{Epoch: 1, Offset: 500}, nil},
		{disk.Floor{}, disk.Floor{Epoch: 2, Offset: 15}, []position{{2, 0}, {2, 10}}},
		{disk.Floor{Epoch: 3, Offset: 315}, disk.Floor{Epoch: 5, Offset: 325}, []position{{3, 310}, {3, 320}, {5, 310}, {5, 320}}},
		{disk.Floor{Epoch: 4, Offset: 2000}, disk.Floor{Epoch: 9, Offset: 3000}, []position{{5, 990}}},
	} {
		var got []position
		for e := range list.between(c.from, c.to) {
			got = append(got, e.position)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("from %v to %v: got %v, want %v", c.from, c.to, got, c.want)
		}
	}
}
