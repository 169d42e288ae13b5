package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// The rate of background copies, in bytes a second, never falls to nothing, or a busy cluster
// would stay short of copies. It returns to idleBackground while it is not used.
const leastBackground, idleBackground, mostBackground = 128 << 10, 8 << 20, 1 << 30

// Background is the pace at which a node fetches records for repair and for catching up.
// It grows while replication isn't delayed, so those take what the links have to spare.
type Background struct {
	rate float64
	// delay is the recent mean. Appends that happen to arrive together make short queues, to which it must not yield.
	delay time.Duration
	// cautiousFor is how much longer it grows slowly, because it has had to yield.
	cautiousFor time.Duration
}

// Rate returns the bytes a second.
func (b *Background) Rate() int { return max(int(b.rate), leastBackground) }

// Window returns how much may be asked for at a time.
func (b *Background) Window() int { return int(float64(b.Rate()) * timing.BackgroundSpan.Seconds()) }

// Tick lets time pass. delay is how long replication waits in queues, and used says that there is more to fetch.
func (b *Background) Tick(step, delay time.Duration, used bool) {
	b.delay = follow(b.delay, min(delay, 4*timing.BackgroundDelay), step, timing.BackgroundGrows)
	b.cautiousFor = max(b.cautiousFor-step, 0)
	switch rate := float64(b.Rate()); {
	case b.delay > timing.BackgroundDelay:
		b.rate, b.cautiousFor = rate*growth(-step, timing.BackgroundShrinks), timing.BackgroundCaution
	case !used:
		b.rate = idleBackground + (rate-idleBackground)*growth(-step, timing.BackgroundCaution)
	case b.cautiousFor > 0:
		b.rate = min(rate*growth(step, timing.BackgroundCaution), mostBackground)
	default:
		b.rate = min(rate*growth(step, timing.BackgroundGrows), mostBackground)
	}
}
