package storage

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A guardedDB turns Pebble's ways of giving up, which are to panic and to end
// the process, into errors. It is also Pebble's logger.
type guardedDB struct {
	*env
	db *pebble.DB
	// readOnly opens the database without writing to the disk.
	readOnly bool
	// damaged is set when Pebble meets damage in the background.
	damaged atomic.Bool

	dieOnce sync.Once
	dead    chan struct{}
	cause   error
}

func (g *guardedDB) open(dir directory) error {
	if err := dir.makePrivate(); err != nil {
		return err
	}
	opened := make(chan *pebble.DB, 1)
	err := g.do(func(*pebble.DB) error {
		db, err := pebble.Open(dir.path, &pebble.Options{
			FS:                 unlockedFS{g.patientFS},
			ReadOnly:           g.readOnly,
			Logger:             g,
			FormatMajorVersion: pebble.FormatWALSyncChunks,
			MemTableSize:       1 << 20,
			CacheSize:          1 << 20,
			DisableTableStats:  true,
			EventListener: &pebble.EventListener{
				DataCorruption:  func(pebble.DataCorruptionInfo) { g.damaged.Store(true) },
				BackgroundError: g.onBackgroundError,
			},
		})
		opened <- db
		return err
	})
	if err == nil {
		g.db = <-opened
	}
	return err
}

func (g *guardedDB) onBackgroundError(err error) {
	if isRefusal(err) {
		g.fail(fmt.Errorf("raft log: %w", err))
	} else {
		g.damaged.Store(true)
	}
	// Pebble tries again as soon as this returns.
	g.sleep(g.tick)
}

// do runs op on a goroutine of its own, which is abandoned if Pebble gives up.
func (g *guardedDB) do(op func(*pebble.DB) error) error {
	select {
	case <-g.dead:
		return g.cause
	default:
	}
	db, done := g.db, make(chan error, 1)
	go func() {
		defer func() {
			if p := recover(); p != nil {
				g.die("%v", p)
			}
		}()
		done <- op(db)
	}()
	select {
	case err := <-done:
		return err
	case <-g.dead:
		return g.cause
	}
}

func (g *guardedDB) die(format string, args ...any) {
	g.dieOnce.Do(func() {
		// Pebble prints the disk's error with %v, which would hide it from errors.Is.
		if prefix, found := strings.CutSuffix(format, "%v"); found && len(args) > 0 {
			if _, isError := args[len(args)-1].(error); isError {
				format = prefix + "%w"
			}
		}
		g.cause = fmt.Errorf("raft log: "+format, args...)
		close(g.dead)
	})
}

func (g *guardedDB) Infof(format string, args ...any) {
	g.logger.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (g *guardedDB) Errorf(format string, args ...any) {
	g.logger.Warn("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble would carry on as if the write had succeeded.
func (g *guardedDB) Fatalf(format string, args ...any) {
	g.die(format, args...)
	select {}
}

// unlockedFS spares Pebble its lock, which an abandoned database would never
// release. The data directory's lock covers it.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
