package draw

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/harborline/tideline/lab/bench/workload"
)

func TestZipfMatchesItsWeights(t *testing.T) {
	const n, split, draws = 300_000, 150_000, 200_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, s := range []float64{0, 0.7, 1, 1.2} {
		var total, tail, drawnFirst, drawnTail float64
		for rank := range n {
			weight := math.Pow(float64(rank+1), -s)
			if total += weight; rank >= split {
				tail += weight
			}
		}
		z := NewZipf(n, s)
		for range draws {
			if rank := z.Draw(random); rank == 0 {
				drawnFirst++
			} else if rank >= split {
				drawnTail++
			}
		}
		if math.Abs(drawnFirst/draws-1/total) > 0.005 || math.Abs(drawnTail/draws-tail/total) > 0.005 {
			t.Errorf("s=%v: drew the first %v and the tail %v times, want %v and %v", s, drawnFirst, drawnTail, draws/total, draws*tail/total)
		}
	}
}

func TestSizesReachBothEnds(t *testing.T) {
	random, seen := rand.New(rand.NewPCG(1, 2)), map[int]bool{}
	for range 1000 {
		seen[Size(random, workload.Size{Min: 0, Max: 3})] = true
	}
	if len(seen) != 4 || !seen[0] || !seen[3] {
		t.Errorf("drew %v", seen)
	}
}
