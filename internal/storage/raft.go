package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// raftLog keeps the Raft items in Pebble, keyed by their number from 0. It is
// used by one goroutine at a time.
type raftLog struct {
	*env
	db *guardedDB
	// items is what db should hold, from which it is rebuilt after damage.
	items [][]byte
}

func raftKey(i int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }

// openRaftLog loads the items. If Pebble can't, the log starts empty: a restarted
// voter never trusts its log to be complete, so that costs only time.
func openRaftLog(e *env) (*raftLog, error) {
	r := &raftLog{env: e}
	err := r.load()
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		// The system refused, and the files may be sound.
		return nil, errors.Join(err, r.close())
	} else if err != nil {
		e.reportDamage(e.dir.join(raftDir), err)
		if err := r.startAgain(); err != nil {
			return nil, errors.Join(err, r.close())
		}
	}
	return r, nil
}

func (r *raftLog) load() error {
	r.db = &guardedDB{env: r.env, dead: make(chan struct{})}
	if err := r.db.open(r.dir.sub(raftDir)); err != nil {
		return err
	}
	var items [][]byte
	err := r.db.do(func(db *pebble.DB) error {
		it, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for it.First(); it.Valid(); it.Next() {
			if !bytes.Equal(it.Key(), raftKey(len(items))) {
				return errors.Join(fmt.Errorf("item %d is missing", len(items)), it.Close())
			}
			items = append(items, bytes.Clone(it.Value()))
		}
		return it.Close()
	})
	if err != nil {
		return err
	}
	r.items = items
	// The files that Pebble found are synced by now, but perhaps not its directory.
	return r.dir.sync()
}

// startAgain sets the database aside and opens an empty one.
func (r *raftLog) startAgain() error {
	_ = r.close() // It is damaged, so it may well complain.
	path := r.dir.join(raftDir)
	if err := r.dir.fs.RemoveAll(path + ".damaged"); err != nil {
		return err
	}
	if err := r.dir.fs.Rename(path, path+".damaged"); ignoreMissing(err) != nil {
		return err
	}
	return r.load()
}

func (r *raftLog) snapshot() [][]byte { return slices.Clone(r.items) }

// save syncs items after the others or, with replace, in their stead.
func (r *raftLog) save(items [][]byte, replace bool) error {
	if r.db.damaged.Load() {
		r.reportDamage(r.dir.join(raftDir), pebble.ErrCorruption)
		if !replace {
			items = slices.Concat(r.items, items)
		}
		if err := r.startAgain(); err != nil {
			return err
		}
	}
	old := len(r.items)
	if replace {
		r.items = nil
	}
	first := len(r.items)
	r.items = append(r.items, items...)
	return r.db.do(func(db *pebble.DB) error {
		batch := db.NewBatch()
		var err error
		if first < old {
			err = batch.DeleteRange(raftKey(first), raftKey(old), nil)
		}
		for i, item := range items {
			err = errors.Join(err, batch.Set(raftKey(first+i), item, nil))
		}
		if err != nil {
			return err
		}
		return errors.Join(batch.Commit(pebble.Sync), batch.Close())
	})
}

func (r *raftLog) close() error {
	if r.db.db == nil {
		return nil
	}
	return r.db.do(func(db *pebble.DB) error {
		r.db.db = nil
		return db.Close()
	})
}

// A guardedDB turns Pebble's ways of giving up, which are to panic and to end
// the process, into errors. It is also Pebble's logger.
type guardedDB struct {
	*env
	db *pebble.DB
	// damaged is set when Pebble meets damage in the background.
	damaged atomic.Bool

	dieOnce sync.Once
	dead    chan struct{}
	cause   error
}

func (g *guardedDB) open(dir directory) error {
	if err := dir.make(); err != nil {
		return err
	}
	opened := make(chan *pebble.DB, 1)
	err := g.do(func(*pebble.DB) error {
		db, err := pebble.Open(dir.path, &pebble.Options{
			FS:                 unlockedFS{dir.fs},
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
	if pebble.IsCorruptionError(err) || ignoreMissing(err) == nil {
		g.damaged.Store(true)
	} else {
		g.fail(fmt.Errorf("raft log: %w", err))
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
