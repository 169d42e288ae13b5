package storage

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

// The list grows to dozens of blocks and shrinks to nothing, twice. Many entries share a position.
func TestAnEntryListAgreesWithASlice(t *testing.T) {
	const stepsEachWay = 3000
	random := rand.New(rand.NewPCG(1, 2))
	randomEntry := func() entry {
		at := position{record.Epoch(random.Uint64N(8) << 61), record.Offset(random.Uint64N(8) << 61)}
		return entry{at, random.Uint32(), random.Uint32N(100), contentsID(random.Uint32()), random.Uint32()}
	}
	var list entryList
	var twin []entry
	for step := range 4 * stepsEachWay {
		e := randomEntry()
		place := list.search(e.before)
		if want := sort.Search(len(twin), func(i int) bool { return e.before(twin[i].position) }); place != want {
			t.Fatalf("step %d: %v belongs at %d, not %d", step, e.position, want, place)
		}
		growing := step/stepsEachWay%2 == 0
		switch i, choice := random.IntN(max(len(twin), 1)), random.IntN(6); {
		case len(twin) == 0 || choice == 0 || growing && choice > 2:
			list.insert(place, e)
			twin = slices.Insert(twin, place, e)
		case choice == 1:
			e.position = twin[i].position
			list.set(i, e)
			twin[i] = e
		default:
			list.delete(i)
			twin = slices.Delete(twin, i, i+1)
		}

		if list.len() != len(twin) {
			t.Fatalf("step %d: %d entries, want %d", step, list.len(), len(twin))
		}
		if step%10 != 0 { // Reading packs what has changed, so most steps do without.
			continue
		}
		for i, want := range twin {
			if got := list.at(i); got != want {
				t.Fatalf("step %d: entry %d is %+v, want %+v", step, i, got, want)
			}
		}
	}
}
