package storage

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// resident reports whether every page of a mapping is in the page cache.
func resident(mapped []byte) bool {
	pages := make([]byte, (len(mapped)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(unsafe.SliceData(mapped))), uintptr(len(mapped)), uintptr(unsafe.Pointer(unsafe.SliceData(pages))))
	return errno == 0 && !slices.ContainsFunc(pages, func(state byte) bool { return state&1 == 0 })
}
