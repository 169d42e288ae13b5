package exchange

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// A spacing saves packets only on a link that has several requests in it. A client of a large cluster has so many
// links that each has few. A long spacing then adds a wait, and a packet too: an answer that is held for long
// can't carry TCP's acknowledgement of its request. So such a link has a short one. See journal/sparse-links.md.

// A link is sparse below sparseRate requests a second, and until it is above denseRate again.
const sparseRate, denseRate = 7, 10

// A density counts a link's requests in the window that began at since. The zero density is not sparse.
type density struct {
	since          time.Duration
	requests       int32
	sparse, exempt bool
}

func (d *density) count(now time.Duration) {
	if d.since == 0 {
		d.since = now
	}
	if elapsed := now - d.since; elapsed >= timing.DensityWindow {
		rate := float64(d.requests) / elapsed.Seconds()
		d.sparse = !d.exempt && (rate < sparseRate || (d.sparse && rate <= denseRate))
		d.since, d.requests = now, 0
	}
	if d.requests++; float64(d.requests) > denseRate*timing.DensityWindow.Seconds() {
		d.sparse = false // A burst need not wait for its window to end.
	}
}

// Share says that the link's packets carry requests of which it isn't told, so that it is never sparse.
func (l *Link) Share() { l.density.exempt, l.density.sparse = true, false }

// spacing returns the link's own.
func (l *Link) spacing() time.Duration {
	if l.density.sparse {
		return min(l.schedule.spacing, timing.SparseSpacing)
	}
	return l.schedule.spacing
}
