package memory

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages asks for the next bytes of the heap to be in huge pages, where
// the system gives them only to those who ask. With thousands of connections,
// nearly every message finds its data out of the cache and its page out of the
// TLB, and in a virtual machine the second doubles the cost of the first.
//
// Go has no setting for this. So the heap is grown by one block, which is marked,
// never touched, and freed: the runtime fills the addresses that it has before it
// maps more.
func requestHugePages(bytes int) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	block := make([]byte, min(uint64(bytes), uint64(system.Totalram)*uint64(system.Unit)/4))
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // It fails where the kernel has none.
	debug.FreeOSMemory()
}
