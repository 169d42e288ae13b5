package storage

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// absentPages returns the positions of a mapping's pages that are not in the page cache.
func absentPages(mapped []byte) (absent []int64, ok bool) {
	pages := make([]byte, (len(mapped)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(unsafe.SliceData(mapped))), uintptr(len(mapped)), uintptr(unsafe.Pointer(unsafe.SliceData(pages))))
	for i, state := range pages {
		if state&1 == 0 {
			absent = append(absent, int64(i*os.Getpagesize()))
		}
	}
	return absent, errno == 0
}
