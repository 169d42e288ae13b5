package memory

import (
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// touchBytes bounds one call of touch, so that no collection is kept waiting.
	touchBytes = 32 << 20
)

// A reservation is the addresses that the heap will grow into next.
type reservation struct {
	// start is no pointer, since the collector must take the block for garbage.
	start         uintptr
	size, touched uint64
}

// reserve asks for the next bytes of the heap to be in huge pages, where the system
// gives them only to those who ask. With thousands of connections, nearly every
// message finds its data out of the cache and its page out of the TLB, and in a
// virtual machine the second doubles the cost of the first.
//
// Go has no setting for this. So the heap is grown by one block, which is marked
// and freed: the runtime fills the addresses that it has before it maps more.
func reserve(bytes int) *reservation {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return new(reservation)
	}
	block := make([]byte, min(uint64(bytes), uint64(system.Totalram)*uint64(system.Unit)/4))
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // It fails where the kernel has none.
	r := &reservation{start: uintptr(unsafe.Pointer(&block[0])), size: uint64(len(block))}
	debug.FreeOSMemory()
	return r
}

// touch has the system provide the reservation's pages up to an offset, without
// changing them. A virtual machine can take 10 ms to find a fresh huge page, and
// that should not fall on whoever happens to allocate.
func (r *reservation) touch(upTo uint64) {
	// One at a time, since the heap can't grow during the call.
	for upTo = min(upTo, r.size, r.touched+touchBytes); r.touched+hugePageBytes <= upTo; r.touched += hugePageBytes {
		// It fails on an old kernel, which only costs time.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, r.start+uintptr(r.touched), hugePageBytes, unix.MADV_POPULATE_WRITE)
	}
}
