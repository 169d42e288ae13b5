// Command chaos runs random schedules of faults on real processes: `make chaos`.
//
// A seed decides a workload and its events. Each seed is run twice, side by side:
// by `tideline bench`, which checks every promise and counts the copies, and
// under clients that race on conditional writes, whose history must be
// linearizable. The bench calls over gRPC if the seed is odd, and with the Go client
// if it is even. A seed repeats the schedule, though not the processes' timing, so a
// run that fails keeps its directory: the workload, the report, the nodes' logs and
// their data. Each seed ends with a relay of bad disks, which tests status (disks.go).
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

func main() {
	var (
		binary   = flag.String("tideline", "bin/tideline", "the program to test")
		total    = flag.Duration("for", 5*time.Minute, "start new seeds for this long; 0 runs one on each worker")
		each     = flag.Duration("each", time.Minute, "how long a seed's load lasts")
		parallel = flag.Int("parallel", 1, "how many seeds to run at once; each needs about two cores")
		first    = flag.Uint64("seed", 0, "the first seed, from which the rest count up (default: random)")
	)
	flag.Parse()
	log.SetFlags(log.Ltime)
	if *each <= calmEnd+time.Second {
		log.Fatalf("-each must be over %v to leave room for a fault", calmEnd+time.Second)
	}
	if *first == 0 {
		*first = rand.Uint64N(1e9)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	log.Printf("seeds from %d, %d at a time, for %v", *first, *parallel, *total)
	var started, passed, failed atomic.Uint64
	var wg sync.WaitGroup
	deadline := time.Now().Add(*total)
	for range *parallel {
		wg.Go(func() {
			for more := true; more; more = time.Now().Before(deadline) {
				seed := *first + started.Add(1) - 1
				summary, err := runSeed(ctx, *binary, newWorkload(seed, *each))
				switch {
				case ctx.Err() != nil:
					return
				case err != nil:
					failed.Add(1)
					log.Printf("seed %d FAILED: %v", seed, err)
				default:
					passed.Add(1)
					log.Printf("seed %d passed: %s", seed, summary)
				}
			}
		})
	}
	wg.Wait()
	fmt.Printf("%d passed, %d failed\n", passed.Load(), failed.Load())
	if failed.Load() > 0 || ctx.Err() != nil {
		os.Exit(1)
	}
}
