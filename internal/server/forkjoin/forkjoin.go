// Package forkjoin lets a turn share a batch of independent work with a few other threads, and wait for them.
// See journal/several-loops.md and dividing-the-turn.md.
package forkjoin

import (
	"runtime"
	"sync/atomic"

	"github.com/harborline/tideline/internal/prefetch"
)

const (
	// recordsPerThread is about 100 µs of work. A thread that was woken for less would find it done.
	recordsPerThread = 128
	// The caller spins for about as long as an item takes, since a sleep would take longer. Then it yields between looks.
	spins = 1 << 14
)

// A Pool is used by one goroutine at a time.
type Pool struct {
	// queues has one for each thread. The first is the caller's.
	queues []paddedQueue
}

type paddedQueue struct {
	prefetch.Queue
	_ [64]byte
}

// New returns a pool that uses at most so many threads, the caller's included.
func New(threads int) *Pool { return &Pool{make([]paddedQueue, threads)} }

// Run implements node.World.Parallel. The caller takes items too, and waits only for those that another
// thread has begun. So a helper that the kernel is slow to start delays nothing.
func (p *Pool) Run(items, records int, work func(item int, q *prefetch.Queue)) {
	threads := min(len(p.queues), items, records/recordsPerThread)
	if threads <= 1 {
		for item := range items {
			work(item, &p.queues[0].Queue)
		}
		return
	}
	b := &batch{items: int64(items), work: work}
	for helper := 1; helper < threads; helper++ {
		go b.take(&p.queues[helper].Queue) // One that starts late finds no item, and so never touches its queue.
	}
	b.take(&p.queues[0].Queue)
	for looks := 0; b.done.Load() < b.items; looks++ {
		if looks >= spins {
			runtime.Gosched()
		}
	}
}

type batch struct {
	items       int64
	work        func(int, *prefetch.Queue)
	taken, done atomic.Int64
}

func (b *batch) take(q *prefetch.Queue) {
	for item := b.taken.Add(1) - 1; item < b.items; item = b.taken.Add(1) - 1 {
		b.work(int(item), q)
		b.done.Add(1)
	}
}
