package storage

import (
	"errors"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A pebbleFS is the file system as one opening of Pebble sees it. Pebble's errors don't
// say whether its files are bad, so this remembers whether the system has refused it
// anything: if so, they may be sound.
type pebbleFS struct {
	vfs.FS
	note *note
	// dead is closed when the database is abandoned.
	dead chan struct{}
	// abandon does that, and doesn't return.
	abandon func(why error)
	// changing is shared by the changes that are under way.
	changing sync.RWMutex
	refused  atomic.Pointer[error]
}

// refusal returns the first error that says nothing of the files, or nil.
func (p *pebbleFS) refusal() error {
	if err := p.refused.Load(); err != nil {
		return *err
	}
	return nil
}

// wrote notes how a write ended. Its failure is never damage.
func (p *pebbleFS) wrote(err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrClosed) {
		p.refused.CompareAndSwap(nil, new(err))
	}
	return err
}

// read notes how a read ended.
func (p *pebbleFS) read(err error) error {
	if isDamage(err) {
		return err
	}
	return p.wrote(err)
}

// change runs an operation on names. An abandoned database gets no further, because
// its successor may be using them.
func (p *pebbleFS) change(op func() error) error {
	p.changing.RLock()
	select {
	case <-p.dead:
		p.changing.RUnlock()
		select {}
	default:
		defer p.changing.RUnlock()
		return p.wrote(op())
	}
}

// awaitChanges waits for the changes that began before the database was abandoned.
func (p *pebbleFS) awaitChanges() {
	p.changing.Lock()
	defer p.changing.Unlock()
}

// Create syncs the directory before it makes a marker. Pebble syncs the names of a new manifest and of
// the marker that points to it together, so a power cut could keep the marker alone.
func (p *pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.openToGrow(name, func() (vfs.File, error) {
		if strings.HasPrefix(p.PathBase(name), "marker.") {
			if err := (directory{p.FS, p.PathDir(name)}).sync(); err != nil {
				return nil, err
			}
		}
		return p.FS.Create(name, category)
	})
}

func (p *pebbleFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.openToWrite(func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p *pebbleFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.openToGrow(name, func() (vfs.File, error) { return p.FS.ReuseForWrite(old, name, category) })
}

func (p *pebbleFS) openToGrow(name string, open func() (vfs.File, error)) (vfs.File, error) {
	return p.openToWrite(func() (vfs.File, error) {
		f, err := open()
		if err != nil {
			return nil, err
		}
		return newGrowingFile(f, name, p.note), nil
	})
}

func (p *pebbleFS) openToWrite(open func() (vfs.File, error)) (vfs.File, error) {
	var f vfs.File
	if err := p.change(func() (err error) { f, err = open(); return err }); err != nil {
		return nil, err
	}
	return &pebbleFile{f, p}, nil
}

// Open drops the file's cached pages, so that Pebble reads what the device has (device.go).
func (p *pebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := p.FS.Open(name, options...)
	if err != nil {
		return nil, p.read(err)
	}
	uncache(f)
	return &pebbleFile{f, p}, nil
}

func (p *pebbleFS) OpenDir(name string) (vfs.File, error) {
	f, err := p.FS.OpenDir(name)
	if err != nil {
		return nil, p.read(err)
	}
	return pebbleDir{&pebbleFile{f, p}}, nil
}

func (p *pebbleFS) List(dir string) ([]string, error) {
	names, err := p.FS.List(dir)
	return names, p.read(err)
}

func (p *pebbleFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := p.FS.Stat(name)
	return info, p.read(err)
}

func (p *pebbleFS) Link(old, name string) error {
	return p.change(func() error { return p.FS.Link(old, name) })
}

func (p *pebbleFS) Rename(old, name string) error {
	return p.change(func() error { return p.FS.Rename(old, name) })
}

func (p *pebbleFS) Remove(name string) error {
	return p.change(func() error { return p.FS.Remove(name) })
}

func (p *pebbleFS) RemoveAll(name string) error {
	return p.change(func() error { return p.FS.RemoveAll(name) })
}

func (p *pebbleFS) MkdirAll(dir string, perm fs.FileMode) error {
	return p.change(func() error { return p.FS.MkdirAll(dir, perm) })
}

// Lock spares Pebble its lock, which an abandoned database would never release.
// The data directory's lock covers it.
func (*pebbleFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

type pebbleFile struct {
	vfs.File
	fs *pebbleFS
}

func (f *pebbleFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fs.read(err)
}

func (f *pebbleFile) ReadAt(p []byte, pos int64) (int, error) {
	n, err := f.File.ReadAt(p, pos)
	return n, f.fs.read(err)
}

func (f *pebbleFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.read(err)
}

func (f *pebbleFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.fs.wrote(err)
}

func (f *pebbleFile) WriteAt(p []byte, pos int64) (int, error) {
	n, err := f.File.WriteAt(p, pos)
	return n, f.fs.wrote(err)
}

func (f *pebbleFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.fs.wrote(err)
}

func (f *pebbleFile) Sync() error     { return f.fs.wrote(f.File.Sync()) }
func (f *pebbleFile) SyncData() error { return f.fs.wrote(f.File.SyncData()) }
func (f *pebbleFile) Close() error    { return f.fs.wrote(f.File.Close()) }

type pebbleDir struct{ *pebbleFile }

// Sync returns no failure, at which Pebble would panic in a goroutine of its own.
func (d pebbleDir) Sync() error {
	if err := d.pebbleFile.Sync(); err != nil {
		d.fs.abandon(err)
	}
	return nil
}
