package storage

import (
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Bytes that the device has failed to take may be unreadable until the file system is mounted again. That can happen
// under every node at once, while damage may strike only one. So such bytes are cut off before they can pass for
// damage: by the process whose write has failed, or by the next, if the note says how far the file was synced.

// cutOffUnsynced follows a failed write or sync.
func cutOffUnsynced(f vfs.File, synced int64) {
	if f.Fd() != vfs.InvalidFd {
		_ = unix.Ftruncate(int(f.Fd()), synced) // If this fails too, the note is left.
	}
}

// cutOffAsNoted is for Open, which can't read all of a file. It reports whether the file may now be shorter.
func (e *env) cutOffAsNoted(dir directory, name string, key noteKey) bool {
	synced, noted := e.lastNote[key]
	return noted && dir.truncate(name, int64(synced)) == nil
}

// raftFileKey leaves out the data directory, which the next process may reach by another path.
func raftFileKey(path string) noteKey {
	return noteKey{raftFileSlot, xxhash.Sum64String(filepath.Base(filepath.Dir(path))), xxhash.Sum64String(filepath.Base(path))}
}

// A growingFile is one that Pebble writes from its start.
type growingFile struct {
	vfs.File
	note            *note
	key             noteKey
	written, synced int64
	failed          error
}

func newGrowingFile(f vfs.File, path string, n *note) *growingFile {
	n.set(raftFileKey(path), 0)
	return &growingFile{File: f, note: n, key: raftFileKey(path)}
}

func (f *growingFile) Write(p []byte) (n int, err error) {
	if f.failed != nil {
		return 0, f.failed
	}
	n, err = f.File.Write(p)
	f.written += int64(n)
	return n, f.check(err)
}

func (f *growingFile) Sync() error     { return f.syncBy(f.File.Sync) }
func (f *growingFile) SyncData() error { return f.syncBy(f.File.SyncData) }

func (f *growingFile) SyncTo(length int64) (whole bool, err error) {
	if whole, err = f.File.SyncTo(length); whole && err == nil {
		return true, f.SyncData()
	}
	return false, f.check(err)
}

func (f *growingFile) syncBy(sync func() error) error {
	if f.failed == nil && f.check(sync()) == nil {
		f.synced = f.written
		f.note.set(f.key, uint64(f.synced))
	}
	return f.failed
}

func (f *growingFile) check(err error) error {
	if err != nil {
		f.failed = err
		cutOffUnsynced(f.File, f.synced)
	}
	return err
}

// Close leaves the note only the files that may have unsynced bytes.
func (f *growingFile) Close() error {
	if f.synced == f.written {
		f.note.delete(f.key)
	}
	return f.File.Close()
}
