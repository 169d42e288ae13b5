package storage

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/server/stall"
)

// env is what the parts of a Store share.
type env struct {
	tuning
	maxBytes uint64
	// A write to dir fails if the disk has no room for it. One to patientFS waits.
	dir directory
	// earlier has the directories of which dir is the successor, if any (orphans.go).
	earlier   []directory
	patientFS vfs.FS
	// hasFileTimes is unset if the files are not the operating system's (startcheck.go).
	hasFileTimes bool
	space        *space
	logger       *slog.Logger
	stalls       *stall.Log
	stamps       stamp.Sink
	post         func(func())
	onFail       func(error)
	closing      chan struct{}
	// running is unset inside Open, while the node isn't running.
	running atomic.Bool

	sound soundness
	note  note
	// lastNote is the last process's, if that is about this directory, until Open has made another.
	lastNote noteValues
	yielding yielding

	failedMu sync.Mutex
	failed   error

	syncs, syncNanos, writtenBytes, damage, scrubbedBytes, walks atomic.Uint64
	packedBytes, unpackedBytes                                   atomic.Uint64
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
	e.note.disprove()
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

// pauseForRoom waits a tick, and reports whether a write that found no room should
// be tried again. Unless the node is running it shouldn't: no retention could free
// room, and no signal could stop the node.
func (e *env) pauseForRoom() bool { return e.running.Load() && e.sleep(e.tick) }

// sleep waits for d, and returns false as soon as the Store is closing.
func (e *env) sleep(d time.Duration) bool {
	select {
	case <-e.closing:
		return false
	case <-time.After(d):
		return true
	}
}
