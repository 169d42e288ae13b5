package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harborline/tideline/internal/server/stall"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// raftLog keeps the Raft items in Pebble, keyed by their number from 0. Apart
// from scrub, it is used by one goroutine at a time.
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
	// synced is the sum that the device should show. It is nil while that may be changing.
	synced atomic.Pointer[uint32]
	// spared is set once the files have been kept though a compaction failed.
	spared bool
}

func raftKey(i int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }

// openRaftLog starts with no items if the files are damaged: a restarted voter never trusts
// its log to be complete, so that costs only time. But the files stay until the first save.
// If no node could read its log there is none, and the next start can try them again.
func openRaftLog(e *env) (*raftLog, error) {
	r := &raftLog{env: e}
	// Pebble writes several files as it opens. On a full disk that is left to the
	// first save, which can wait for room while the node runs.
	damage, err := r.open(e.space.isFull())
	if isNoRoom(err) {
		damage, err = r.open(true)
	}
	if err == nil && damage != nil {
		r.db = newGuardedDB(e, raftDir, true)
		err = r.reportDamage(r.dir.join(raftDir), damage)
	}
	return r, err
}

// open loads the items, or says why the files are damaged, or fails.
func (r *raftLog) open(readOnly bool) (damage, err error) {
	if !readOnly {
		if err := r.takeUpNext(); err != nil {
			return nil, err
		}
	}
	if damage, err = r.tryOpen(readOnly); damage == nil {
		return nil, err
	}
	if err := r.dir.testRead(); err != nil && !isNoRoom(err) {
		return nil, err
	}
	folder, _ := r.location()
	for _, name := range r.fileNames() {
		r.cutOffAsNoted(r.dir.sub(folder), name, raftFileKey(r.dir.sub(folder).join(name)))
	}
	return r.tryOpen(readOnly)
}

func (r *raftLog) tryOpen(readOnly bool) (damage, err error) {
	name, damage := r.location()
	if damage != nil {
		return damage, nil
	}
	switch err = r.load(name, readOnly); {
	case err != nil && r.db.fs.refusal() != nil:
		err = r.db.fs.refusal()
	case err == nil || readOnly && (errors.Is(err, pebble.ErrDBDoesNotExist) || r.dir.sub(r.db.name).isMissing()):
		err = r.dir.sync() // The files that Pebble found are synced by now, but perhaps not its directory.
	default:
		damage, err = err, nil
	}
	if damage != nil || err != nil {
		_ = r.db.close() // It would only say the same.
	}
	return damage, err
}

// rewrite opens the database again, or another if that is damaged, and has it hold just these items.
func (r *raftLog) rewrite(items [][]byte) error {
	_ = r.db.close() // All that it has confirmed is synced.
	damage, err := r.open(false)
	if damage != nil {
		return r.startAgain(damage, items)
	} else if err != nil {
		return err
	}
	return r.commit(items, true)
}

// location returns the name of the log's directory, which is nextRaftDir from a startAgain to the next opening.
// If it fails, the log may be in either.
func (r *raftLog) location() (string, error) {
	if r.dir.sub(nextRaftDir).isMissing() {
		return raftDir, nil
	}
	_, err := r.dir.fs.Stat(r.dir.join(raftDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nextRaftDir, nil
	}
	return raftDir, err
}

func (r *raftLog) load(name string, readOnly bool) (err error) {
	r.db, r.items, r.sum = newGuardedDB(r.env, name, readOnly), nil, 0
	files := r.db.files()
	err = r.db.do(func(*pebble.DB) error {
		if !readOnly {
			if err := files.makePrivate(); err != nil {
				return err
			}
		}
		return files.syncAll() // A killed process leaves items that are only in the page cache.
	})
	if err != nil {
		return err
	}
	if r.items, r.sum, err = readItems(r.db); err == nil {
		r.synced.Store(new(r.sum))
	}
	return err
}

// readItems opens a database, and returns its items with the checksum of the last.
func readItems(g *guardedDB) ([][]byte, uint32, error) {
	if err := g.open(); err != nil {
		return nil, 0, err
	}
	var items [][]byte
	var sum uint32
	err := g.do(func(db *pebble.DB) error {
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
		return nil, 0, err
	}
	return items, sum, nil
}

// startAgain puts a new database with these items in the place of one that seems damaged. That may
// be sound after all, so it stays until the new one is on the disk, however long that waits for room.
func (r *raftLog) startAgain(why error, items [][]byte) error {
	_ = r.db.close() // It is damaged, so it may well complain.
	r.spared = false
	path := r.dir.join(raftDir)
	if err := r.reportDamage(path, why); err != nil {
		return err
	}
	aside := path + ".damaged"
	if r.dir.fs.RemoveAll(aside) != nil { // What can't be read can't always be removed.
		aside += fmt.Sprintf("-%016x", rand.Uint64())
	}
	if err := r.takeUpNext(); err != nil {
		return err
	}
	if err := r.load(nextRaftDir, false); err != nil {
		return err
	}
	if err := r.commit(items, true); err != nil {
		return err
	}
	if err := r.patientFS.Rename(path, aside); ignoreMissing(err) != nil {
		return err
	}
	return r.dir.sync()
}

// takeUpNext gives the log its usual name, or else removes a new one that never took its place.
func (r *raftLog) takeUpNext() error {
	next := r.dir.join(nextRaftDir)
	switch name, unsure := r.location(); {
	case unsure != nil:
		return nil // Either name will do.
	case name == raftDir:
		_ = r.dir.fs.RemoveAll(next) // It only takes room.
		return nil
	}
	if err := r.patientFS.Rename(next, r.dir.join(raftDir)); err != nil {
		return err
	}
	return r.dir.sync()
}

// scrub reads the items from the device, as the next Open would, and returns the damage that
// it finds. It holds up no save, so it proves nothing if the files change meanwhile. A log that
// always changes is soon replaced.
func (r *raftLog) scrub() error {
	synced, before := r.synced.Load(), r.fileNames()
	if synced == nil {
		return nil
	}
	name, _ := r.location() // The wrong one looks like damage, whose cure costs nothing.
	g := newGuardedDB(r.env, name, true)
	_, sum, err := readItems(g)
	_ = g.close() // It has written nothing.
	if err == nil && sum != *synced {
		err = errors.New("raft log: the last items are missing")
	}
	if err == nil || g.fs.refusal() != nil || !slices.Equal(before, r.fileNames()) || !r.synced.CompareAndSwap(synced, nil) {
		return nil
	}
	return err
}

func (r *raftLog) fileNames() []string {
	name, _ := r.location()
	names, _ := r.dir.fs.List(r.dir.join(name)) // Pebble meets the same errors.
	slices.Sort(names)
	return names
}

// rebuild writes the items again. Files that can be read after all stay, so that a crash costs nothing.
func (r *raftLog) rebuild(why error) error { return r.rebuildFrom(why, r.items) }

func (r *raftLog) rebuildFrom(why error, items [][]byte) error {
	r.synced.Store(nil)
	if err := r.reportDamage(r.dir.join(raftDir), why); err != nil {
		return err
	}
	return r.rewrite(items)
}

func (r *raftLog) snapshot() [][]byte { return slices.Clone(r.items) }

// save syncs items after the others or, with replace, in their stead.
func (r *raftLog) save(items [][]byte, replace bool) error {
	r.synced.Store(nil)
	// Just after Open, a compaction may have found no room, and not been allowed to wait.
	unwritable := r.db.readOnly || errors.Is(r.db.fs.refusal(), errGaveUp)
	if !unwritable && !r.db.damaged.Load() {
		return r.commit(items, replace)
	}
	// The items are all written again, in case the files have changed since they were read.
	if !replace {
		items = slices.Concat(r.items, items)
	}
	if unwritable {
		return r.rewrite(items)
	}
	return r.afterFailedCompaction(items)
}

// afterFailedCompaction gives the files a second chance, since a read may have failed only for a
// moment. They get no third: a compaction reads parts of them that an opening doesn't.
func (r *raftLog) afterFailedCompaction(items [][]byte) error {
	if r.spared {
		return r.startAgain(pebble.ErrCorruption, items)
	}
	r.spared = true
	return r.rebuildFrom(pebble.ErrCorruption, items)
}

func (r *raftLog) commit(items [][]byte, replace bool) error {
	r.synced.Store(nil)
	old := len(r.items)
	if replace {
		r.items, r.sum = nil, 0
	}
	first := len(r.items)
	r.items = append(r.items, items...)
	err := r.db.do(func(db *pebble.DB) error {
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
		r.note.set(pendingRaftKey, r.state())
		began := time.Now()
		err = batch.Commit(pebble.Sync)
		r.stalls.Note("Raft log sync", stall.Disk, time.Since(began))
		return errors.Join(err, batch.Close())
	})
	if err == nil {
		r.note.set(syncedRaftKey, r.state())
		r.synced.Store(new(r.sum))
	}
	return err
}

// state tells the log's items from any earlier ones, by their number and the checksum that covers them all.
func (r *raftLog) state() uint64 { return uint64(len(r.items))<<32 | uint64(r.sum) }

// RaftLog implements disk.RaftStore.
func (s *Store) RaftLog() [][]byte { return s.raftAtOpen }

// SaveRaft implements disk.RaftStore.
func (s *Store) SaveRaft(item []byte, replace bool, done func()) {
	s.write(s.metadata, done, func() error { return s.raft.save([][]byte{item}, replace) })
}
