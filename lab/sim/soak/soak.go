// Package soak plays hours of simulated time, to find what a seed of a few seconds
// can't: something that grows for ever. The promises are checked throughout, as in
// any other run, among them that no history goes early.
//
// Steady has constant load and an occasional fault, and wants nothing to grow. Flap
// has one node fail every ten seconds, and wants the map to stay small.
package soak

import (
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/lab/sim"
)

const (
	// longestFault is long enough for a node to be marked away, and for its shards to move.
	longestFault = 15 * time.Second
	// memory is how long the checkers remember what is over. See check.Checker.Forget.
	memory = 45 * time.Second
	// elders is how many nodes never restart, since a restart would hide their leaks.
	elders = 2
	// wipes is how many disks a run replaces. It doesn't grow with the run's length,
	// because the map keeps a tombstone for each, for good.
	wipes = 3
	// samples is how many times a run measures itself.
	samples = 120
)

// ShortestSteady is the least Duration in which the load reaches a steady state.
const ShortestSteady = 6 * time.Minute

// Config describes a run.
type Config struct {
	Seed     uint64
	Duration time.Duration
	// Report gets the figures.
	Report io.Writer
}

// Steady fails t if the nodes' memory, the map, the disks or the simulator itself keep
// growing. With limited, a limit on retained bytes trims the log, and not its age.
// It measures the heap, so nothing else may run in the process meanwhile.
func Steady(t sim.T, config Config, limited bool) {
	t.Helper()
	world := sim.Config{
		Seed: config.Seed, Nodes: 5, Shards: 4, Drift: 400, Retention: 10 * time.Second,
		// Bounded tables must reach their bounds early, or they would look like leaks.
		Tuning: node.Tuning{AwayAfter: 10 * time.Second, RaftEntries: 16, DedupEntries: 16, Remember: 5 * time.Second},
	}
	if limited {
		world.Retention, world.MaxBytes = 30*time.Second, 50<<10
	}
	r := &run{Cluster: sim.New(t, world), config: config, sizes: sizes{}}
	r.Weather = sim.Weather{Encoded: 0.01, Torn: true}
	r.load = startLoad(r.Cluster)
	r.Every(memory/8, func() { r.Forget(memory) })
	r.After(r.Between(0, time.Minute), r.strike)

	for sample := 1; sample <= samples; sample++ {
		for r.Now() < config.Duration/samples*time.Duration(sample) {
			r.load.admitVisitor()
			r.Run(visitorEvery)
		}
		r.measure()
	}
	fmt.Fprintf(config.Report, "%v with %d faults: %d of %d appends acknowledged\n", config.Duration, r.faults, r.load.acked, r.load.sent)
	r.sizes.print(config.Report, heapSize, nodesSize, mapSize, disksSize, mostOffsets, fullestLog)
	if growing := r.sizes.growing(); len(growing) > 0 {
		r.sizes.print(config.Report, growing...)
		r.Failf("L5: these keep growing: %q", growing)
	}
	if usual := median(r.sizes[fullestLog]); limited && usual > int(world.MaxBytes)*5/4 {
		r.Failf("L5: the fullest log usually has %d bytes, and the limit is %d", usual, world.MaxBytes)
	}
	// A cluster that had stopped working would not grow either.
	if r.load.acked < r.load.sent*9/10 {
		r.Failf("L4: only %d of %d appends were acknowledged\n%s", r.load.acked, r.load.sent, r.Describe())
	}
}

type run struct {
	*sim.Cluster
	config        Config
	load          *load
	sizes         sizes
	faults, wiped int
}

// strike starts one fault, and schedules its end and the next one.
func (r *run) strike() {
	n := r.Nodes[r.Rand.IntN(len(r.Nodes))]
	mortal := r.Nodes[elders+r.Rand.IntN(len(r.Nodes)-elders)]
	faults := []func(){
		mortal.Crash, mortal.Kill, mortal.Terminate, n.Pause, n.StallDisk,
		func() { n.TakeRoom(0) },
		func() { r.Isolate(n) },
		func() { r.CutOneWay(n, r.Others(n)[0]) },
	}
	fault := faults[r.Rand.IntN(len(faults))]
	if r.Now() > r.config.Duration/(wipes+1)*time.Duration(r.wiped+1) && r.Exposed() == nil {
		fault = mortal.Wipe
		r.wiped++
	}
	r.faults++
	fault()
	r.After(r.Between(time.Second, longestFault), func() {
		r.Heal()
		n.Resume()
		n.ResumeDisk()
		mortal.Start()
		r.After(r.Between(20*time.Second, time.Minute), r.strike)
	})
}

// The sizes that are measured, besides each field of the nodes' memory.
const (
	heapSize    = "the heap, with the simulator"
	nodesSize   = "the nodes' memory"
	mapSize     = "the encoded map"
	disksSize   = "the disks"
	offsetsHeld = "the offsets that the disks hold"
	mostOffsets = "the most offsets that one disk holds"
	fullestLog  = "the fullest log"
)

func (r *run) measure() {
	sample := map[string]int{mapSize: len(r.Map().Encode()), heapSize: liveHeap()}
	for _, n := range r.Nodes {
		sample[disksSize] += int(n.Disk.Size())
		offsets := 16 * n.Disk.Offsets() // About what each would take in an index.
		sample[offsetsHeld] += offsets
		sample[mostOffsets] = max(sample[mostOffsets], offsets) // In the sum, a wiped disk hides the others' growth.
		if !n.Running() {
			continue
		}
		sample[fullestLog] = max(sample[fullestLog], int(n.Status().DiskBytes))
		for field, bytes := range n.Footprint() {
			sample[field] += bytes
			sample[nodesSize] += bytes
		}
	}
	r.sizes.add(sample)
}

// liveHeap sees what Footprint can't: callbacks, spare capacity, the clients and the checkers.
func liveHeap() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
