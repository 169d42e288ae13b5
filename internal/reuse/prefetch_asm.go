//go:build amd64 || arm64

package reuse

import "unsafe"

//go:noescape
func prefetch(p unsafe.Pointer)
