package storage

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"
)

// env is what the parts of a Store share.
type env struct {
	tuning
	dir     directory
	logger  *slog.Logger
	post    func(func())
	onFail  func(error)
	closing chan struct{}

	failedMu sync.Mutex
	failed   error

	syncs, syncNanos, writtenBytes, damage, scrubbedBytes atomic.Uint64
}

// attempt runs a write, unless one has failed. If this one does, it is the last.
func (e *env) attempt(write func() error) error {
	if err := e.failure(); err != nil {
		return err
	}
	if err := write(); err != nil {
		e.fail(err)
	}
	return e.failure()
}

// confirm runs publish unless a write has failed. One that was under way when
// another failed is on the same bad device, so its success isn't believed.
func (e *env) confirm(publish func()) error {
	e.failedMu.Lock()
	defer e.failedMu.Unlock()
	if e.failed == nil {
		publish()
	}
	return e.failed
}

func (e *env) fail(err error) {
	e.failedMu.Lock()
	first := e.failed == nil
	if first {
		e.failed = err
	}
	e.failedMu.Unlock()
	if first {
		e.logger.Error("a write to the disk failed", "error", err)
		e.onFail(err)
	}
}

func (e *env) failure() error {
	e.failedMu.Lock()
	defer e.failedMu.Unlock()
	return e.failed
}

func (e *env) reportDamage(path string, why error) {
	e.damage.Add(1)
	e.logger.Warn("found damage on the disk", "file", path, "error", why)
}

// deliver posts a callback, unless the Store is closing.
func (e *env) deliver(done func()) {
	if !e.isClosing() {
		e.post(done)
	}
}

func (e *env) isClosing() bool {
	select {
	case <-e.closing:
		return true
	default:
		return false
	}
}

// sleep waits for d, and returns false as soon as the Store is closing.
func (e *env) sleep(d time.Duration) bool {
	select {
	case <-e.closing:
		return false
	case <-time.After(d):
		return true
	}
}
