// Command tideline-sim plays random scenarios on the simulator. It is for
// developers: see "make sim", "make sim-long", "make sim-flap", "make sim-noisy",
// "make sweep", "make sim-mutants" and "make heuristics".
package main

import (
	"bufio"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/lab/sim/scenario"
	"github.com/harborline/tideline/lab/sim/sweep"
)

// enoughSeeds is the fewest seeds that are expected to reach every rare branch.
const enoughSeeds = 2000

func main() {
	seed := flag.Uint64("seed", 0, "replay this one seed, with a trace")
	count := flag.Uint64("seeds", 10_000, "how many seeds to play")
	first := flag.Uint64("first", 1+rand.Uint64N(1e12), "the first of the seeds; random by default")
	failures := flag.Int("failures", 10, "stop after this many failures")
	// Shows that the simulator notices a broken rule. Off, since it builds wrong code on purpose, once
	// for each mutant: use it after changing a rule or a checker. The first 32 were all caught, the
	// slowest by seed 1,295 (journal/simulator.md).
	mutants := flag.String("mutants", "", "hunt the mutants whose names match this pattern")
	// Shows that each heuristic has a test that needs it: 13 could once be switched off with no test
	// failing. Off, since it builds once for each: use it after changing one (journal/heuristics.md).
	heuristics := flag.String("heuristics", "", "switch off the heuristics whose names match this pattern, and want their tests to fail")
	// These four find what a short seed can't: state that grows, and reactions that do more harm than
	// the fault. Off, since they take long: use the first two after changing what a node keeps
	// (journal/long-runs.md), and the others after changing the rule of health (journal/sweep.md).
	// Their gain is the bugs in those entries, and wasn't measured otherwise.
	long := flag.Duration("long", 0, "play steady load for this long, from -seed or -first, and want nothing to grow")
	flap := flag.Duration("flap", 0, "have a node flap for this long, from -seed or -first, and want the map to stay small")
	noisy := flag.Duration("noisy", 0, "have every node stall now and then for this long, from -seed or 1, and want little harm")
	cells := flag.String("sweep", "", "play the cells whose names match this pattern, from -seed or 1, and want none worse than its control")
	flag.Parse()
	if *noisy == 0 && *cells == "" {
		debug.SetGCPercent(800) // The other runs' heaps are tiny, and most of each is soon garbage.
	}

	var err error
	switch {
	case *long != 0:
		err = playLong(cmp.Or(*seed, *first), *long)
	case *flap != 0:
		playFlaps(cmp.Or(*seed, *first), *flap)
	case *noisy != 0:
		err = sweep.Noisy(os.Stdout, cmp.Or(*seed, 1), *noisy)
	case *cells != "":
		err = sweep.Compare(os.Stdout, cmp.Or(*seed, 1), *cells)
	case *seed != 0:
		err = replay(*seed)
	case *mutants != "":
		err = hunt(*mutants, *count)
	case *heuristics != "":
		err = switchOff(*heuristics)
	default:
		err = playSeeds(*first, *count, *failures)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "tideline-sim:", err)
		os.Exit(1)
	}
}

func replay(seed uint64) error {
	trace := bufio.NewWriter(os.Stdout)
	return errors.Join(scenario.Run(seed, trace).Err, trace.Flush())
}

func playSeeds(first, count uint64, maxFailures int) error {
	fmt.Printf("playing %d seeds from %d\n", count, first)
	began, played, failed := time.Now(), 0, 0
	times, seeds := map[string]int{}, map[string]int{}
	for outcome := range scenario.Sweep(first, count) {
		if played++; played%10_000 == 0 {
			fmt.Printf("%d seeds played\n", played)
		}
		for branch, n := range outcome.Reached {
			times[branch] += n
			seeds[branch]++
		}
		if outcome.Err != nil {
			headline, _, _ := strings.Cut(outcome.Err.Error(), "\n")
			fmt.Printf("FAIL SEED=%d %s\n", outcome.Seed, headline)
			if failed++; failed == maxFailures {
				break
			}
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d seeds failed: replay one with make sim SEED=n", failed, played)
	}

	var unreached []coverage.Branch
	fmt.Printf("%-36s %10s %10s\n", "rare branch", "times", "in seeds")
	for _, branch := range coverage.All {
		fmt.Printf("%-36s %10d %10d\n", branch, times[string(branch)], seeds[string(branch)])
		if times[string(branch)] == 0 {
			unreached = append(unreached, branch)
		}
	}
	fmt.Printf("%d seeds passed in %v\n", played, time.Since(began).Round(time.Second))
	if len(unreached) > 0 && count >= enoughSeeds {
		return fmt.Errorf("no seed reached %v", unreached)
	}
	return nil
}
