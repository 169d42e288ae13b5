package flow

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// leastWindow is what a follower may be sent before it has acknowledged anything.
const leastWindow = 512 << 10

// A Window bounds the bytes that are on their way to one follower, over all shards. It is
// what the follower has lately acknowledged, so it doubles in each round trip of a fast lane,
// and a slow lane holds about timing.WindowSpan of work. The zero Window is ready for use.
type Window struct {
	// InFlight is what has been sent and not acknowledged.
	InFlight int
	acked    Recent
}

// Room returns how much more may be sent. It is negative after a write that was larger than the room.
func (w *Window) Room() int { return leastWindow + w.acked.Bytes() - w.InFlight }

// CarriedIn returns about how much the follower has lately acknowledged in a short time.
func (w *Window) CarriedIn(d time.Duration) int { return w.acked.Bytes() / int(timing.WindowSpan/d) }

// Acked takes bytes out of flight that the follower has synced.
func (w *Window) Acked(bytes int) {
	w.InFlight -= bytes
	w.acked.Add(bytes)
}

// Tick lets time pass. syncing is how long the follower's syncs take, which is no time in a queue.
func (w *Window) Tick(step, syncing time.Duration) { w.acked.Fade(step, timing.WindowSpan+2*syncing) }
