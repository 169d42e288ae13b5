package server

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// maxThreads is enough for a node's work. With more, the collector takes every
// core of the machine whenever it runs.
const maxThreads = 8

// TuneRuntime sets up Go's runtime for a process that is one node. It leaves alone
// whatever the environment has set.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	limit, err := memlimit.FromCgroup()
	if err == nil && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(limit / 4 * 3)) // Sockets and the page cache count too.
	}
}
