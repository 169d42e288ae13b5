//go:build !amd64 && !arm64

package reuse

import "unsafe"

func prefetch(unsafe.Pointer) {}
