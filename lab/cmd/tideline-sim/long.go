package main

import (
	"fmt"
	"os"
	"time"

	"github.com/harborline/tideline/lab/sim/soak"
)

// exiter stands in for testing.T.
type exiter struct{ seed uint64 }

func (exiter) Helper() {}

func (e exiter) Fatalf(format string, args ...any) {
	fmt.Printf("FAIL SEED=%d %s\n", e.seed, fmt.Sprintf(format, args...))
	os.Exit(1)
}

// playLong plays the steady runs, one after the other, since each measures the heap.
func playLong(seed uint64, duration time.Duration) error {
	if duration < soak.ShortestSteady {
		return fmt.Errorf("a long run takes at least %v", soak.ShortestSteady)
	}
	for _, limited := range []bool{false, true} {
		fmt.Printf("seed %d, with a limit on retained bytes: %t\n", seed, limited)
		soak.Steady(exiter{seed}, soak.Config{Seed: seed, Duration: duration, Report: os.Stdout}, limited)
	}
	return nil
}

func playFlaps(seed uint64, duration time.Duration) {
	for _, flaw := range soak.Flaws {
		fmt.Printf("seed %d, with a node that %s every ten seconds\n", seed, flaw.Name)
		soak.Flap(exiter{seed}, soak.Config{Seed: seed, Duration: duration, Report: os.Stdout}, flaw)
	}
}
