package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Reasons for which Open refuses a directory.
var (
	ErrInUse   = errors.New("in use by another process")
	ErrForeign = errors.New("not empty, and not a Tideline data directory")
	ErrVersion = errors.New("written in a format that this version of Tideline doesn't know")
)

const (
	lockName       = "tideline.lock"
	logDir         = "log"
	checkpointsDir = "checkpoints"
	raftDir        = "raft"
	nextRaftDir    = "raft.next"
	tempSuffix     = ".tmp"
)

// Records hold whatever clients sent, so only the node's own user may read them.
const (
	dirMode  = 0o700
	fileMode = 0o600
)

// privateFS makes each file that it creates private, before anything is written to it.
type privateFS struct{ vfs.FS }

func (fs privateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if err == nil {
		setMode(f, fileMode)
	}
	return f, err
}

// setMode does its best. Some file systems have no modes, or fix them when mounted.
func setMode(f vfs.File, mode uint32) {
	if f.Fd() != vfs.InvalidFd {
		_ = unix.Fchmod(int(f.Fd()), mode)
	}
}

// A directory has the steps that make files and their names durable.
type directory struct {
	fs   vfs.FS
	path string
}

func (d directory) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) sub(name string) directory { return directory{d.fs, d.join(name)} }

// claim makes the data directory if need be, checks that it is ours and locks it.
func (d directory) claim() (io.Closer, error) {
	if err := d.make(); err != nil {
		return nil, fmt.Errorf("make data directory: %w", err)
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, fmt.Errorf("list data directory: %w", err)
	}
	// The root of a fresh file system counts as empty.
	names = slices.DeleteFunc(names, func(name string) bool { return name == "lost+found" })
	ours := func(name string) bool { return name == lockName || slices.Contains(identityNames, name) }
	if len(names) > 0 && !slices.ContainsFunc(names, ours) {
		return nil, fmt.Errorf("%s is %w", d.path, ErrForeign)
	}
	return d.lock()
}

func (d directory) lock() (io.Closer, error) {
	lock, err := lockInPlace(d)
	if _, unopened := errors.AsType[*fs.PathError](err); unopened {
		return nil, fmt.Errorf("lock data directory: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("data directory %s is %w (%v)", d.path, ErrInUse, err)
	}
	return lock, nil
}

// isReal reports whether the directory is the operating system's, and not in a test's memory.
func (d directory) isReal() bool {
	f, err := d.fs.OpenDir(d.path)
	if err != nil {
		return true
	}
	defer f.Close()
	return f.Fd() != vfs.InvalidFd
}

// make creates the directory and its parents, and syncs the names that it adds.
func (d directory) make() error {
	if _, err := d.fs.Stat(d.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := directory{d.fs, d.fs.PathDir(d.path)}
	if parent.path != d.path {
		if err := parent.make(); err != nil {
			return err
		}
	}
	if err := d.fs.MkdirAll(d.path, dirMode); err != nil {
		return err
	}
	return parent.sync()
}

// syncOwnName is for a directory whose maker may not have synced it. The parent may be
// closed to the node, or be on a file system that takes no syncs, so only the device's error counts.
func (d directory) syncOwnName() error {
	if err := d.sub("..").sync(); errors.Is(err, unix.EIO) {
		return err
	}
	return nil
}

// makePrivate creates a subdirectory if need be. It also closes one that is open to
// other users, as after a copy, which covers whatever files are in it already.
func (d directory) makePrivate() error {
	if err := d.make(); err != nil {
		return err
	}
	f, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	setMode(f, dirMode)
	return f.Close()
}

// prepare makes a subdirectory ready for use, and returns the names in it.
// It removes temporary files, and syncs what a killed process may have left
// only in the page cache.
func (d directory) prepare() ([]string, error) {
	if err := d.makePrivate(); err != nil {
		return nil, err
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	var kept []string
	for _, name := range names {
		if !strings.HasSuffix(name, tempSuffix) {
			kept = append(kept, name)
		} else if err := d.remove(name); err != nil {
			return nil, err
		}
	}
	slices.Sort(kept)
	return kept, d.sync()
}

func (d directory) sync() error {
	f, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// syncFile syncs a file that was found, and returns its size. If damage keeps it
// from being opened, that is left for its reader to find.
func (d directory) syncFile(name string) (int64, error) {
	f, size, err := d.open(name)
	if isDamage(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return size, errors.Join(f.SyncData(), f.Close())
}

// syncAll syncs the directory and every file in it.
func (d directory) syncAll() error {
	names, err := d.fs.List(d.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if _, err := d.syncFile(name); err != nil {
			return err
		}
	}
	return d.sync()
}

// open opens a file for reading, and returns its size.
func (d directory) open(name string) (vfs.File, int64, error) {
	f, err := d.fs.Open(d.join(name))
	if err != nil {
		return nil, 0, err
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, 0, err
	}
	return f, info.Size(), nil
}

func (d directory) readFile(name string) ([]byte, error) {
	f, size, err := d.open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	b := make([]byte, size)
	return b, readStart(f, b)
}

// readStart fills b from the start of a file.
func readStart(f io.ReaderAt, b []byte) error {
	_, err := io.ReadFull(io.NewSectionReader(f, 0, int64(len(b))), b)
	return err
}

// replace durably sets a file's contents. A crash leaves the old or the new.
func (d directory) replace(name string, contents []byte) error {
	temp := d.join(name + tempSuffix)
	f, err := d.fs.Create(temp, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(contents); err == nil {
		err = f.SyncData()
	}
	return d.finishReplacing(name, errors.Join(err, f.Close()))
}

// replaceLarge is replace for a file that would delay the log's syncs if it went to the device all at once.
func (d directory) replaceLarge(name string, contents []byte, pace *throttle) error {
	return d.finishReplacing(name, d.writeLarge(name+tempSuffix, contents, pace))
}

// finishReplacing gives a temporary file its name, unless writing it has failed.
func (d directory) finishReplacing(name string, err error) error {
	if err == nil {
		err = d.fs.Rename(d.join(name+tempSuffix), d.join(name))
	}
	if err != nil {
		// On a full disk, the part that was written holds room that others need.
		return errors.Join(err, d.remove(name+tempSuffix))
	}
	if err = d.sync(); isNoRoom(err) {
		// The new file can be written again if it found no room, but a directory
		// whose sync has failed can't be trusted. So the cause is hidden from isNoRoom.
		return fmt.Errorf("sync %s: %v", d.path, err)
	}
	return err
}

// uncache makes later reads see what the device has, in case damage is only in memory.
func (d directory) uncache(name string) {
	if opened, _, err := d.open(name); err == nil {
		uncache(opened)
		opened.Close()
	}
}

// remove deletes a file, if it is there and not broken.
func (d directory) remove(name string) error {
	if err := ignoreMissing(d.fs.Remove(d.join(name))); err != nil && !d.isBroken(name) {
		return err
	}
	return nil
}

// isBroken reports whether a name leads to a bad inode. Until the file system has been
// mended such a file can't be read, replaced or removed, so the Store does without the name.
func (d directory) isBroken(name string) bool {
	_, err := d.fs.Stat(d.join(name))
	return isDamage(ignoreMissing(err))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
