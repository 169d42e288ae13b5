package sweep

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/lab/sim"
)

const (
	seedsPerCell = 3
	// A run is measured for runLength, after warmUp. Its fault begins a sixth of the way in.
	warmUp, runLength = 2 * time.Second, time.Minute

	// The rule's waits may be worseWaits times the control's, and its time short of
	// replicas worseShort percentage points more.
	worseWaits, worseShort = 1.25, 1.0
)

// asControl makes a cluster react only to a second of silence.
func asControl(config sim.Config) sim.Config {
	config.Tuning = node.Tuning{Suspicion: time.Second}
	config.Tamper = func(e *peer.Envelope) *peer.Envelope {
		if e.Heartbeat == nil || len(e.Heartbeat.Slow) == 0 {
			return e
		}
		tampered, beat := *e, *e.Heartbeat
		tampered.Heartbeat, beat.Slow = &beat, nil
		return &tampered
	}
	return config
}

func (c cell) config(seed uint64) sim.Config {
	return sim.Config{Seed: seed, Nodes: c.nodes, Zones: c.zones, FiniteCPU: true}
}

func (c cell) play(config sim.Config, length time.Duration) (f figures) {
	w := newWorld(config)
	w.startLoad(c.rate())
	w.Run(warmUp)
	if c.stallGap != 0 {
		w.startNoise(c.stallGap)
	}
	w.After(length/6, func() { c.fault.strike(w, w.Nodes[config.Seed%uint64(c.nodes)]) })
	w.measure(&f, length)
	w.drain()
	return f
}

// Compare plays the cells whose names match pattern, each with the default rule and with
// the control, on a few seeds from firstSeed on. It fails if the rule is worse in any.
func Compare(report io.Writer, firstSeed uint64, pattern string) error {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		return err
	}
	chosen := slices.DeleteFunc(slices.Clone(cells), func(c cell) bool { return !wanted.MatchString(c.String()) })
	if len(chosen) == 0 {
		return fmt.Errorf("no cell matches %q", pattern)
	}
	results := make([]struct{ rule, control [seedsPerCell]figures }, len(chosen))
	var runs []func()
	for i, c := range chosen {
		for s := range uint64(seedsPerCell) {
			config := c.config(firstSeed + s)
			runs = append(runs,
				func() { results[i].rule[s] = c.play(config, runLength) },
				func() { results[i].control[s] = c.play(asControl(config), runLength) })
		}
	}
	fmt.Fprintf(report, "%d runs of %v, on %d seeds from %d. Each column has the rule, then the control.\n",
		len(runs), runLength, seedsPerCell, firstSeed)
	if err := inParallel(runs); err != nil {
		return err
	}

	fmt.Fprintf(report, "%-32s %7s | %13s | %13s | %11s | %11s | %11s | %11s | %4s |\n",
		"cell", "busy %", "p99 ms", "longest ms", "failed", "short %", "running %", "epochs", "idle")
	failed := 0
	for i, c := range chosen {
		rule, control := pool(results[i].rule[:]), pool(results[i].control[:])
		verdict := "ok"
		if worse := worseIn(rule, control); len(worse) > 0 {
			verdict = "FAIL " + strings.Join(worse, ", ")
			failed++
		}
		fmt.Fprintf(report, "%-32v %3.0f %3.0f | %6.1f %6.1f | %6.0f %6.0f | %5d %5d | %5.1f %5.1f | %5.1f %5.1f | %5d %5d | %2d %d | %s\n",
			c, percent(rule.busy, rule.nodeTime), percent(control.busy, control.nodeTime),
			milliseconds(rule.p99()), milliseconds(control.p99()), milliseconds(rule.longest()), milliseconds(control.longest()),
			rule.failed, control.failed, rule.shortPercent(), control.shortPercent(),
			rule.shortRunningPercent(), control.shortRunningPercent(),
			rule.epochChanges, control.epochChanges, rule.mostIdle, control.mostIdle, verdict)
	}
	if failed > 0 {
		return fmt.Errorf("the rule is worse than the control in %d of %d cells", failed, len(chosen))
	}
	return nil
}

// worseIn names the figures in which the rule is too far behind the control.
func worseIn(rule, control figures) (names []string) {
	if float64(rule.p99()) > worseWaits*float64(control.p99()) {
		names = append(names, "p99")
	}
	if float64(rule.longest()) > worseWaits*float64(control.longest()) {
		names = append(names, "longest")
	}
	if rule.shortPercent() > control.shortPercent()+worseShort || rule.shortRunningPercent() > control.shortRunningPercent()+worseShort {
		names = append(names, "short")
	}
	return names
}
