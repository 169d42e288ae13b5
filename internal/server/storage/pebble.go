package storage

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A guardedDB turns Pebble's ways of giving up, which are to panic and to end
// the process, into errors. It is also Pebble's logger.
type guardedDB struct {
	*env
	db *pebble.DB
	fs *pebbleFS
	// name is that of its directory.
	name string
	// readOnly opens the database without writing to the disk.
	readOnly bool
	// opened is set once Pebble's Open has returned, and damaged when it meets damage in the background.
	opened, damaged atomic.Bool

	dieOnce sync.Once
	dead    chan struct{}
	cause   error
}

func newGuardedDB(e *env, name string, readOnly bool) *guardedDB {
	g := &guardedDB{env: e, name: name, readOnly: readOnly, dead: make(chan struct{})}
	g.fs = &pebbleFS{FS: e.patientFS, note: &e.note, dead: g.dead, abandon: g.abandon}
	return g
}

func (g *guardedDB) files() directory { return directory{g.fs, g.dir.join(g.name)} }

func (g *guardedDB) open() error {
	opened := make(chan *pebble.DB, 1)
	err := g.do(func(*pebble.DB) error {
		db, err := pebble.Open(g.files().path, &pebble.Options{
			FS:                 g.fs,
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
		g.opened.Store(true)
	}
	return err
}

// close returns once the database can change no more names, even if it failed to open or was abandoned.
func (g *guardedDB) close() (err error) {
	if g.db != nil {
		err, g.db = g.do((*pebble.DB).Close), nil
	}
	g.die("closed")
	g.fs.awaitChanges()
	return err
}

// onBackgroundError is called when a flush or compaction has failed. Pebble tries again as soon
// as this returns, for ever, and its Open and Close wait for that.
func (g *guardedDB) onBackgroundError(err error) {
	if g.fs.refusal() != nil || !g.opened.Load() {
		g.abandon(err)
	}
	g.damaged.Store(true)
	g.sleep(g.tick)
}

// abandon gives the database up, and doesn't return. Unless a caller is waiting to
// hear of it, or the next save can open another, the Store has failed.
func (g *guardedDB) abandon(why error) {
	if g.opened.Load() && !errors.Is(g.fs.refusal(), errGaveUp) {
		g.fail(g.explain(why))
	}
	g.Fatalf("%v", why)
}

// explain adds to one of Pebble's errors the refusal behind it, if there is one.
func (g *guardedDB) explain(err error) error {
	switch refusal := g.fs.refusal(); {
	case err == nil:
		return nil
	case refusal != nil:
		return fmt.Errorf("raft log: %w (%v)", refusal, err)
	}
	return fmt.Errorf("raft log: %w", err)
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
		return g.explain(err)
	case <-g.dead:
		return g.cause
	}
}

func (g *guardedDB) die(format string, args ...any) {
	g.dieOnce.Do(func() {
		g.cause = g.explain(fmt.Errorf(format, args...))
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
