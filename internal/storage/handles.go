package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxHandles bounds the files kept open for reading.
const maxHandles = 1024

// handles keeps files open between reads.
type handles struct {
	dir directory

	mu   sync.Mutex
	open map[string]*handle
	// forgets counts the calls of forget.
	forgets uint64
}

type handle struct {
	vfs.File
	// users counts readers, and one more while the handle is in open.
	users int
}

func (h *handles) acquire(name string) (*handle, error) {
	h.mu.Lock()
	f, forgets := h.open[name], h.forgets
	if f != nil {
		f.users++
		h.mu.Unlock()
		return f, nil
	}
	h.mu.Unlock()

	opened, err := h.dir.fs.Open(h.dir.join(name), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	f = &handle{opened, 1}
	h.mu.Lock()
	defer h.mu.Unlock()
	// A file that may have been replaced or deleted meanwhile is used only once.
	if h.forgets == forgets && h.open[name] == nil {
		// Evicting at random, unlike by age, still helps a sweep over many files.
		for victim := range h.open {
			if len(h.open) < maxHandles {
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
	name    string
	handle  *handle
}

func (h *handles) lazy(name string) *lazyFile { return &lazyFile{handles: h, name: name} }

func (f *lazyFile) ReadAt(p []byte, pos int64) (n int, err error) {
	if f.handle == nil {
		if f.handle, err = f.handles.acquire(f.name); err != nil {
			return 0, err
		}
	}
	return f.handle.ReadAt(p, pos)
}

func (f *lazyFile) release() {
	if f.handle != nil {
		f.handles.mu.Lock()
		defer f.handles.mu.Unlock()
		f.handle.unuse()
	}
}
