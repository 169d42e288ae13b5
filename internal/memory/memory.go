// Package memory sets up Go's heap for a process that has a small live heap, makes
// garbage fast, and must not keep anyone waiting: that is, a node.
// It spends memory on that, in two ways. Collections are rare and begin early
// (memory.go), and the heap is in huge pages (hugepages_linux.go).
// Under a container's limit it spends less. See docs/sizing.md.
package memory

import (
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	checkEvery = 100 * time.Millisecond
	// leastGarbage is not worth a collection.
	leastGarbage = 16 << 20
	// For startUp, a process counts as quiet, and no pages are made ready ahead of use. They are
	// never given back, and the burst in which a node reads its disk says nothing of the load to come.
	startUp = 2 * time.Second
)

// Tune lets up to room bytes of garbage build up between collections, or as much as is
// live if that is more, until stop is called. Call it when the process starts. If
// GOGC or GOMEMLIMIT is set, it only asks for huge pages.
//
// Once period has passed since the last collection, room no longer counts, and nor does
// live memory without pointers, which costs a collection nothing. So a process with a light
// load stays small, and spares itself the cost of fresh pages.
//
// Go begins a collection as late as it can, and then makes whoever allocates help
// to finish in time. For tens of milliseconds that stalls the very goroutines that
// others wait for. A collection that begins far from the limit should need less
// help, though with thousands of goroutines it did not (journal/rounds.md).
func Tune(room int, period time.Duration) (stop func()) {
	return TuneAhead(room, period, 0, runtime.GC)
}

// TuneAhead is Tune for a process that can afford to wait, before it starts, until so many bytes of its
// heap are ready. A virtual machine may provide only a few hundred megabytes of fresh pages a second.
// Each collection is a call of gc, which must call runtime.GC.
func TuneAhead(room int, period time.Duration, ready int, gc func()) (stop func()) {
	limit, err := memlimit.FromCgroup()
	limited := err == nil
	if limited {
		room = int(min(uint64(room), limit/8))
	}
	pages := reserve(3 * room)
	for upTo := 0; upTo < min(ready, room); upTo += 1 << 20 {
		pages.touch(uint64(upTo))
	}
	// Either variable hands the collector back to Go, which can save memory. Leave them unset unless
	// memory is short: with Go's defaults and no huge pages, five nodes took 1.5 to 1.6 GB against 2.9
	// to 3.0, but a failover's longest wait was 177 to 757 ms against 181 to 195. The two were not
	// separated there (journal/cost-of-a-round.md).
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	if limited {
		debug.SetMemoryLimit(int64(limit / 4 * 3)) // Sockets and the page cache count too.
	}
	stopping := make(chan struct{})
	go collect(uint64(room), period, pages, gc, stopping)
	return func() { close(stopping) }
}

func collect(room uint64, period time.Duration, pages *reservation, gc func(), stopping <-chan struct{}) {
	ticker := time.NewTicker(checkEvery)
	defer ticker.Stop()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	started := time.Now()
	collected, share := started, randomShare()
	var growth recentGrowth
	for percent, before := 0, uint64(0); ; {
		metrics.Read(samples)
		live, used, scannable := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		garbage := max(room, live)
		// Go's own trigger stays as a backstop, for a burst between two checks. Below
		// leastLive it reckons as if that much were live.
		const leastLive = 4 << 20
		if backstop := int(100 * 2 * garbage / max(live, leastLive)); backstop != percent {
			percent = backstop
			debug.SetGCPercent(percent)
		}
		// Have the pages ready that the next second will use, as far as the next collection.
		growth.add(used - min(before, used))
		starting := time.Since(started) < startUp
		if !starting {
			pages.touch(min(used+growth.perSecond(), (live+garbage)*5/4))
		}
		garbage = max(uint64(share*float64(room)), live)
		if starting || time.Since(collected).Seconds() > share*period.Seconds() {
			garbage = max(leastGarbage, min(scannable, live))
		}
		if before = used; used > live+garbage {
			gc()
			collected, share = time.Now(), randomShare()
			continue
		}
		select {
		case <-ticker.C:
		case <-stopping:
			return
		}
	}
}

// randomShare returns how much of the room and the period the next collection waits for. Nodes
// that start together under equal loads would otherwise collect together for ever. A commit
// needs only two of three replicas, so it gets round one that is collecting, but not round all.
func randomShare() float64 { return 1 - rand.Float64()/3 }

// recentGrowth is how much the heap grew before each of the last few checks.
type recentGrowth [3]uint64

func (g *recentGrowth) add(bytes uint64) { *g = recentGrowth{g[1], g[2], bytes} }

// perSecond goes by the least of them. Otherwise one burst, as when a node encodes
// a large map, would pass for a load, and leave it with pages that it never uses.
func (g *recentGrowth) perSecond() uint64 { return slices.Min(g[:]) * uint64(time.Second/checkEvery) }
