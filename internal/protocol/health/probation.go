package health

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Record is one node's history of faults, which sets how long it must be well
// before it is given work again.
//
// A fault is a strike only if the node had served its probation. So a node that
// keeps failing while it has no work waits no longer for that, and one that fails
// at any fixed interval ends with a probation longer than the interval.
type Record struct {
	strikes int
	// well is how long the node has been well, and clean how long since its strikes changed.
	well, clean time.Duration
	// served is set from the end of a probation until the next strike.
	served bool
	// stopped is set from a stop in good order until the node has been well for the longest probation.
	stopped bool
}

// Well notes that the node has been well for a step of time.
func (r *Record) Well(step time.Duration) {
	r.well += step
	r.clean += step
	if r.strikes > 0 && r.clean > timing.LongestProbation+r.length() {
		r.strikes, r.clean = r.strikes-1, 0
	}
	r.served = r.served || r.Left() == 0
	r.stopped = r.stopped && r.well < timing.LongestProbation
}

// Absent notes that the node can't work now, for no fault that is known to be its own.
func (r *Record) Absent() { r.well = 0 }

// Stopping notes that the node is handing over its work, or has. One stop is a deploy,
// and no fault. A node that is stopped again and again is flapping like any other.
func (r *Record) Stopping() {
	if r.stopped {
		r.Failed()
	}
	r.well, r.served, r.stopped = 0, false, true
}

// Failed notes that the node has a fault now.
func (r *Record) Failed() {
	if r.served && r.length() < timing.LongestProbation {
		r.strikes++
	}
	r.well, r.clean, r.served = 0, 0, false
}

func (r *Record) length() time.Duration {
	return min(timing.Probation<<r.strikes, timing.LongestProbation)
}

// Left returns how much longer the node must be well before it is given work.
func (r *Record) Left() time.Duration { return max(r.length()-r.well, 0) }

// OnProbation reports whether the node has had a fault, and not been well for long enough since.
func (r *Record) OnProbation() bool { return r.strikes > 0 && r.Left() > 0 }

// share returns how much of its usual work the node may be given, from 0 to 1, if
// its probation had this length. After a fault it gets a little at first.
func (r *Record) share(length time.Duration) float64 {
	switch {
	case r.well < length:
		return 0
	case r.strikes == 0:
		return 1
	}
	return min(float64(r.well-length)/float64(timing.Ramp), 1)
}
