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
	socketShare = 0.8
	// A thread leaves once it has been needless for idleWindows in a row.
	idleWindows = 10
	// One joins at once when another has run out of time in roundsBeforeHiring in a row.
	roundsBeforeHiring = 2

	// With linkCPUs or more, the link thread works from when turns and peers together take
	// linkFromShare of the time that the protocol thread can get, until they take only linkUntilShare.
	linkCPUs       = 4
	linkFromShare  = 0.92
	linkUntilShare = 0.88
)

// mostSocketThreads leaves a quarter of the CPUs to the protocol thread and the disk. On one CPU there are none.
func mostSocketThreads(cpus int) int { return min(cpus*3/4, maxSocketThreads) }

// A crew is the threads that help the protocol thread. Only that one changes its fields, except for the atomic ones.
type crew struct {
	// The first working socket threads are at work, of the most that there are.
	working atomic.Int64
	most    int
	// spareFor counts the windows in a row in which fewer would have done.
	spareFor int
	// linking is set while the link thread is at work.
	linking atomic.Bool
	_       [64]byte // Every round writes the following, and reads the above.
	// These measure the work for ordinary connections, for peers, and in turns, whichever thread does it.
	sockets, links, turns meter
}

type meter struct {
	// work is the time taken in this window.
	work atomic.Int64
	// load is a share of one thread's time, averaged over a few windows.
	load float64
}

func (m *meter) add(work time.Duration) { m.work.Add(int64(work)) }

func (m *meter) endWindow(elapsed time.Duration) {
	const weight = 0.25
	m.load += weight * (float64(m.work.Swap(0))/float64(elapsed) - m.load)
}

// ownerOf returns the thread that is to serve a set now.
func (p *Poller) ownerOf(s *set) *thread {
	switch working := int(p.crew.working.Load()); {
	case s == p.bulk:
		return p.bulkThread
	case s == p.replication && p.crew.linking.Load():
		return p.linkThread
	case s.isOrdinary() && working > 0:
		return p.sockets[s.number%working]
	}
	return p.protocol
}

// SocketThreads returns how many socket threads are at work.
func (p *Poller) SocketThreads() int { return int(p.crew.working.Load()) }

// WantsHelp reports whether a turn should share its work with other threads. It is for the turns. While the protocol
// thread waits for CPUs they would too, and it would wait for them. That pays only if it is full.
func (p *Poller) WantsHelp() bool { return p.pace.starved < starvedFrom || p.crew.linking.Load() }

// countRound follows a round in which a thread ran for the given time. The load goes by that, and not by
// the clock: on a starved machine, more threads would only take more of the CPU that is missing.
func (p *Poller) countRound(t *thread, ran time.Duration, done bool) {
	if t.unfinished++; done {
		t.unfinished = 0
	}
	switch t {
	case p.linkThread:
		p.crew.links.add(ran)
	case p.protocol:
		clients := t.spent.reading + t.spent.writing
		share := float64(ran) / float64(max(clients+t.spent.peers+t.spent.turn, ran, 1))
		p.crew.sockets.add(time.Duration(share * float64(clients)))
		p.crew.links.add(time.Duration(share * float64(t.spent.peers)))
		p.crew.turns.add(time.Duration(share * float64(t.spent.turn)))
		if !done {
			p.employ(0, int64(min(1, p.crew.most)))
		}
		if elapsed := p.pace.update(t.lapAt, p.SocketThreads() > 0); elapsed > 0 {
			p.resize(elapsed)
		}
	default:
		p.crew.sockets.add(ran)
		if t.unfinished >= roundsBeforeHiring && ran >= socketSlice {
			p.hire()
		}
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
	if wanted := p.config.CPUs >= linkCPUs && p.crew.wantsLinkThread(1-p.pace.starved); p.crew.linking.Swap(wanted) != wanted {
		p.protocol.bell.ring()
		p.linkThread.bell.ring()
	}
}

// wantsLinkThread is given the share of its time in which the protocol thread has not been waiting for a CPU.
func (c *crew) wantsLinkThread(available float64) bool {
	if c.linking.Load() {
		return c.links.load+c.turns.load > linkUntilShare*available
	}
	return c.links.load+c.turns.load > linkFromShare*available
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
	c.sockets.endWindow(elapsed)
	c.links.endWindow(elapsed)
	c.turns.endWindow(elapsed)
	needed := min(int(math.Ceil(c.sockets.load/socketShare)), c.most)
	if c.sockets.load+c.links.load+c.turns.load < aloneShare {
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
