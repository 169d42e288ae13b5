// Package flow is the backpressure: it decides how much may be sent to a node, so that no queue grows long.
//
// A full link is shared out by connection. A hundred clients then starve the two connections
// that replicate, nothing is committed, and the clients' retries keep it so. The cure is to keep
// the backlog in the clients, and to give way in this order:
//
//	budget.go       bulk flows, such as repair and reads of history, slow down as soon as replication is delayed
//	gate.go         if that isn't enough, clients get credit for their appends, in turn
//	rate.go         at a rate that holds the delay at a target
//	window.go       and no follower is sent much more than it has shown that it can take
//
// All but the last go by one measure: how long the detector's pings wait on the replication
// lanes. A cluster with room pays nothing, since none of this sends a message until that wait is long.
//
// The package is arithmetic only, and nothing in it is needed for safety.
package flow

import (
	"math"
	"time"
)

// Recent adds up bytes, and lets them fade.
type Recent float64

// Bytes returns what has not faded yet.
func (m Recent) Bytes() int { return int(m) }

// Add counts more bytes.
func (m *Recent) Add(bytes int) { *m += Recent(bytes) }

// Fade lets a step of time pass. What is left is about what was added within memory.
func (m *Recent) Fade(step, memory time.Duration) { *m *= Recent(growth(-step, memory)) }

// growth returns the factor by which something grows in a step of time, if it grows e-fold in each period.
func growth(step, period time.Duration) float64 { return math.Exp(float64(step) / float64(period)) }

// follow moves a mean towards the value that has held for a step of time.
func follow(mean, value, step, memory time.Duration) time.Duration {
	return value + time.Duration(float64(mean-value)*growth(-step, memory))
}
