//go:build slow

package soak

import "testing"

// "make sim-long" plays the same for hours. Neither test is parallel: see Steady.
func TestNothingGrowsUnderSteadyLoad(t *testing.T) {
	Steady(t, Config{Seed: 1, Duration: ShortestSteady, Report: t.Output()}, false)
}

func TestNothingGrowsUnderALimitOnRetainedBytes(t *testing.T) {
	Steady(t, Config{Seed: 1, Duration: ShortestSteady, Report: t.Output()}, true)
}
