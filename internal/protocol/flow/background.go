package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// The window of background copies never closes, or a busy cluster would stay short of copies.
// One that has not been used lately is idleBackground.
const leastBackground, idleBackground, mostBackground = 16 << 10, 64 << 10, 16 << 20

// Background is the window of the records that a node fetches for repair and for catching up.
// It grows while replication isn't delayed, so those take what the links have to spare.
type Background struct{ bytes float64 }

// Bytes returns how much may be asked for at a time.
func (b *Background) Bytes() int { return max(int(b.bytes), leastBackground) }

// Tick lets time pass. yield says that replication is delayed, and used that the window is full.
func (b *Background) Tick(step time.Duration, yield, used bool) {
	switch {
	case yield:
		b.bytes = max(b.bytes*growth(-step, timing.BackgroundShrinks), leastBackground)
	case used:
		b.bytes = min(max(b.bytes, leastBackground)*growth(step, timing.BackgroundGrows), mostBackground)
	default:
		b.bytes = idleBackground + (b.bytes-idleBackground)*growth(-step, timing.BackgroundGrows)
	}
}
