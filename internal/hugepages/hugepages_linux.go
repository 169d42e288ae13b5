package hugepages

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Request asks for the next bytes of the heap to be in huge pages. It takes no
// memory until the heap grows into them. Call it when the process starts.
//
// Go has no setting for this. So the heap is grown by one block, which is marked
// and then freed: the runtime fills the addresses that it has before it maps more.
func Request(bytes int) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	block := make([]byte, min(uint64(bytes), uint64(system.Totalram)*uint64(system.Unit)/4))
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // It fails where the kernel has none.
	runtime.KeepAlive(block)
	debug.FreeOSMemory()
}
