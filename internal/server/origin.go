package server

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/server/storage"
)

// Each start leaves two empty files in the data directory: a mark, and a note that is named for the mark's inode and
// times. A copy of the mark has others, even if it is written over the original. That shows that the directory was
// copied file by file. A snapshot of the whole disk doesn't show.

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
		name, noted, isNote := strings.Cut(filepath.Base(path), "_")
		if !isNote {
			continue
		}
		mark := filepath.Join(o.dir, name)
		if stamp, err := birthStamp(mark); err == nil && (stamp != noted || o.hasLogCopiedSince(birthTime(mark))) {
			return true
		}
	}
	return false
}

// hasLogCopiedSince finds the work of a tool that replaces only the files that differ, and so leaves
// the mark alone. It keeps their times, and no original was last written before it was born.
func (o origin) hasLogCopiedSince(marked time.Time) bool {
	logs, _ := fs.Glob(os.DirFS(o.dir), storage.LogFiles) // The pattern is well formed.
	return slices.ContainsFunc(logs, func(name string) bool {
		path := filepath.Join(o.dir, name)
		born := birthTime(path)
		if !born.After(marked) {
			return false
		}
		info, err := os.Stat(path)
		return err == nil && info.ModTime().Before(born)
	})
}

// renew makes the directory an original.
func (o origin) renew() {
	if err := o.replaceFiles(); err != nil {
		o.log.Warn("the data directory could not be marked, so a copy of it may pass for the original", "error", err)
	}
}

func (o origin) replaceFiles() error {
	earlier, mark := o.files(), filepath.Join(o.dir, originPrefix+rand.Text()[:8])
	if err := os.WriteFile(mark, nil, 0o600); err != nil {
		return err
	}
	stamp, err := birthStamp(mark)
	if err != nil {
		return err
	}
	if err := os.WriteFile(mark+"_"+stamp, nil, 0o600); err != nil {
		return err
	}
	for _, old := range earlier {
		err = errors.Join(err, os.Remove(old))
	}
	return err // No sync is needed: a power cut leaves the earlier files, which say as much.
}
