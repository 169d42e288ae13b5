package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/harborline/tideline/internal/memory"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/load"
	"github.com/harborline/tideline/lab/bench/workload"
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
	// garbagePerAppend is about that of an append and its deliveries. A worker has the pages for it ready before the run.
	garbagePerAppend = 3 << 10
	// A worker's GOMEMLIMIT is its room, baseMemory, and twice its share of the unanswered
	// appends. Otherwise the backlog of an overload would take three times its size.
	baseMemory = 3 << 29
	// The workers collect in turn, from twice collectAhead until collectAhead before an event, unless another was within eventsApart.
	collectAhead = time.Second
	eventsApart  = 10 * time.Second
	// collectEvery comes before the two minutes after which Go would collect by itself, unrecorded.
	collectEvery = 110 * time.Second
	// A collection counts from collectionMargin before it until as long after, for the requests that are under way
	// and those that it has held up. It is recorded collectionNotice before that, ahead of any of their records.
	collectionMargin = 50 * time.Millisecond
	collectionNotice = 150 * time.Millisecond
)

// A workerHeap makes a worker's collections, and records them, so that no wait which they lengthen counts as calm.
type workerHeap struct {
	run  atomic.Pointer[load.Config] // Nil until the run begins.
	stop func()
}

func tuneHeap(o orders) *workerHeap {
	room, ready := heapSizes(o.Plan, o.Share.Of)
	if o.Probe {
		room, ready = leastRoom, 0
	}
	h := new(workerHeap)
	h.stop = memory.TuneAhead(room, collectEvery, ready, h.collect)
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(room)+baseMemory+2*load.TotalPendingBytes/int64(o.Share.Of)))
	}
	return h
}

// garbageRate returns how many appends a second would make as much garbage as the whole load.
func garbageRate(w *workload.Workload) float64 {
	const renewalsPerAppend, appendsPerLookup = 2, 4
	return w.Appends.Rate + w.RenewalRate()/renewalsPerAppend + w.Discovery.Rate*appendsPerLookup
}

// heapSizes returns how much garbage each of so many workers has room for, and how much of that it will use.
func heapSizes(p *load.Plan, workers int) (room, ready int) {
	machine, _ := memlimit.FromSystem() // Or go with leastRoom.
	rate := garbageRate(p.Workload)
	room = max(min(int(rate)*roomPerRate, int(machine/memoryParts))/workers, leastRoom)
	var last, longest time.Duration
	for _, at := range append(collections(p), p.End()) {
		last, longest = at, max(longest, at-last)
	}
	return room, min(int(rate*longest.Seconds())*garbagePerAppend/workers, room)
}

func (h *workerHeap) collect() {
	c := h.run.Load()
	if c == nil {
		runtime.GC()
		return
	}
	from := c.Clock.Now() + collectionNotice
	c.Recorder.Lane(0).Add(&history.Record{Op: history.Collecting, Sent: from, Got: history.Never})
	time.Sleep(collectionNotice + collectionMargin)
	runtime.GC()
	c.Recorder.Lane(0).Add(&history.Record{Op: history.Collecting, Sent: from, Got: c.Clock.Now() + collectionMargin})
}

// collections returns the times of the events that the workers collect before.
func collections(p *load.Plan) (apart []time.Duration) {
	var times []time.Duration
	for _, e := range p.Workload.Events {
		times = append(times, p.Measured()+e.At.D())
	}
	slices.Sort(times)
	for i, at := range times {
		if i == 0 || at-times[i-1] >= eventsApart {
			apart = append(apart, at)
		}
	}
	return apart
}

func (h *workerHeap) collectBeforeEvents(ctx context.Context, c load.Config) {
	ahead := collectAhead + collectAhead*time.Duration(c.Share.Index)/time.Duration(c.Share.Of)
	for _, at := range collections(c.Plan) {
		if c.Clock.SleepUntil(ctx, at-ahead-collectionNotice-collectionMargin) {
			h.collect()
		}
	}
}
