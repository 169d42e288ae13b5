package poller

import (
	"math"
	"sync/atomic"
	"time"
)

// This file decides how many socket threads are at work, and which sets each serves.
// Threads join at once when a round runs out of time, and leave slowly. See journal/socket-threads.md.

const (
	maxSocketThreads = 12
	// With setsPerThread sets for each thread that there may be, fewer threads get even shares too.
	setsPerThread = 2
	// MaxSets bounds Conn.Set.
	MaxSets = setsPerThread * maxSocketThreads

	// The protocol thread serves the clients too while all its work takes less than aloneShare of its time.
	aloneShare = 0.5
	// Otherwise there are enough socket threads for each to work for at most socketShare of its time.
	socketShare = 0.7
	// A thread leaves once it has been needless for idleWindows in a row.
	idleWindows = 5
)

// mostSocketThreads leaves a quarter of the CPUs to the protocol thread and the disk.
func mostSocketThreads(cpus int) int { return min(max(cpus*3/4, 1), maxSocketThreads) }

// A crew is the socket threads. Its atomic fields are for any thread, and the others for the protocol thread.
type crew struct {
	// The first working threads are at work, of the most that there are.
	working atomic.Int64
	most    int
	// In this window, ordinary connections have taken socketWork, and turns and peers protocolWork.
	socketWork   atomic.Int64
	protocolWork time.Duration
	// socketLoad and protocolLoad are the same as a share of one thread's time, averaged over a few windows.
	socketLoad, protocolLoad float64
	// spareFor counts the windows in a row in which fewer threads would have done.
	spareFor int
}

// ownerOf returns the thread that is to serve a set now.
func (p *Poller) ownerOf(s *set) *thread {
	switch working := int(p.crew.working.Load()); {
	case s == p.bulk:
		return p.bulkThread
	case s.isOrdinary() && working > 0:
		return p.sockets[s.number%working]
	}
	return p.protocol
}

// SocketThreads returns how many socket threads are at work.
func (p *Poller) SocketThreads() int { return int(p.crew.working.Load()) }

// countRound notes the time that a round has given to ordinary connections, and whether that was enough.
func (p *Poller) countRound(work time.Duration, done bool) {
	p.crew.socketWork.Add(int64(work))
	if !done {
		p.hire()
	}
}

func (p *Poller) hire() {
	working := p.crew.working.Load()
	p.employ(working, min(working+1, int64(p.crew.most)))
}

// resize ends a window of the given length.
func (p *Poller) resize(elapsed time.Duration) {
	working := p.crew.working.Load()
	p.employ(working, int64(p.crew.next(int(working), elapsed)))
}

func (p *Poller) employ(before, after int64) {
	if before != after && p.crew.working.CompareAndSwap(before, after) {
		p.protocol.bell.ring()
		for _, t := range p.sockets[:max(before, after)] {
			t.bell.ring()
		}
	}
}

// next returns how many threads should work after a window of the given length.
func (c *crew) next(working int, elapsed time.Duration) int {
	const weight = 0.25
	c.socketLoad += weight * (float64(c.socketWork.Swap(0))/float64(elapsed) - c.socketLoad)
	c.protocolLoad += weight * (float64(c.protocolWork)/float64(elapsed) - c.protocolLoad)
	c.protocolWork = 0

	needed := min(int(math.Ceil(c.socketLoad/socketShare)), c.most)
	if c.socketLoad+c.protocolLoad < aloneShare {
		needed = 0
	}
	if needed >= working {
		c.spareFor = 0
		return needed
	}
	if c.spareFor++; c.spareFor < idleWindows {
		return working
	}
	c.spareFor = 0
	return working - 1
}
