package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/lab/bench"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
)

type comparison struct {
	// These are programs. against may be empty.
	tideline, against string
	goClients         bool

	runs, workers int
	nodeCores     int // Below 0, the workload's own count stands.
	scale         float64
	longest       time.Duration
	out, progress io.Writer
}

// A side is one column of the comparison.
type side struct {
	name    string
	config  bench.Config
	results []result
	// base is the side that this one's ratios are to, or nil.
	base *side
}

// A result is the report of one run, and how long that was measured for.
type result struct {
	*report.Report
	seconds float64
}

func (c *comparison) sides() []*side {
	floor := &side{name: "floor", config: bench.Config{Floor: true, Thin: true}}
	thin := &side{name: "tideline", config: bench.Config{Thin: true}, base: floor}
	sides := []*side{floor, thin}
	if c.against != "" {
		sides = append(sides, &side{name: "other", config: bench.Config{NodeBinary: c.against, Thin: true}, base: thin})
	}
	if c.goClients {
		sides = append(sides, &side{name: "Go clients", base: thin})
	}
	return sides
}

// calm makes a workload one that every side can be given.
func (c *comparison) calm(w *workload.Workload) {
	w.Calm()
	w.Duration = min(w.Duration, workload.Duration(c.longest))
	if c.nodeCores >= 0 {
		w.NodeCores = c.nodeCores
	}
}

// run plays a workload on each side in turn, and prints the table. A run that breaks a promise ends it.
func (c *comparison) run(ctx context.Context, path string) error {
	w, err := workload.Load(path)
	if err != nil {
		return err
	}
	c.calm(w)
	sides, ownSeed := c.sides(), w.Seed != nil
	for run := range c.runs {
		if !ownSeed {
			w.Seed = new(uint64(rand.Uint32()))
		}
		for _, s := range sides {
			config := s.config
			config.Workload, config.Scale, config.Binary, config.Workers = w, c.scale, c.tideline, c.workers
			config.CountAllocations = !config.Floor
			r, err := bench.Run(ctx, config)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", w.Name, s.name, err)
			}
			if r.Failed() || r.AppendsAcked == 0 {
				r.Print(c.out)
				return fmt.Errorf("%s, %s: the run failed", w.Name, s.name)
			}
			s.results = append(s.results, result{r, w.Duration.D().Seconds()})
			fmt.Fprintf(c.progress, "%s, run %d of %d, seed %d, %s: %d appends, %.2f server cores, p50 %s, p99 %s\n",
				w.Name, run+1, c.runs, r.Seed, s.name, r.AppendsAcked, r.ServerCores, report.Wait(r.AppendP50), report.Wait(r.AppendP99))
		}
	}
	fmt.Fprintf(c.out, "\n%s at scale %g, calm, for %v: the median of %d runs, and (the worst)\n\n", w.Name, c.scale, w.Duration, c.runs)
	printTable(c.out, sides)
	return nil
}
