package poller

import (
	"sync/atomic"
	"time"
)

// A round has a cost of its own, whatever it reads: a wake-up on cold caches, a packet
// to each peer, and a sync on each of them. This file decides from the recent load how
// far apart rounds begin, and how many goroutines run them. See journal/cost-of-a-round.md.

const (
	// The load is measured anew in each countWindow.
	countWindow = 10 * time.Millisecond
	// Up to lightFrames in a window, a request waits for nothing. Above that, rounds
	// are paced: shortGap apart at first, and longGap by the time that heavyFrames come.
	lightFrames = 80
	heavyFrames = 400
	shortGap    = 500 * time.Microsecond
	longGap     = time.Millisecond
	// Once crowdClients connections have sent something in a window, each round waits for
	// about roundFrames: at least longGap, and at most crowdGap. Separate clients share a
	// round only if it waits for them. But clients that wait for each answer before they
	// send more would get half as much done. Those come back soon, so it is a crowd only
	// if at least occasionalShare of the clients had sent nothing for quietWindows.
	crowdClients    = 8
	occasionalShare = 0.2
	quietWindows    = 4
	roundFrames     = 24
	crowdGap        = 2 * time.Millisecond
	// maxRunners is how many rounds may overlap, given the threads. Another goroutine
	// joins when the rounds take more than runnerShare of the time of those that run them.
	// Until then one runs them all, and keeps the node's state in one core's cache.
	maxRunners  = 3
	runnerShare = 0.8
)

// A pace measures the load. Its atomic fields are for any goroutine, and the others
// belong to the round that is reading.
type pace struct {
	// gap is the time between rounds, or 0 while they are not paced.
	gap atomic.Int64
	// spares is how many goroutines the load needs besides the first.
	spares atomic.Int64
	// worked is the total length of the rounds that have ended in this window.
	worked atomic.Int64

	// The window is the number-th, and began at began. frames have come in it, and
	// clients counts the ordinary connections that have sent something. Of those,
	// occasional had been quiet before.
	number                      uint64
	began                       time.Time
	frames, clients, occasional int
}

// countClient counts a connection once in each window.
func (p *pace) countClient(c *Conn) {
	since := p.number - c.countedIn
	c.countedIn = p.number
	if since > 0 {
		p.clients++
	}
	if since > quietWindows {
		p.occasional++
	}
}

// update ends the window if it is over, and sets the pace for the next.
func (p *pace) update(now time.Time) {
	elapsed := now.Sub(p.began)
	if elapsed <= countWindow {
		return
	}
	windows := float64(elapsed) / float64(countWindow)
	crowded := float64(p.clients)/windows >= crowdClients && float64(p.occasional) >= occasionalShare*float64(p.clients)
	p.gap.Store(int64(gapFor(float64(p.frames)/windows, crowded)))
	p.spares.Store(int64(float64(p.worked.Swap(0)) / float64(elapsed) / runnerShare))
	p.number++
	p.began, p.frames, p.clients, p.occasional = now, 0, 0, 0
}

// gapFor returns the time between rounds, given the frames of a countWindow.
func gapFor(frames float64, crowded bool) time.Duration {
	switch {
	case crowded:
		return min(max(time.Duration(roundFrames/max(frames, 1)*float64(countWindow)), longGap), crowdGap)
	case frames <= lightFrames:
		return 0
	}
	return min(max(time.Duration(frames/heavyFrames*float64(longGap)), shortGap), longGap)
}
