// Package pages makes room for very large copies, so that they don't stop the process.
//
// Go can't interrupt a copy. A collection that begins during one stops every other
// goroutine, and then waits for it. Between pages that the process has, a checkpoint is
// copied in about 10 ms. Into fresh ones it can take 200 ms, because the system provides
// each as it is reached, and by then the node's peers have taken it for silent.
package pages

import "slices"

const (
	// largeBytes can be copied into fresh pages without anyone noticing.
	largeBytes = 1 << 20
	// pageBytes is the smallest page of any system.
	pageBytes = 4 << 10
)

// Grow is slices.Grow, except that the pages of a large new buffer are there when it
// returns. It gets them in a loop, which can be interrupted.
func Grow(b []byte, n int) []byte {
	if len(b)+n <= max(cap(b), largeBytes) {
		return slices.Grow(b, n)
	}
	grown := make([]byte, max(len(b)+n, len(b)+len(b)/4))
	for i := 0; i < len(grown); i += pageBytes {
		grown[i] = 0
	}
	return grown[:copy(grown, b)]
}

// Clone returns a copy of b, made with Grow if it is large. It is never nil.
func Clone(b []byte) []byte {
	if len(b) <= largeBytes {
		return append([]byte{}, b...) // Grow would clear the memory first.
	}
	return append(Grow(nil, len(b)), b...)
}
