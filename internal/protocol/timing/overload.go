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
