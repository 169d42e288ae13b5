// Package durable makes the names of files outlive a power cut.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// SyncName syncs the directories that lead to a path, any of which may be new. A file's own sync doesn't keep its name.
// It passes over those that can't be opened, or whose file system has no such sync, since nothing more can be done there.
func SyncName(path string) error { return syncName(path, (*os.File).Sync) }

func syncName(path string, sync func(*os.File) error) error {
	path, err := filepath.Abs(path)
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		var dir *os.File
		if dir, err = os.Open(path); err == nil {
			err = errors.Join(sync(dir), dir.Close())
		}
		for _, hopeless := range []error{fs.ErrPermission, fs.ErrNotExist, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
			if errors.Is(err, hopeless) {
				err = nil
			}
		}
	}
	return err
}
