// Package compare finds the load that each system holds and what a frozen node
// costs it, and turns the results into a table and plots.
package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
	"github.com/harborline/tideline/lab/rivals/play"
	"github.com/harborline/tideline/lab/rivals/system"
)

// The runs are short, so that all of them fit into a few minutes.
const (
	warmup    = 3 * time.Second
	duration  = 12 * time.Second // Longer than a TTL, or no lease could be lost.
	freezeAt  = time.Second
	freezeFor = 12 * time.Second
	// afterFreeze gives the holders of lost leases the time to find that out.
	afterFreeze = 4 * time.Second

	// What a run of each kind is expected to take, with its set-up.
	sweepRunTakes  = warmup + duration + 8*time.Second
	freezeRunTakes = warmup + freezeAt + freezeFor + afterFreeze + 8*time.Second
)

// Config says what to compare.
type Config struct {
	Workload *workload.Workload
	// Feature is empty for the whole workload. A feature has no freeze test.
	Feature  play.Feature
	Entrants []Entrant
	// FreezeScale is the scale of the freeze test, for each system that holds it.
	FreezeScale float64
	// Budget is the time for everything. Each sweep stops when its share has run out.
	Budget   time.Duration
	Progress io.Writer
}

// An Entrant is a system and the scales to try, in rising order.
type Entrant struct {
	System system.System
	Scales []float64
}

// Results are all that the table and the plots are made from.
type Results struct {
	Workload string     `json:"workload"`
	Seed     uint64     `json:"seed"`
	Nodes    int        `json:"nodes"`
	Cores    int        `json:"machine_cores"`
	Date     string     `json:"date"`
	Systems  []Standing `json:"systems"`
}

// A Standing is how one system did.
type Standing struct {
	System string `json:"system"`
	// Sweep ends with the first scale that didn't hold, if one was reached.
	Sweep  []*play.Result `json:"sweep"`
	Freeze *play.Result   `json:"freeze,omitempty"`
}

// held returns the last run that held, among those up to a scale, or nil.
func (s *Standing) held(upTo float64) (last *play.Result) {
	for _, r := range s.Sweep {
		if r.Scale <= upTo && r.Shortfall() == "" {
			last = r
		}
	}
	return last
}

// Run makes the comparison. An error with one system doesn't stop the others, so
// there are always results.
func Run(ctx context.Context, c Config) (*Results, error) {
	results := &Results{
		Workload: c.Workload.Name, Nodes: c.Workload.Nodes, Cores: runtime.NumCPU(), Date: time.Now().Format(time.DateOnly),
	}
	// With one seed, all the systems get the same requests at the same scale.
	seeded := *c.Workload
	seeded.Seed = cmp.Or(seeded.Seed, new(uint64(rand.Uint32())))
	c.Workload, results.Seed = &seeded, *seeded.Seed

	var errs []error
	end := time.Now().Add(c.Budget)
	for i, entrant := range c.Entrants {
		share := time.Until(end) / time.Duration(len(c.Entrants)-i)
		standing, err := c.try(ctx, entrant, time.Now().Add(share))
		results.Systems, errs = append(results.Systems, standing), append(errs, err)
	}
	return results, errors.Join(errs...)
}

func (c *Config) try(ctx context.Context, e Entrant, end time.Time) (s Standing, err error) {
	s.System = e.System.Name()
	w := *c.Workload
	w.Warmup, w.Duration, w.Events = workload.Duration(warmup), workload.Duration(duration), nil
	for _, scale := range e.Scales {
		if time.Until(end) < sweepRunTakes+freezeRunTakes {
			fmt.Fprintf(c.Progress, "%s: no time is left for scale %g\n", s.System, scale)
			break
		}
		result, err := c.play(ctx, e.System, &w, scale)
		if err != nil {
			return s, err
		}
		if s.Sweep = append(s.Sweep, result); result.Shortfall() != "" {
			break
		}
	}

	if held := s.held(c.FreezeScale); held != nil {
		w.Duration = workload.Duration(freezeAt + freezeFor + afterFreeze)
		w.Events = []workload.Event{{
			Do: workload.Pause, Node: workload.Busiest, At: workload.Duration(freezeAt), For: workload.Duration(freezeFor),
		}}
		s.Freeze, err = c.play(ctx, e.System, &w, held.Scale)
	}
	return s, err
}

func (c *Config) play(ctx context.Context, s system.System, w *workload.Workload, scale float64) (*play.Result, error) {
	debug.FreeOSMemory() // So that no run pays for the garbage of the last.
	began := time.Now()
	r, err := play.Run(ctx, play.Config{System: s, Workload: w, Scale: scale, Feature: c.Feature})
	if err == nil {
		test := "calm"
		if len(w.Events) > 0 {
			test = "frozen"
		}
		fmt.Fprintf(c.Progress, "%s at %g, %s, in %.0f s: append p99 %s, longest %s; %s\n",
			r.System, scale, test, time.Since(began).Seconds(),
			report.Wait(r.AppendP99), report.Wait(r.LongestAppendWait), cmp.Or(r.Shortfall(), "holds"))
	}
	return r, err
}
