package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/harborline/tideline/internal/durable"
)

const (
	tempSuffix = ".tmp"
	// abandonedAfter is when any temporary file is taken for that of a node which has crashed. Most go sooner, by DeleteUploads.
	abandonedAfter = 10 * time.Minute
)

// A Dir keeps each object in a file. While the directory itself is missing, it counts as down: nothing
// is written, and no object is called missing. Package archive tells a bare mount point by its lack of markers.
type Dir struct {
	path string
	// unsynced is set for a cache, whose syncs would only delay the log's.
	unsynced bool
}

// OpenDir makes the directory if it can. If it can't, each use says why.
func OpenDir(path string) *Dir {
	_ = errors.Join(os.MkdirAll(path, 0o700), durable.SyncName(path))
	return &Dir{path: path}
}

// OpenCache is OpenDir for copies, which a crash may damage and an operator may delete.
func OpenCache(path string) *Dir { return &Dir{path: path, unsynced: true} }

func (d *Dir) within(use func(*os.Root) error) error {
	root, err := os.OpenRoot(d.path)
	if d.unsynced && errors.Is(err, fs.ErrNotExist) && os.MkdirAll(d.path, 0o700) == nil {
		root, err = os.OpenRoot(d.path)
	}
	if err != nil {
		return errors.New(err.Error()) // This hides fs.ErrNotExist.
	}
	defer root.Close()
	return use(root)
}

// Put implements archive.Bucket.
func (d *Dir) Put(name string, contents []byte) error {
	return d.within(func(root *os.Root) error {
		if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
			return err
		}
		temp := fmt.Sprintf("%s.%016x%s", name, rand.Uint64(), tempSuffix)
		f, err := root.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = f.Write(contents)
		if err = errors.Join(err, d.syncAndClose(f)); err == nil {
			err = root.Rename(temp, name)
		}
		if err != nil {
			return errors.Join(err, root.Remove(temp))
		}
		for folder := name; folder != "." && err == nil; {
			folder = path.Dir(folder)
			if f, err = root.Open(folder); err == nil {
				err = d.syncAndClose(f)
			}
		}
		return err
	})
}

func (d *Dir) syncAndClose(f *os.File) error {
	if d.unsynced {
		return f.Close()
	}
	return errors.Join(f.Sync(), f.Close())
}

// ReadAt implements archive.Bucket.
func (d *Dir) ReadAt(name string, b []byte, at int64) error {
	f, err := os.Open(filepath.Join(d.path, name)) // Each new stream comes this way, and a Root takes four times the calls.
	if err != nil {
		return d.within(func(*os.Root) error { return err })
	}
	defer f.Close()
	_, err = f.ReadAt(b, at)
	return err
}

// List implements archive.Bucket. It also removes abandoned temporary files, which may hold state that has been deleted since.
func (d *Dir) List(folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, d.within(func(root *os.Root) error {
		entries, err := fs.ReadDir(root.FS(), path.Clean(folder))
		for _, entry := range entries {
			switch info, err := entry.Info(); {
			case errors.Is(err, fs.ErrNotExist):
			case err != nil:
				return err
			case !strings.HasSuffix(entry.Name(), tempSuffix):
				sizes[entry.Name()] = info.Size()
			case time.Since(info.ModTime()) > abandonedAfter:
				_ = root.Remove(folder + entry.Name()) // The next listing tries again.
			}
		}
		return ignoreMissing(err)
	})
}

// DeleteUploads removes the temporary files in a folder whose objects' names are unwanted.
func (d *Dir) DeleteUploads(folder string, unwanted func(base string) bool) error {
	return d.within(func(root *os.Root) error {
		entries, err := fs.ReadDir(root.FS(), path.Clean(folder))
		err = ignoreMissing(err)
		for _, entry := range entries {
			if name, isTemp := strings.CutSuffix(entry.Name(), tempSuffix); isTemp && unwanted(strings.TrimSuffix(name, path.Ext(name))) {
				err = cmp.Or(err, ignoreMissing(root.Remove(folder+entry.Name())))
			}
		}
		return err
	})
}

// Delete implements archive.Bucket.
func (d *Dir) Delete(name string) error {
	return d.within(func(root *os.Root) error { return ignoreMissing(root.Remove(name)) })
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
