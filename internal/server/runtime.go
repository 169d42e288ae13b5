package server

import (
	"os"
	"runtime"

	"github.com/harborline/tideline/internal/hugepages"
)

const (
	// A node's live heap is small and it makes garbage fast, so by default it
	// would collect several times a second. The ballast counts as live, which
	// spaces the collections, and is never touched, so it takes no memory itself.
	ballastBytes = 256 << 20
	// A node has work for a few threads. With more, the collector takes every
	// core of the machine whenever it runs.
	maxThreads = 8
	// hugeBytes is as large as the heap of a busy node gets.
	hugeBytes = 1 << 30
)

// TuneRuntime sets up Go's runtime for a process that is one node, unless the
// environment has. Call the result when the node has stopped.
func TuneRuntime() (release func()) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	var ballast []byte
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, ballastBytes)
	}
	hugepages.Request(hugeBytes)
	return func() { runtime.KeepAlive(ballast) }
}
