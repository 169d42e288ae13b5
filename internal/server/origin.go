package server

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
)

// Each start leaves an empty file in the data directory, named for its own inode and time of birth. A copy of that
// file has others, which shows that the directory was copied file by file. A snapshot of the whole disk doesn't show.

const originPrefix = "origin-"

// An origin is a data directory, as far as those files go.
type origin struct {
	dir string
	log *slog.Logger
}

func (o origin) files() (paths []string) {
	entries, _ := os.ReadDir(o.dir) // The store has reported whatever can't be read.
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), originPrefix) {
			paths = append(paths, filepath.Join(o.dir, e.Name()))
		}
	}
	return paths
}

// isCopy reports whether the directory was copied after the last call of renew.
func (o origin) isCopy() bool {
	for _, path := range o.files() {
		if stamp, err := birthStamp(path); err == nil && !strings.HasSuffix(path, "-"+stamp) {
			return true
		}
	}
	return false
}

// renew makes the directory an original. The name is new each time, so that no copy is written over the file in place.
func (o origin) renew() {
	if err := o.replaceFiles(); err != nil {
		o.log.Warn("the data directory could not be marked, so a copy of it may pass for the original", "error", err)
	}
}

func (o origin) replaceFiles() error {
	earlier, fresh := o.files(), filepath.Join(o.dir, "origin.new")
	if err := os.WriteFile(fresh, nil, 0o600); err != nil {
		return err
	}
	stamp, err := birthStamp(fresh)
	if err != nil {
		return err
	}
	path := filepath.Join(o.dir, originPrefix+rand.Text()[:8]+"-"+stamp)
	if err := os.Rename(fresh, path); err != nil {
		return err
	}
	for _, old := range earlier {
		err = errors.Join(err, os.Remove(old))
	}
	return err // No sync is needed: a power cut leaves the earlier file, which says as much.
}
