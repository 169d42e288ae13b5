package dedup

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

// holdings is all that a table holds, without the places that it has in its slots.
func holdings(t producers) []any {
	byID := map[uint64]producer{}
	earlier := map[uint64][]pastWrite{}
	for id, found := range t.byID.All() {
		p, pieces := *found, t.earlier(*found)
		earlier[id], p.pipeline = slices.Concat(pieces[:]...), min(p.pipeline, 1)
		byID[id] = p
	}
	return []any{byID, t.byID.Len(), earlier, t.writes, t.forgotten}
}

// Whatever the table has forgotten, a write that its producer may still ask
// about is recalled at its offset, or can't pass for new: its sequence is below the
// producer's newest, or its offset below the producer's since. A table that has
// had room for everything recalls them all.
func TestAWriteIsRecalledOrKnownToBeForgotten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table, roomy producers
	newest := map[uint64]record.Origin{}
	offsets := map[[2]uint64]record.Offset{}
	for offset := range record.Offset(5000) {
		id := 1 + random.Uint64N(12)
		origin := record.Origin{Producer: id, Sequence: newest[id].Sequence + 1}
		origin.Floor = min(max(newest[id].Floor, 1)+random.Uint64N(3), origin.Sequence)
		newest[id], offsets[[2]uint64{id, origin.Sequence}] = origin, offset
		e := record.Entry{Epoch: 1, Offset: offset, Record: record.New(record.Event, "s", origin, false, nil)}
		table.apply(e, 16)
		roomy.apply(e, 5000)

		restored, err := decodeProducers(table.clone().encode())
		if err != nil || !reflect.DeepEqual(holdings(restored), holdings(table)) || table.writes > 16 {
			t.Fatalf("at offset %d the table is %+v, and was restored as %+v, %v", offset, table, restored, err)
		}
		for id, last := range newest {
			for sequence := last.Floor; sequence <= last.Sequence; sequence++ {
				p, want := table.find(id), offsets[[2]uint64{id, sequence}]
				if w, ok := table.recall(p, record.Origin{Producer: id, Sequence: sequence}); ok && w.offset != want || !ok && sequence > p.newest.sequence && want >= p.since {
					t.Fatalf("write %d of %d is at %d, but the table says %+v, %v, since %d", sequence, id, want, w, ok, p.since)
				}
				if w, ok := roomy.recall(roomy.find(id), record.Origin{Producer: id, Sequence: sequence}); !ok || w.offset != want {
					t.Fatalf("write %d of %d is at %d, but the table with room says %+v, %v", sequence, id, want, w, ok)
				}
			}
		}
	}
}

// Above, a producer comes back only with a higher sequence, which hides all that was forgotten.
func TestAProducerThatComesBackWithALowerSequenceKeepsItsSince(t *testing.T) {
	var table producers
	write := func(offset record.Offset, id, sequence uint64) {
		table.apply(record.Entry{Offset: offset, Record: record.New(record.Event, "s", record.Origin{Producer: id, Sequence: sequence}, false, nil)}, 8)
	}
	write(0, 1, 2)
	for id := range uint64(8) {
		write(record.Offset(1+id), 2+id, 1)
	}
	write(9, 1, 1)
	if p := table.find(1); p.since == 0 {
		t.Errorf("its write at offset 0 could pass for new: %+v", p)
	}
}

func TestEqualTablesOfProducersEncodeAlike(t *testing.T) {
	var a, b producers
	b.byID.Reserve(1000)
	for id := range uint64(100) {
		e := record.Entry{Offset: record.Offset(id), Record: record.New(record.Event, "s", record.Origin{Producer: id + 1, Sequence: 1}, false, nil)}
		a.apply(e, 1000)
		b.apply(e, 1000)
	}
	if !bytes.Equal(a.encode(), b.encode()) {
		t.Error("the encoding depends on the order of the table's slots")
	}
}

func FuzzDecodeProducers(f *testing.F) {
	f.Add([]byte{0, 7, 0, 1, 1, 5, 0})
	f.Fuzz(func(t *testing.T, b []byte) {
		if table, err := decodeProducers(b); err == nil {
			table.forget(0)
		}
	})
}
