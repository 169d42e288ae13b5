package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/harborline/tideline/internal/memory"
	"github.com/harborline/tideline/lab/bench/load"
)

// One worker has the heap and the goroutines of hundreds of machines. So a collection stops all their clients for
// 30 to 70 ms, where each machine's own would take under a millisecond, and that would pass for the cluster's
// longest wait. A worker therefore collects seldom, and before an event rather than in it (journal/the-go-clients-cost.md).

const (
	// A worker has room for roomPerRate bytes of garbage for each append a second, which lasts half a minute.
	// All together take at most one part in memoryParts of the machine, but each has leastRoom.
	roomPerRate = 120 << 10
	memoryParts = 4
	leastRoom   = 600 << 20
	// A worker's GOMEMLIMIT is its room, baseMemory, and twice its share of the unanswered
	// appends. Otherwise the backlog of an overload would take three times its size.
	baseMemory = 3 << 29
	// The workers collect in turn, from twice collectAhead until collectAhead before an event, unless another was within eventsApart.
	collectAhead = time.Second
	eventsApart  = 10 * time.Second
)

func tuneHeap(o orders) (stop func()) {
	machine, _ := memlimit.FromSystem() // Or go with leastRoom.
	room := max(min(int(o.Plan.Workload.Appends.Rate)*roomPerRate, int(machine/memoryParts))/o.Share.Of, leastRoom)
	if o.Probe {
		room = leastRoom
	}
	stop = memory.Tune(room, time.Hour) // Go itself collects every two minutes.
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(room)+baseMemory+2*load.TotalPendingBytes/int64(o.Share.Of)))
	}
	return stop
}

func collectBeforeEvents(ctx context.Context, c load.Config) {
	var times []time.Duration
	for _, e := range c.Plan.Workload.Events {
		times = append(times, c.Plan.Measured()+e.At.D())
	}
	slices.Sort(times)
	ahead := collectAhead + collectAhead*time.Duration(c.Share.Index)/time.Duration(c.Share.Of)
	for i, at := range times {
		if (i == 0 || at-times[i-1] >= eventsApart) && c.Clock.SleepUntil(ctx, at-ahead) {
			runtime.GC()
		}
	}
}
