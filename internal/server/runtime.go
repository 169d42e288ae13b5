package server

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// A busy node makes garbage fast and has little that is live, so it collects half as often as Go would.
	gcPercent = 200
	// A node has work for a few threads. With more, the collector takes every
	// core of the machine whenever it runs.
	maxThreads = 8
)

// TuneRuntime sets up Go's runtime for a process that is one node. It leaves alone
// whatever the environment has set.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	limit, err := memlimit.FromCgroup()
	if err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit / 4 * 3)) // Sockets and the page cache count too.
	}
}
