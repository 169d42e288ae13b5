package clientcore

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Some attempts last, as subscriptions do, while the ids go round the slots many times.
func TestAttemptsAreFoundUntilRemovedAndNoIDComesTwice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table attempts
	var live []*attempt
	var last uint64
	for step := range 20_000 {
		if len(live) > 0 && random.IntN(100) < 49 {
			i := max(len(live)-1-random.IntN(8), 0)
			table.remove(live[i])
			live = slices.Delete(live, i, i+1)
		} else {
			a := &attempt{id: table.nextID()}
			if a.id <= last {
				t.Fatalf("id %d came after %d", a.id, last)
			}
			table.add(a)
			live, last = append(live, a), a.id
		}
		if step%100 != 0 {
			continue
		}
		var found []*attempt
		for id := range last + 100 {
			if a := table.find(id); a != nil {
				found = append(found, a)
			}
		}
		if !slices.Equal(found, live) || table.count != len(live) {
			t.Fatalf("at step %d it counts %d and finds %d, want %d", step, table.count, len(found), len(live))
		}
	}
}
