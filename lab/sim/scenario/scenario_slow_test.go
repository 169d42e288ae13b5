//go:build slow

package scenario

import (
	"fmt"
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

// A killed node mostly proves its disk, which would leave the restart check half as much tried.
func TestFixedSeedsWithoutProofs(t *testing.T) { playFixedSeeds(t, variant{noProofs: true}) }

// Half of the leases state a linger, and a fault may end those.
func TestFixedSeedsWithoutLingers(t *testing.T) { playFixedSeeds(t, variant{noLingers: true}) }

func playFixedSeeds(t *testing.T, v variant) {
	count := uint64(300)
	if testing.Short() {
		count = 30
	}
	for seed := uint64(1); seed <= count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := play(seed, nil, v).Err; err != nil {
				t.Error(err)
			}
		})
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
