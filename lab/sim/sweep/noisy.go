package sweep

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/lab/sim"
)

const (
	// After the hours of noise, which goes on, nodes crash in turn. Each is down for
	// crashLength, and the next follows crashGap after its return.
	crashes               = 9
	crashLength, crashGap = 25 * time.Second, 95 * time.Second
	// zoneLossWait is how long a shard may take to serve again without a zone.
	zoneLossWait = 5 * time.Second
	slowAppend   = 50 * time.Millisecond

	mostShortPercent = 1.0
	mostMapBytes     = 5e6
	mostCrashWait    = 450 * time.Millisecond
)

// A shape is a cluster's nodes and zones.
type shape struct{ nodes, zones int }

var shapes = []shape{{3, 0}, {3, 3}, {5, 0}, {5, 3}, {9, 0}, {9, 3}}

// An aftermath is what a long noisy run has cost, and what real faults cost after it.
type aftermath struct {
	figures
	// mapBytes is the size of the encoded map, scaled to a day and 256 shards.
	mapBytes float64
	// crashWaits has the longest wait at each crash.
	crashWaits []time.Duration
	// stopped is the most shards that didn't serve without some zone.
	stopped int
}

func (s shape) play(seed uint64, length time.Duration, crashes int) (a aftermath) {
	w := newWorld(sim.Config{Seed: seed, Nodes: s.nodes, Zones: s.zones})
	w.startLoad(lightRate)
	w.Run(warmUp)
	w.startNoise(time.Minute)
	before := float64(len(w.Map().Encode()))
	w.measure(&a.figures, length)
	growth := float64(len(w.Map().Encode())) - before
	a.mapBytes = (before + max(growth, 0)*24/length.Hours()) * 256 / shards

	for i := range crashes {
		n := w.Nodes[i%s.nodes]
		n.Crash()
		probes := w.appendToEveryShard()
		w.Run(crashLength)
		a.crashWaits = append(a.crashWaits, probes.longest())
		n.Start()
		w.Run(crashGap)
	}
	for _, n := range w.Nodes[:s.zones] {
		a.stopped = max(a.stopped, w.loseZone(n.Zone()))
	}
	w.drain()
	return a
}

// appendToEveryShard returns figures that fill as the appends are answered.
func (w *world) appendToEveryShard() *figures {
	f := new(figures)
	for _, stream := range w.streams {
		w.append(w.clients[0], stream, f)
	}
	return f
}

// loseZone crashes a zone's nodes for a while, and returns how many shards didn't serve meanwhile.
func (w *world) loseZone(zone string) int {
	for _, n := range w.Nodes {
		if n.Zone() == zone {
			n.Crash()
		}
	}
	probes := w.appendToEveryShard()
	w.Run(zoneLossWait)
	stopped := shards - len(probes.waits) + probes.failed
	for _, n := range w.Nodes {
		n.Start()
	}
	w.Run(crashGap)
	return stopped
}

// Noisy has every node of several clusters stall about once a minute for length, under
// light load. Then it crashes nodes, and zones, in turn. It fails if any cluster misses a target.
func Noisy(report io.Writer, seed uint64, length time.Duration) error {
	results := make([]aftermath, len(shapes))
	var runs []func()
	for i, s := range slices.Backward(shapes) { // The largest take longest.
		runs = append(runs, func() { results[i] = s.play(seed, length, crashes) })
	}
	fmt.Fprintf(report, "%v of noise and then %d crashes, on seed %d. The map is scaled to a day and 256 shards.\n", length, crashes, seed)
	if err := inParallel(runs); err != nil {
		return err
	}

	fmt.Fprintln(report, "nodes zones | short % | over 50 ms % | failed | epochs | map MB | crash ms: median worst | shards stopped by a zone |")
	failed := 0
	for i, a := range results {
		verdict := "ok"
		if missed := a.missed(); len(missed) > 0 {
			verdict = "FAIL " + strings.Join(missed, ", ")
			failed++
		}
		slices.Sort(a.waits)
		prompt, _ := slices.BinarySearch(a.waits, slowAppend+1)
		fmt.Fprintf(report, "%5d %5d | %7.2f | %12.3f | %6d | %6d | %6.1f | %16.0f %5.0f | %24d | %s\n",
			shapes[i].nodes, shapes[i].zones, a.shortRunningPercent(), percent(len(a.waits)-prompt, len(a.waits)),
			a.failed, a.epochChanges, a.mapBytes/1e6,
			milliseconds(quantile(a.crashWaits, 0.5)), milliseconds(slices.Max(a.crashWaits)), a.stopped, verdict)
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d clusters missed a target", failed, len(shapes))
	}
	return nil
}

// missed names the targets that a run has missed.
func (a aftermath) missed() (names []string) {
	if a.shortRunningPercent() > mostShortPercent {
		names = append(names, "short")
	}
	if a.failed > 0 {
		names = append(names, "failed")
	}
	if a.mapBytes > mostMapBytes {
		names = append(names, "map")
	}
	if slices.Max(a.crashWaits) > mostCrashWait {
		names = append(names, "crash")
	}
	if a.stopped > 0 {
		names = append(names, "zone")
	}
	return names
}
