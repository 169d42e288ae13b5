//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines asks for every cache line that the bytes at p touch. There must be at least one byte.
//
//go:noescape
func lines(p unsafe.Pointer, bytes uintptr)

//go:noescape
func lineToWrite(p unsafe.Pointer)
