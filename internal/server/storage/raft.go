package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// raftLog keeps the Raft items in Pebble, keyed by their number from 0. It is
// used by one goroutine at a time.
//
// Pebble checks its own files, but takes a damaged end of its manifest for a torn
// write, and can then lose older changes while keeping newer ones. So a value is
// an item and a checksum that is seeded with that of the item before.
type raftLog struct {
	*env
	db *guardedDB
	// items is what db should hold, from which it is rebuilt after damage.
	items [][]byte
	// sum is the checksum of the last item.
	sum uint32
}

func raftKey(i int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }

func openRaftLog(e *env) (*raftLog, error) {
	r := &raftLog{env: e}
	// Pebble writes several files as it opens. On a full disk that is left to the
	// first save, which can wait for room while the node runs.
	return r, r.open(e.space.isFull())
}

// open loads the items. If Pebble can't, the log starts empty: a restarted
// voter never trusts its log to be complete, so that costs only time.
func (r *raftLog) open(readOnly bool) error {
	r.items, r.sum = nil, 0
	err := r.load(readOnly)
	switch {
	case err == nil:
		return nil
	case isRefusal(err):
		return errors.Join(err, r.close())
	case readOnly:
		return nil // The database is missing or damaged, which the first save will find again.
	}
	if err := r.startAgain(err); err != nil {
		return errors.Join(err, r.close())
	}
	return nil
}

// isRefusal reports whether one of Pebble's errors came from the operating system,
// in which case its files may be sound. Damage shows in too many ways to list.
func isRefusal(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && errno != syscall.ENOENT
}

func (r *raftLog) load(readOnly bool) error {
	r.db = &guardedDB{env: r.env, readOnly: readOnly, dead: make(chan struct{})}
	if err := r.db.open(r.dir.sub(raftDir)); err != nil {
		return err
	}
	var items [][]byte
	var sum uint32
	err := r.db.do(func(db *pebble.DB) error {
		it, err := db.NewIter(nil)
		if err != nil {
			return err
		}
		for it.First(); it.Valid(); it.Next() {
			item, ok := logfile.Unseal(it.Value(), sum)
			if !ok || !bytes.Equal(it.Key(), raftKey(len(items))) {
				return errors.Join(fmt.Errorf("item %d is missing", len(items)), it.Close())
			}
			items, sum = append(items, bytes.Clone(item)), logfile.Sum(it.Value())
		}
		return it.Close()
	})
	if err != nil {
		return err
	}
	r.items, r.sum = items, sum
	if readOnly {
		// A killed process leaves items that are only in the page cache.
		if err := r.dir.sub(raftDir).syncAll(); err != nil {
			return err
		}
	}
	// The files that Pebble found are synced by now, but perhaps not its directory.
	return r.dir.sync()
}

// startAgain sets a damaged database aside and opens an empty one.
func (r *raftLog) startAgain(why error) error {
	_ = r.close() // It is damaged, so it may well complain.
	path := r.dir.join(raftDir)
	if err := r.reportDamage(path, why); err != nil {
		return err
	}
	if err := r.dir.fs.RemoveAll(path + ".damaged"); err != nil {
		return err
	}
	if err := r.dir.fs.Rename(path, path+".damaged"); ignoreMissing(err) != nil {
		return err
	}
	return r.load(false)
}

func (r *raftLog) snapshot() [][]byte { return slices.Clone(r.items) }

// save syncs items after the others or, with replace, in their stead.
func (r *raftLog) save(items [][]byte, replace bool) error {
	if r.db.readOnly {
		// The items are all written again, in case the files have changed since they were read.
		if !replace {
			items, replace = slices.Concat(r.items, items), true
		}
		_ = r.close() // It has nothing to lose.
		if err := r.open(false); err != nil {
			return err
		}
	}
	if r.db.damaged.Load() {
		if !replace {
			items = slices.Concat(r.items, items)
		}
		if err := r.startAgain(pebble.ErrCorruption); err != nil {
			return err
		}
	}
	old := len(r.items)
	if replace {
		r.items, r.sum = nil, 0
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
			value := logfile.Seal(slices.Clip(item), 0, r.sum)
			r.sum = logfile.Sum(value)
			err = errors.Join(err, batch.Set(raftKey(first+i), value, nil))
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
