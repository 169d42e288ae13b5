package storage

import (
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/harborline/tideline/internal/storage/logfile"
)

// growthBytes are mapped beyond a file's end, since it may be the active one.
const growthBytes = 64 << 20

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
	if !resident(bytes[:info.Size()]) {
		m.close()
		return nil
	}
	return m
}

func (m *mapping) close() {
	_ = unix.Munmap(m.bytes) // It fails only for what was never mapped.
}

// gather copies the pieces to dst. If the file has been cut short or the disk has
// failed, it returns false, and an ordinary read can say what is wrong.
func (m *mapping) gather(dst []byte, pieces []logfile.Piece) (ok bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { ok = recover() == nil }()
	for _, p := range pieces {
		dst = dst[copy(dst, m.bytes[p.Pos:][:p.Size]):]
	}
	return true
}
