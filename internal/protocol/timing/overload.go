package timing

import "time"

// Telling an overload from the backlog of a fault. See flow/lasting.go.
const (
	// Outage is the time without an append that may have been one.
	Outage = 500 * time.Millisecond
	// LastingOverload outlasts the backlog of a shorter stall.
	LastingOverload = 3 * time.Second
	// An outage's backlog drains within DrainsPerOutage times its length, on a node that is up to 83% busy.
	DrainsPerOutage = 5
	// LongestExcuse is the clients' default timeout.
	LongestExcuse = 30 * time.Second
)

// DiskStall is how long a sync takes before its node suspects that other disks have stalled with its own. It goes on
// doing so for as long afterwards. Stalls that begin or end this far apart therefore count as one. See shardlog/sharedstall.go.
const DiskStall = StuckAfter / 2
