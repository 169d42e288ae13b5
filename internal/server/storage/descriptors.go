package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxHandles bounds the files kept open for reading.
const maxHandles = 1024

// handleLimit is how many files may be kept open between reads, and how many more the
// reads under way may have. Together that is half of what package guard keeps from
// clients, and the peers have the rest. The limit can be changed while the node runs.
func handleLimit() int {
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return maxHandles
	}
	return int(min(files.Cur/8, maxHandles))
}

func isNoDescriptor(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// descriptorFS makes a call that finds no descriptor wait for one, as a write waits
// for room (room.go). OpenReadWrite doesn't, since the Store can do without its callers.
type descriptorFS struct {
	vfs.FS
	env *env
	// closeSpare closes the files that are open only in case they are read again.
	closeSpare func()

	mu       sync.Mutex
	warnedAt time.Time
}

func withDescriptor[T any](d *descriptorFS, open func() (T, error)) (T, error) {
	opened, err := open()
	if isNoDescriptor(err) {
		d.closeSpare()
		opened, err = open()
	}
	for isNoDescriptor(err) {
		if d.warn(); !d.env.pauseForRoom() {
			return opened, fmt.Errorf("%w: %w", errGaveUp, err)
		}
		opened, err = open()
	}
	return opened, err
}

func (d *descriptorFS) warn() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.warnedAt) >= noRoomLogEvery {
		d.warnedAt = time.Now()
		d.env.logger.Error("the node is out of file descriptors, and its disk is waiting for one: raise ulimit -n")
	}
}

func (d *descriptorFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withDescriptor(d, func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *descriptorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return withDescriptor(d, func() (vfs.File, error) { return d.FS.Open(name, options...) })
}

func (d *descriptorFS) OpenDir(name string) (vfs.File, error) {
	return withDescriptor(d, func() (vfs.File, error) { return d.FS.OpenDir(name) })
}

func (d *descriptorFS) List(dir string) ([]string, error) {
	return withDescriptor(d, func() ([]string, error) { return d.FS.List(dir) })
}

func (d *descriptorFS) RemoveAll(name string) error {
	_, err := withDescriptor(d, func() (any, error) { return nil, d.FS.RemoveAll(name) })
	return err
}

func (d *descriptorFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return withDescriptor(d, func() (vfs.File, error) {
		if _, err := d.Stat(old); errors.Is(err, fs.ErrNotExist) {
			old = name // The last try renamed it, and then failed to open it.
		}
		return d.FS.ReuseForWrite(old, name, category)
	})
}
