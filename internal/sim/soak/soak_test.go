package soak

import (
	"slices"
	"testing"
)

// "make sim-long" plays the same for hours. Neither test is parallel: see Steady.
func TestNothingGrowsUnderSteadyLoad(t *testing.T) {
	Steady(t, Config{Seed: 1, Duration: ShortestSteady, Report: t.Output()}, false)
}

func TestNothingGrowsUnderALimitOnRetainedBytes(t *testing.T) {
	Steady(t, Config{Seed: 1, Duration: ShortestSteady, Report: t.Output()}, true)
}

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
