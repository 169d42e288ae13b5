package hashtable

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func contents(t *Table[int]) map[uint64]int {
	all := map[uint64]int{}
	for key, value := range t.All() {
		all[key] = *value
	}
	return all
}

func TestATableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keys := range []uint64{3, 12, 200} {
		var table Table[int]
		want := map[uint64]int{}
		for step := range 6000 {
			key, filling := 1+random.Uint64N(keys), step/1500%2 == 0
			before, copied := maps.Clone(want), table.Clone()
			if table.Prefetch(key); filling && random.IntN(4) > 0 {
				value, added := table.Put(key)
				if _, had := want[key]; added == had || *value != want[key] {
					t.Fatalf("step %d: Put(%d) = %d, %v, and the map has %v", step, key, *value, added, want)
				}
				*value, want[key] = step, step
			} else {
				table.Delete(key)
				table.Shrink()
				delete(want, key)
			}
			for key := range keys + 1 { // 0 is never found.
				if value, has := want[key]; (table.Get(key) != nil) != has || has && *table.Get(key) != value {
					t.Fatalf("step %d: the table and the map differ in key %d", step, key)
				}
			}
			if table.Len() != len(want) || !maps.Equal(contents(&table), want) || !maps.Equal(contents(&copied), before) {
				t.Fatalf("step %d: the table has %v and its earlier copy %v, want %v and %v", step, contents(&table), contents(&copied), want, before)
			}
		}
		if len(table.slots) > 64 {
			t.Errorf("%d keys are left, in %d slots", table.Len(), len(table.slots))
		}
	}
}
