package reuse

import "unsafe"

// Prefetch asks the CPU to bring the start of a value into its cache, and doesn't wait for that.
// Misses then overlap, where loads would wait for memory one after another. It changes nothing else.
func Prefetch[T any](p *T) { prefetch(unsafe.Pointer(p)) }
