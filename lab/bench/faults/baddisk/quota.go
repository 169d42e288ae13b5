package baddisk

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// blockBytes is the unit in which the disk gives out room.
const blockBytes = 4096

// A Quota makes a directory behave as if another program had taken the rest of the
// disk. Writes that need a new block fail with ENOSPC, overwrites succeed, and
// room that is freed inside the directory can be used again. Unlike a real disk,
// it frees a removed file's room at once, even if the file is still open.
type Quota struct {
	// Dir is empty if there is no quota.
	Dir string
	// Bytes is the room that the files in Dir may take.
	Bytes int64
}

// Fill returns the quota that leaves dir no more room than it takes now.
func Fill(dir string) Quota { return Quota{Dir: dir, Bytes: roomTaken(dir)} }

// Tighter returns whichever of two quotas on one directory leaves less room.
func (q Quota) Tighter(other Quota) Quota {
	if q.Dir == "" || (other.Dir != "" && other.Bytes < q.Bytes) {
		return other
	}
	return q
}

// A ledger enforces a Quota. It counts the files again before it refuses anything,
// so it needn't see how room was freed.
type ledger struct {
	quota Quota

	mu    sync.Mutex // Held during each write, so that a count never misses one.
	limit int64
	taken int64 // It may be too high, but is never too low.
}

func newLedger(quota Quota) *ledger {
	// The files may have grown since the quota was measured. That growth must not
	// become a debt, which would swallow the first room that the node frees.
	taken := roomTaken(quota.Dir)
	return &ledger{quota: quota, limit: max(quota.Bytes, taken), taken: taken}
}

func (l *ledger) available() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.taken = roomTaken(l.quota.Dir)
	return max(l.limit-l.taken, 0)
}

// grow calls use with how far a file may reach, which is end if there is room for
// that. The file has already been given the first held bytes.
func (l *ledger) grow(held, end int64, use func(reach int64)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	needed := max(wholeBlocks(end)-held, 0)
	if needed > 0 && l.taken+needed > l.limit {
		l.taken = roomTaken(l.quota.Dir)
	}
	granted := min(needed, max(l.limit-l.taken, 0)/blockBytes*blockBytes)
	l.taken += granted
	use(min(end, held+granted))
}

// writeWithin writes as much of p as fits, as the kernel does.
func (f *file) writeWithin(l *ledger, p []byte, offset int64) (n int, err error) {
	held, err := f.roomHeld()
	if err != nil {
		return 0, err
	}
	l.grow(held, offset+int64(len(p)), func(reach int64) {
		if reach > offset {
			n, err = f.writeAt(p[:reach-offset], offset)
		}
	})
	if err == nil && n < len(p) {
		err = noSpace("write", f.name)
	}
	return n, err
}

// Preallocate implements vfs.File.
func (f *file) Preallocate(offset, length int64) error {
	l := f.fs.ledger.Load()
	if l == nil {
		return f.File.Preallocate(offset, length)
	}
	held, err := f.roomHeld()
	if err != nil {
		return err
	}
	l.grow(held, offset+length, func(reach int64) {
		if reach < offset+length {
			err = noSpace("fallocate", f.name)
		} else {
			err = f.File.Preallocate(offset, length)
		}
	})
	return err
}

// MkdirAll implements vfs.FS. A new directory needs a block, though an empty file doesn't.
func (fs *FS) MkdirAll(dir string, perm os.FileMode) error {
	if l := fs.ledger.Load(); l != nil {
		if _, err := os.Stat(dir); err != nil && l.available() < blockBytes {
			return noSpace("mkdir", dir)
		}
	}
	return fs.FS.MkdirAll(dir, perm)
}

func noSpace(op, path string) error { return &fs.PathError{Op: op, Path: path, Err: syscall.ENOSPC} }

func (f *file) roomHeld() (int64, error) {
	var stat syscall.Stat_t
	if err := syscall.Fstat(int(f.Fd()), &stat); err != nil {
		return 0, os.NewSyscallError("fstat", err)
	}
	return roomOf(&stat), nil
}

func roomTaken(dir string) (bytes int64) {
	// Files come and go during the walk, so an error only means that one takes no room.
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			bytes += roomOf(&stat)
		}
		return nil
	})
	return bytes
}

// roomOf takes the larger of a file's length and its blocks. Preallocated blocks
// don't show in the length, and some file systems count blocks only once they are synced.
func roomOf(stat *syscall.Stat_t) int64 {
	const statBlockBytes = 512
	return wholeBlocks(max(stat.Size, stat.Blocks*statBlockBytes))
}

func wholeBlocks(bytes int64) int64 { return (bytes + blockBytes - 1) / blockBytes * blockBytes }
