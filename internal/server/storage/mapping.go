package storage

import (
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/server/storage/logfile"
)

const (
	// growthBytes are mapped beyond a file's end, since it may be the active one.
	growthBytes = 64 << 20
	// maxAbsentPages is the most that are read in so that a file can be mapped.
	maxAbsentPages = 512
)

// A mapping is a file in memory. One shard's records lie scattered among all the
// others', so a reader that has far to go would make a system call for each.
//
// Only a file that is wholly in the page cache is mapped. A thread that waits for
// the disk in a page fault can't be preempted, so the collector would wait for it,
// and the whole node for the collector.
type mapping struct{ bytes []byte }

// mapIfCached returns nil if the file can't or shouldn't be mapped.
func mapIfCached(f vfs.File) *mapping {
	info, err := f.Stat()
	if err != nil || f.Fd() == vfs.InvalidFd {
		return nil
	}
	bytes, err := unix.Mmap(int(f.Fd()), 0, int(info.Size())+growthBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	m := &mapping{bytes}
	if absent, ok := m.absent(f); !ok || !readIn(f, absent) {
		m.close()
		return nil
	}
	return m
}

// absent returns the positions of the mapped file's pages that are not in the page cache.
func (m *mapping) absent(f vfs.File) (pages []int64, ok bool) {
	info, err := f.Stat()
	if err != nil || info.Size() > int64(len(m.bytes)) {
		return nil, false
	}
	return absentPages(m.bytes[:info.Size()])
}

// readIn brings a few pages into the page cache. Even a file that was just written
// may lack some.
func readIn(f vfs.File, pages []int64) bool {
	if len(pages) > maxAbsentPages {
		return false
	}
	var b [1]byte
	for _, pos := range pages {
		if _, err := f.ReadAt(b[:], pos); err != nil {
			return false
		}
	}
	return true
}

func (m *mapping) close() {
	_ = unix.Munmap(m.bytes) // It fails only for what was never mapped.
}

// gather copies the pieces to dst. If the file has been cut short or the disk has
// failed, it returns false, and an ordinary read can say what is wrong.
func (m *mapping) gather(dst []byte, pieces []logfile.Piece) (ok bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { ok = recover() == nil }()
	for _, p := range pieces { // They lie far apart, so each would be waited for in turn.
		prefetch.Slice(m.bytes[p.Pos:][:p.Size])
	}
	for _, p := range pieces {
		dst = dst[copy(dst, m.bytes[p.Pos:][:p.Size]):]
	}
	return true
}
