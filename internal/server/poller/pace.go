package poller

import (
	"sync/atomic"
	"time"
)

// A round has a cost of its own, whatever it reads: a wake-up on cold caches, a packet
// to each peer, and a sync on each of them. This file decides from the recent load how
// far apart rounds begin. See journal/cost-of-a-round.md.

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
	// While socket threads are at work, there are turnsPerRound turns for each of their
	// rounds. An append waits for four turns on its way, and for only two rounds. So a crowd's
	// rounds are then always crowdGap apart (journal/socket-threads.md).
	turnsPerRound = 2

	// A node is short of CPU if the protocol thread has waited for one for over starvedFrom of the last
	// starvedMemory or so. A crowd's rounds and turns then move apart, to mostStretch times as far at starvedFully.
	// Larger batches cost less, and requests lose less by that than by queueing. See journal/short-of-cpu.md.
	starvedFrom   = 0.2
	starvedFully  = 0.4
	starvedMemory = time.Second
	mostStretch   = 4
)

// A load is what has been read. clients counts the ordinary connections that have
// sent something, each once in a window. Of those, occasional had been quiet before.
type load struct{ frames, clients, occasional int64 }

func (l *load) countClient(countedIn *uint64, window uint64) {
	since := window - *countedIn
	*countedIn = window
	if since > 0 {
		l.clients++
	}
	if since > quietWindows {
		l.occasional++
	}
}

// A pace measures the load. Any thread adds to it, and the protocol thread updates it.
type pace struct {
	// gap is the time between rounds, or 0 while they are not paced.
	gap atomic.Int64
	// crowded is set while that is for a crowd.
	crowded atomic.Bool
	// least is a floor for the time between turns.
	least atomic.Int64
	// This window began at began, and has had the load that follows. Its number goes by the clock, since windows
	// end late when the CPU is short. If they were counted, a crowd would then pass for clients that wait for each answer.
	window                      atomic.Uint64
	began                       time.Duration
	frames, clients, occasional atomic.Int64
	// waited is how long the protocol thread has neither run nor meant to sleep in this window,
	// and starved the recent share of such time.
	waited  time.Duration
	starved float64
}

func (p *pace) add(l load) {
	p.frames.Add(l.frames)
	p.clients.Add(l.clients)
	p.occasional.Add(l.occasional)
}

// update ends the window if it is over, sets the pace for the next, and returns its length. Otherwise it returns 0.
// helped says whether socket threads are at work.
func (p *pace) update(now time.Duration, helped bool) (elapsed time.Duration) {
	if elapsed = now - p.began; elapsed <= countWindow {
		return 0
	}
	windows := float64(elapsed) / float64(countWindow)
	clients, occasional := float64(p.clients.Swap(0)), float64(p.occasional.Swap(0))
	crowded := clients/windows >= crowdClients && occasional >= occasionalShare*clients
	// One long pause says little about the CPU, so it counts for no more than a few windows.
	weight := float64(min(elapsed, quietWindows*countWindow)) / float64(starvedMemory)
	p.starved += weight * (min(float64(p.waited)/float64(elapsed), 1) - p.starved)
	p.waited = 0
	gap := gapFor(float64(p.frames.Swap(0))/windows, crowded, helped)
	if crowded && helped {
		gap = time.Duration(float64(gap) * stretchFor(p.starved))
	}
	p.gap.Store(int64(gap))
	p.crowded.Store(crowded)
	p.window.Store(uint64(now / countWindow))
	p.began = now
	return elapsed
}

// stretchFor returns how many times as far apart rounds are, given the share of the time spent waiting for a CPU.
func stretchFor(starved float64) float64 {
	return 1 + (mostStretch-1)*min(max(starved-starvedFrom, 0)/(starvedFully-starvedFrom), 1)
}

// turnGap returns the time between the protocol thread's rounds.
func (p *Poller) turnGap() time.Duration {
	gap := time.Duration(p.pace.gap.Load())
	if p.crew.working.Load() > 0 {
		gap /= turnsPerRound
	}
	return max(gap, time.Duration(p.pace.least.Load()))
}

// nextTurn returns when the protocol thread's next round begins at the earliest. While turns
// are spaced, one waits a little longer for a deadline, rather than be followed by another at once.
func (p *Poller) nextTurn(last, due time.Duration) time.Duration {
	paced := last + p.turnGap()
	if due < paced+time.Duration(p.pace.least.Load())/2 {
		return due
	}
	return paced
}

// SetLeastGap keeps turns at least this far apart, whatever the load.
func (p *Poller) SetLeastGap(gap time.Duration) { p.pace.least.Store(int64(gap)) }

// gapFor returns the time between rounds, given the frames of a countWindow.
func gapFor(frames float64, crowded, helped bool) time.Duration {
	switch {
	case crowded && helped:
		return crowdGap
	case crowded:
		return min(max(time.Duration(roundFrames/max(frames, 1)*float64(countWindow)), longGap), crowdGap)
	case frames <= lightFrames:
		return 0
	}
	return min(max(time.Duration(frames/heavyFrames*float64(longGap)), shortGap), longGap)
}
