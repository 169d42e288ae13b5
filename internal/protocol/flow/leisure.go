package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

const (
	// These are in bytes a timing.BulkStep. The least costs a node about a third of a core. It
	// is that high because watchers that gain on nothing would cost as much for ever.
	leastLeisure  = 96 << 10
	mostLeisure   = 4 << 20
	leisureGrowth = 4 << 10
	// rationedLeisure is all that there is while appends are rationed.
	rationedLeisure = leastLeisure / 4
)

// A leisure is the rate for which the node has CPU to spare. It grows while turns come on time, and shrinks
// when they are late: the node then has too much to do or is waiting for a core, and every append waits with it.
type leisure struct {
	// extra is the rate above leastLeisure.
	extra     int
	rationing bool
}

func (l *leisure) perSecond() float64 {
	if l.rationing {
		return rationedLeisure / timing.BulkStep.Seconds()
	}
	return float64(leastLeisure+l.extra) / timing.BulkStep.Seconds()
}

// adjust takes how long a step lasted that should have been a timing.BulkStep. binding is as for a spare.
func (l *leisure) adjust(elapsed time.Duration, binding bool) {
	switch {
	case l.rationing || elapsed > timing.BulkStep+timing.BulkTolerance:
		l.extra = l.extra * 3 / 4
	case binding:
		l.extra = min(l.extra+leisureGrowth, mostLeisure-leastLeisure)
	}
}
