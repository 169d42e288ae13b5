// Package baddisk makes a real directory behave like a disk that is slow, full
// or failing, that loses power, or that flips bits.
//
// Killing a process doesn't test its use of fsync, because the page cache
// outlives it. So before each write, FS notes how to undo it, in files of a
// second directory that should be in memory, and a sync deletes the notes that
// it covers. Once the process is dead, the notes that are left describe exactly
// its unsynced writes, and PowerCut undoes some or all of them:
//
//	INODE.N    the writes to that file between two syncs, in order
//	INODE.new  the file's name has not been synced in its directory
//
// Renames and removals are taken to be durable at once, together with the names
// created before them in the same directory.
package baddisk

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Fault is what is wrong with the disk. The zero value is nothing.
type Fault struct {
	// SyncDelay is added to each sync.
	SyncDelay time.Duration
	// FailSync makes each sync fail with EIO.
	FailSync bool
	// Full makes the disk report that it has only a little room left.
	Full bool
	// Quota leaves it no room at all, except what the node itself frees.
	Quota Quota
}

// roomWhenFull is what a Full disk says is available.
const roomWhenFull = 16 << 20

// FS is the real file system, with a Fault that can change at any time.
type FS struct {
	vfs.FS
	notes  *notes // Nil if the power never fails.
	fault  atomic.Pointer[Fault]
	ledger atomic.Pointer[ledger] // Nil unless the fault has a Quota.
}

// New returns a healthy file system that keeps its notes for PowerCut in the
// directory undo, or keeps none if that is empty.
func New(undo string) (fs *FS, err error) {
	fs = &FS{FS: vfs.Default}
	fs.Set(Fault{})
	if undo != "" {
		fs.notes, err = openNotes(undo)
	}
	return fs, err
}

// Set replaces the fault.
func (fs *FS) Set(fault Fault) {
	fs.fault.Store(&fault)
	current := fs.ledger.Load()
	switch {
	case fault.Quota.Dir == "":
		fs.ledger.Store(nil)
	case current == nil || current.quota != fault.Quota:
		fs.ledger.Store(newLedger(fault.Quota))
	}
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }

// GetDiskUsage implements vfs.FS.
func (fs *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if err == nil && fs.fault.Load().Full {
		usage.AvailBytes = min(usage.AvailBytes, roomWhenFull)
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	if l := fs.ledger.Load(); err == nil && l != nil {
		usage.AvailBytes = min(usage.AvailBytes, uint64(l.available()))
		usage.UsedBytes = usage.TotalBytes - usage.AvailBytes
	}
	return usage, err
}

// Create implements vfs.FS.
func (fs *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, true, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// Open implements vfs.FS. A file that is open for reading can still be synced.
func (fs *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(name, false, func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(name string) (vfs.File, error) {
	return fs.open(name, false, func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	_, err := os.Stat(name)
	return fs.open(name, err != nil, func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newName, category)
}

// Rename implements vfs.FS.
func (fs *FS) Rename(oldName, newName string) error {
	if err := fs.keepNames(oldName); err != nil {
		return err
	}
	if err := fs.unlinking(newName); err != nil {
		return err
	}
	return fs.FS.Rename(oldName, newName)
}

// Remove implements vfs.FS.
func (fs *FS) Remove(name string) error {
	if err := fs.unlinking(name); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

// unlinking drops the notes on a file that is about to go, if it exists.
func (fs *FS) unlinking(name string) error {
	if err := fs.keepNames(name); err != nil || fs.notes == nil {
		return err
	}
	if id, err := inodeOf(name); err == nil {
		return fs.notes.forget(id)
	}
	return nil
}

// keepNames makes the names beside name durable.
func (fs *FS) keepNames(name string) error {
	if fs.notes == nil {
		return nil
	}
	dir, err := inodeOf(filepath.Dir(name))
	if err != nil {
		return err
	}
	return fs.notes.sync(dir, func() error { return nil })
}

func (fs *FS) open(name string, isNew bool, open func() (vfs.File, error)) (vfs.File, error) {
	inner, err := open()
	if err != nil {
		return nil, err
	}
	f := &file{File: inner, fs: fs, name: name}
	if fs.notes != nil {
		f.inode, err = fs.notes.opened(name, inner, isNew)
	}
	if err != nil {
		inner.Close()
		return nil, err
	}
	return f, nil
}

type file struct {
	vfs.File
	fs       *FS
	name     string
	inode    inode
	position int64 // Of Read and Write.
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.File.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 {
		return n, nil
	}
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if l := f.fs.ledger.Load(); l != nil {
		return f.writeWithin(l, p, offset)
	}
	return f.writeAt(p, offset)
}

func (f *file) writeAt(p []byte, offset int64) (int, error) {
	if f.fs.notes == nil {
		return f.File.WriteAt(p, offset)
	}
	return f.fs.notes.write(f.inode, f.File, p, offset)
}

func (f *file) Sync() error     { return f.sync(f.File.Sync) }
func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo implements vfs.File. It may promise nothing, and then it needn't do anything.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) sync(sync func() error) error {
	faulty := func() error {
		fault := f.fs.fault.Load()
		time.Sleep(fault.SyncDelay)
		if fault.FailSync {
			return os.NewSyscallError("fsync", syscall.EIO)
		}
		return sync()
	}
	if f.fs.notes == nil {
		return faulty()
	}
	return f.fs.notes.sync(f.inode, faulty)
}
