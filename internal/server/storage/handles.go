package storage

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/server/storage/logfile"
)

// handles keeps files open between reads, and maps those that are read a lot.
type handles struct {
	// mapAfter is the number of reads that gets a file mapped, or 0 for never.
	mapAfter int64

	mu   sync.Mutex
	open map[string]*handle
	// forgets counts the calls of forget.
	forgets uint64
}

type handle struct {
	vfs.File
	// users counts readers, and one more while the handle is in open.
	users int
	// reads counts the pieces that were asked for since the last call of cool.
	reads  atomic.Int64
	mapped atomic.Pointer[mapping]
}

func (h *handles) acquire(dir directory, name string) (*handle, error) {
	h.mu.Lock()
	f, forgets := h.open[name], h.forgets
	if f != nil {
		f.users++
		h.mu.Unlock()
		return f, nil
	}
	h.mu.Unlock()

	opened, err := dir.fs.Open(dir.join(name), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	f = &handle{File: opened, users: 1}
	limit := handleLimit()
	h.mu.Lock()
	defer h.mu.Unlock()
	// A file that may have been replaced or deleted meanwhile is used only once.
	if h.forgets == forgets && h.open[name] == nil {
		// Evicting at random, unlike by age, still helps a sweep over many files.
		for victim := range h.open {
			if len(h.open) < limit {
				break
			}
			h.evict(victim)
		}
		h.open[name] = f
		f.users++
	}
	return f, nil
}

func (h *handles) evict(name string) {
	if f := h.open[name]; f != nil {
		delete(h.open, name)
		f.unuse()
	}
}

func (f *handle) unuse() {
	if f.users--; f.users == 0 {
		if m := f.mapped.Load(); m != nil {
			m.close()
		}
		f.Close()
	}
}

// forget closes files that were replaced or deleted, once nobody is reading them.
func (h *handles) forget(names ...string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forgets++
	for _, name := range names {
		h.evict(name)
	}
}

// cool closes the mapped files, unless they are still read a lot and are in the page cache.
func (h *handles) cool() {
	busy := make(map[string]*handle)
	h.mu.Lock()
	for name, f := range h.open {
		switch reads := f.reads.Swap(0); {
		case f.mapped.Load() == nil:
		case reads < h.mapAfter:
			h.evict(name)
		default:
			f.users++
			busy[name] = f
		}
	}
	h.mu.Unlock()
	for name, f := range busy {
		absent, ok := f.mapped.Load().absent(f.File)
		h.mu.Lock()
		if (!ok || len(absent) > 0) && h.open[name] == f {
			h.evict(name)
		}
		f.unuse()
		h.mu.Unlock()
	}
}

func (h *handles) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name := range h.open {
		h.evict(name)
	}
}

// A lazyFile takes a handle only if it is read. A search for a rare name reads
// the sidecars of many files, but few of their logs.
type lazyFile struct {
	handles *handles
	dir     directory
	name    string
	// unmapped keeps these reads from getting the file mapped.
	unmapped bool
	handle   *handle
}

// prepare opens the file for some reads, and returns its mapping if it has one.
func (f *lazyFile) prepare(reads int64) (m *mapping, err error) {
	if f.handle == nil {
		if f.handle, err = f.handles.acquire(f.dir, f.name); err != nil {
			return nil, err
		}
	}
	n, enough := f.handle.reads.Add(reads), f.handles.mapAfter
	if !f.unmapped && f.handle.mapped.Load() == nil && n-reads < enough && enough <= n {
		if m = mapIfCached(f.handle.File); m != nil && !f.handle.mapped.CompareAndSwap(nil, m) {
			m.close()
		}
	}
	return f.handle.mapped.Load(), nil
}

// ReadAt implements io.ReaderAt.
func (f *lazyFile) ReadAt(p []byte, pos int64) (int, error) {
	if err := f.Gather(p, []logfile.Piece{{Pos: int(pos), Size: len(p)}}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Gather implements logfile.Log.
func (f *lazyFile) Gather(dst []byte, pieces []logfile.Piece) error {
	m, err := f.prepare(int64(len(pieces)))
	if err != nil || m != nil && m.gather(dst, pieces) {
		return err
	}
	return logfile.Gather(f.handle.File, dst, pieces)
}

func (f *lazyFile) release() {
	if f.handle != nil {
		f.handles.mu.Lock()
		defer f.handles.mu.Unlock()
		f.handle.unuse()
	}
}
