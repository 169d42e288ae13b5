package health

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// Work is late if it takes lateFactor times as long as it takes the other nodes, and a margin.
	lateFactor = 3
	// Being late for one unit of time is made up for by being prompt for this many.
	// So a node is slow in the end if it is late for more than a quarter of the time.
	promptPerLate = 3
)

// A Lag follows how long one node takes over work, compared with the others.
type Lag struct {
	// delay is how long its work takes now, and mean how long it has taken lately.
	delay, mean time.Duration
	// margin is how much later than the others it may be now.
	margin time.Duration
	// debt is the time that it has been late, less what it has made up for.
	debt time.Duration
	slow bool
}

// Slow reports whether the node has been late for too long, and not yet made up for it.
func (l *Lag) Slow() bool { return l.slow }

// Mean returns how long the node's work has taken lately.
func (l *Lag) Mean() time.Duration { return l.mean }

// Measure notes that the node's work has taken delay for the last step of time.
func (l *Lag) Measure(step, delay, margin time.Duration) {
	l.delay, l.margin = delay, margin
	l.mean = follow(l.mean, delay, step, timing.TypicalMemory)
}

// Compare judges each node against the median of the others, for the last step of
// time. When most nodes are slow the median is too, so none of them is blamed.
func Compare(lags []*Lag, step time.Duration) {
	others := make([]time.Duration, 0, 8)
	for _, l := range lags {
		others = others[:0]
		for _, other := range lags {
			if other != l {
				others = append(others, max(other.delay, other.mean))
			}
		}
		slices.Sort(others)
		if len(others) > 0 && l.delay > lateFactor*others[len(others)/2]+l.margin {
			l.debt = min(l.debt+step, timing.SlowAfter)
		} else {
			l.debt = max(l.debt-step/promptPerLate, 0)
		}
		l.slow = l.debt == timing.SlowAfter || (l.slow && l.debt > 0)
	}
}
