package sweep

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

const sampleEvery = 50 * time.Millisecond

// figures is what was seen in one run, or in several together.
type figures struct {
	// waits includes those of the appends that failed.
	waits        []time.Duration
	failed       int
	epochChanges int
	// Of the samples, short counts those in which the map left some shard short of a replica
	// or a zone, and shortRunning those in which the replicas that were running did.
	samples, short, shortRunning int
	// mostIdle is the most nodes that were without writers at once.
	mostIdle int
	// busy is how much of their time, nodeTime, the nodes spent working.
	busy, nodeTime time.Duration
}

// measure lets d pass, and counts what happens in f. Appends may still be unanswered afterwards.
func (w *world) measure(f *figures, d time.Duration) {
	epochs, busy := w.totals()
	w.measuring = f
	w.Run(d)
	w.measuring = nil
	epochsAfter, busyAfter := w.totals()
	f.epochChanges += epochsAfter - epochs
	f.busy += busyAfter - busy
	f.nodeTime += d * time.Duration(len(w.Nodes))
}

func (w *world) totals() (epochs int, busy time.Duration) {
	for shard := range record.ShardID(shards) {
		epochs += int(w.Epoch(shard))
	}
	for _, n := range w.Nodes {
		busy += n.Busy
	}
	return epochs, busy
}

func (w *world) sample() {
	f := w.measuring
	if f == nil {
		return
	}
	f.samples++
	if w.someShardShort(w.Replicas) {
		f.short++
	}
	if w.someShardShort(w.RunningReplicas) {
		f.shortRunning++
	}
	writers := map[*sim.Node]bool{}
	for shard := range record.ShardID(shards) {
		writers[w.Writer(shard)] = true
	}
	f.mostIdle = max(f.mostIdle, len(w.Nodes)-len(writers))
}

func (w *world) someShardShort(replicasOf func(record.ShardID) []*sim.Node) bool {
	var zones []string
	for shard := range record.ShardID(shards) {
		replicas := replicasOf(shard)
		zones = zones[:0]
		for _, n := range replicas {
			if !slices.Contains(zones, n.Zone()) {
				zones = append(zones, n.Zone())
			}
		}
		if len(replicas) < shardmap.Copies || len(zones) < min(w.zones, shardmap.Copies) {
			return true
		}
	}
	return false
}

func pool(runs []figures) (sum figures) {
	for _, f := range runs {
		sum.waits = append(sum.waits, f.waits...)
		sum.failed += f.failed
		sum.epochChanges += f.epochChanges
		sum.samples += f.samples
		sum.short += f.short
		sum.shortRunning += f.shortRunning
		sum.mostIdle = max(sum.mostIdle, f.mostIdle)
		sum.busy += f.busy
		sum.nodeTime += f.nodeTime
	}
	return sum
}

func (f figures) p99() time.Duration           { return quantile(f.waits, 0.99) }
func (f figures) longest() time.Duration       { return slices.Max(f.waits) }
func (f figures) shortPercent() float64        { return percent(f.short, f.samples) }
func (f figures) shortRunningPercent() float64 { return percent(f.shortRunning, f.samples) }

// quantile sorts durations.
func quantile(durations []time.Duration, q float64) time.Duration {
	slices.Sort(durations)
	return durations[int(q*float64(len(durations)))]
}

func percent[N int | time.Duration](part, whole N) float64 {
	return 100 * float64(part) / float64(whole)
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
