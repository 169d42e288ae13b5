package reuse

import "unsafe"

// SlabBytes is the most that a piece of a Slab keeps alive beside itself.
const SlabBytes = 16 << 10

// A Slab cuts small pieces from one allocation. Nothing is ever handed out twice, so a piece is
// as safe to share as any other memory. But each keeps its whole allocation alive, with all that
// the other pieces point to: whoever holds one for long must copy it. The zero Slab is ready.
type Slab[T any] struct{ free []T }

// Take returns n zero values, with no capacity beyond them. A nil Slab allocates them by themselves.
func (s *Slab[T]) Take(n int) []T {
	if s == nil {
		return make([]T, n)
	}
	if n > len(s.free) {
		perSlab := SlabBytes / int(unsafe.Sizeof(s.free[0]))
		if n > perSlab/4 {
			return make([]T, n)
		}
		s.free = make([]T, perSlab-1) // Go adds a header to memory that has pointers.
	}
	piece := s.free[:n:n]
	s.free = s.free[n:]
	return piece
}

// New returns a pointer to a copy of value.
func (s *Slab[T]) New(value T) *T {
	p := &s.Take(1)[0]
	*p = value
	return p
}

// Release lets go of the present allocation. Otherwise a slab that is
// no longer used would keep alive whatever its last pieces point to.
func (s *Slab[T]) Release() { s.free = nil }
