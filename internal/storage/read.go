package storage

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/tideline/internal/record"
	"github.com/harborline/tideline/internal/storage/logfile"
)

// readAttempts bounds the failures of one read in one file. Reindexing cures
// damage at once, so more than this means a disk that can't be read at all.
const readAttempts = 3

var spanReaders = sync.Pool{New: func() any { return new(logfile.Reader) }}

// read answers q. On meeting damage it has the file reindexed, and then starts
// again, so that the page agrees with Held and never ends inside a write.
func (l *recordLog) read(q record.Query) record.Page {
	reader := spanReaders.Get().(*logfile.Reader)
	defer spanReaders.Put(reader)
	failures := make(map[*file]int)
	for {
		page, bad, err := l.tryRead(reader, q)
		if err == nil {
			return page
		}
		if failures[bad.file]++; failures[bad.file] > readAttempts {
			l.logger.Warn("cannot read a log file", "file", l.dir.join(bad.file.logName), "error", err)
			return record.Page{Next: q.Start()}
		}
		l.reindex(bad.file, bad.generation, err)
	}
}

// tryRead answers q span by span, or returns the span that it couldn't read.
func (l *recordLog) tryRead(reader *logfile.Reader, q record.Query) (record.Page, span, error) {
	page := record.Page{Next: q.Start()}
	for !page.Full(q) {
		offset := page.Next
		if q.Backward {
			offset--
		}
		if offset < q.Range.From || offset >= q.Range.To {
			break
		}
		s, ok := l.catalog.find(logfile.Segment{Shard: q.Shard, Epoch: q.Epoch}, offset)
		if !ok {
			break
		}
		log, sidecar := l.handles.lazy(s.file.logName), l.handles.lazy(s.file.sidecarName)
		err := reader.Read(s.Span, log, sidecar, q, &page)
		log.release()
		sidecar.release()
		if err != nil {
			return record.Page{}, s, err
		}
	}
	return page, span{}, nil
}

// maxHandles bounds the files kept open for reading.
const maxHandles = 1024

// handles keeps files open between reads.
type handles struct {
	dir directory

	mu   sync.Mutex
	open map[string]*handle
}

type handle struct {
	vfs.File
	// users counts readers, and one more while the handle is in open.
	users int
}

func (h *handles) acquire(name string) (*handle, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.open[name] == nil {
		// Opening under the lock means that forget can't miss a file that is
		// being opened, which would keep its space in use after it was deleted.
		f, err := h.dir.fs.Open(h.dir.join(name), vfs.RandomReadsOption)
		if err != nil {
			return nil, err
		}
		// Evicting at random, unlike by age, still helps a sweep over many files.
		for victim := range h.open {
			if len(h.open) < maxHandles {
				break
			}
			h.evict(victim)
		}
		h.open[name] = &handle{f, 1}
	}
	h.open[name].users++
	return h.open[name], nil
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

var _ io.ReaderAt = (*lazyFile)(nil)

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
