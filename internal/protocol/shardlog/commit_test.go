package shardlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/protocol/record"
)

func TestSyncedOnTwoAgreesWithCounting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		tails := make([]record.Offset, 2+random.IntN(2))
		for i := range tails {
			tails[i] = record.Offset(random.IntN(6))
		}
		copies := func(offset record.Offset) int {
			return len(slices.DeleteFunc(slices.Clone(tails), func(tail record.Offset) bool { return tail <= offset }))
		}
		var want record.Offset
		for copies(want) >= 2 {
			want++
		}
		if got := syncedOnTwo(slices.Clone(tails)); got != want {
			t.Fatalf("tails %v: got %d, want %d", tails, got, want)
		}
	}
}
