//go:build slow

package scenario

import (
	"io"
	"maps"
	"testing"
)

func TestFixedSeeds(t *testing.T) {
	count := uint64(300)
	if testing.Short() {
		count = 30
	}
	for outcome := range Sweep(1, count) {
		if outcome.Err != nil {
			t.Errorf("make sim SEED=%d: %v", outcome.Seed, outcome.Err)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for first := range Sweep(1, 30) {
		// A trace must not disturb the run that it is meant to explain.
		again := Run(first.Seed, io.Discard)
		if again.Digest != first.Digest || !maps.Equal(again.Reached, first.Reached) {
			t.Errorf("seed %d ran differently the second time", first.Seed)
		}
	}
}
