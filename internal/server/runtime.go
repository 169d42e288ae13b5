package server

import (
	"os"
	"runtime"
	"time"

	"github.com/harborline/tideline/internal/memory"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/server/forkjoin"
)

const (
	// A busy node makes garbageBytes in about collectEvery.
	garbageBytes = 320 << 20
	collectEvery = 5 * time.Second
	// A node has work for a few threads. With more, the collector takes every
	// core of the machine whenever it runs.
	maxThreads = 8
)

// TuneRuntime sets up Go's runtime for a process that is one node, unless the
// environment has. Call the result when the node has stopped.
func TuneRuntime() (release func()) {
	// The variable overrides maxThreads, which says why it is best left unset. Set it to give a node
	// fewer threads, or to try more. No journal entry measures the gain of more.
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	given := cpus()
	spareProcessors = 2
	runtime.GOMAXPROCS(given + spareProcessors)
	return memory.Tune(garbageBytes, collectEvery)
}

// spareProcessors is how many of GOMAXPROCS stand for no CPU. TuneRuntime adds one for the protocol
// thread and one for the log's, so that neither waits for Go's scheduler, which has no priorities.
var spareProcessors int

// parallel returns node.World.Parallel. A small node's CPUs are all needed for its sockets, its turns and its log, so it has none.
func parallel(wanted func() bool) func(int, int, func(int, *prefetch.Queue)) {
	const leastCPUs, mostThreads = 6, 4
	if cpus() < leastCPUs {
		return nil
	}
	pool := forkjoin.New(min(cpus()/2, mostThreads))
	return func(items, records int, work func(int, *prefetch.Queue)) {
		if !wanted() {
			records = 0 // The pool then starts no thread.
		}
		pool.Run(items, records, work)
	}
}

// cpus returns how many CPUs the node may use.
func cpus() int { return runtime.GOMAXPROCS(0) - spareProcessors }
