package soak

import (
	"slices"
	"testing"
)

func TestOnlyLastingGrowthCounts(t *testing.T) {
	s := sizes{}
	for i := range samples {
		s.add(map[string]int{
			"leak":     1000 * i,
			"warm-up":  10_000 * min(i, samples/3),
			"one step": 100_000 * (1 + i/(samples*2/3)),
			"sawtooth": 10_000 * (i % 7),
		})
	}
	if got := s.growing(); !slices.Equal(got, []string{"leak"}) {
		t.Errorf("%q are said to grow", got)
	}
}
