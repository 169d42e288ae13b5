package storage

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// A pool starts jobs in order on a fixed number of goroutines. Its queue has no
// bound, because a turn of the node may not block; the node bounds what it asks.
type pool struct {
	workers sync.WaitGroup
	// began has when each worker's job began, or nil.
	began []atomic.Pointer[time.Time]

	mu      sync.Mutex
	ready   sync.Cond
	jobs    []func()
	stopped bool
}

func startPool(workers int) *pool {
	p := &pool{began: make([]atomic.Pointer[time.Time], workers)}
	p.ready.L = &p.mu
	for i := range workers {
		p.workers.Go(func() {
			for job := p.take(); job != nil; job = p.take() {
				p.began[i].Store(new(time.Now()))
				job()
				p.began[i].Store(nil)
			}
		})
	}
	return p
}

// longestSince returns how long ago the earliest of these times was. Any may be nil.
func longestSince(times []atomic.Pointer[time.Time]) (longest time.Duration) {
	for i := range times {
		if at := times[i].Load(); at != nil {
			longest = max(longest, time.Since(*at))
		}
	}
	return longest
}

func (p *pool) submit(job func()) {
	p.mu.Lock()
	p.jobs = append(p.jobs, job)
	p.mu.Unlock()
	p.ready.Signal()
}

// take waits for a job, and returns nil once the pool has stopped.
func (p *pool) take() func() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.jobs) == 0 && !p.stopped {
		p.ready.Wait()
	}
	if p.stopped {
		return nil
	}
	job := p.jobs[0]
	p.jobs[0], p.jobs = nil, p.jobs[1:]
	return job
}

// stop waits for the jobs that have begun, and abandons the rest.
func (p *pool) stop() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	p.ready.Broadcast()
	p.workers.Wait()
}

// inParallel calls f for every item, a few at a time, and joins the errors.
func inParallel[T any](items []T, f func(T) error) error {
	var running sync.WaitGroup
	slots, errs := make(chan struct{}, 8), make([]error, len(items))
	for i, item := range items {
		slots <- struct{}{}
		running.Go(func() {
			errs[i] = f(item)
			<-slots
		})
	}
	running.Wait()
	return errors.Join(errs...)
}

// A signal wakes a goroutine. Notifications that come while it is busy merge.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
