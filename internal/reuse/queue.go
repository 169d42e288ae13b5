// Package reuse has the containers with which the path of an append avoids allocating:
// a Queue that keeps its memory, a Slab that makes many values at once, and a Pool.
package reuse

import "math/bits"

const (
	// leastSlots is the size of a Queue's first buffer.
	leastSlots = 4
	// sparse is how many slots for each item are too many to keep.
	sparse = 32
)

// A Queue is first in, first out, in a circular buffer. A slice that is appended to at one
// end and cut at the other allocates for ever; this does only while it grows. Unlike a deque of
// values, it hands out pointers, so that large items are not copied. The zero Queue is empty.
type Queue[T any] struct {
	// slots has a length that is 0 or a power of two. Those not in use are zero.
	slots        []T
	head, length int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.length }

// At returns the item that is i from the oldest. The pointer is good until the queue changes.
func (q *Queue[T]) At(i int) *T {
	if uint(i) >= uint(q.length) {
		panic("reuse: the queue has no such item")
	}
	return &q.slots[(q.head+i)&(len(q.slots)-1)]
}

// Vacancy returns where the next item is likely to go, or nil. It is for prefetching.
func (q *Queue[T]) Vacancy() *T {
	if len(q.slots) == 0 {
		return nil
	}
	return &q.slots[(q.head+q.length)&(len(q.slots)-1)]
}

// Push adds an item after the newest.
func (q *Queue[T]) Push(item T) {
	if q.length == len(q.slots) {
		q.resize(max(2*q.length, leastSlots))
	}
	q.slots[(q.head+q.length)&(len(q.slots)-1)] = item
	q.length++
}

// Pop removes and returns the oldest item.
func (q *Queue[T]) Pop() (item T) {
	oldest := q.At(0)
	item, *oldest = *oldest, item
	q.head = (q.head + 1) & (len(q.slots) - 1)
	q.length--
	return item
}

// DropOldest removes the n oldest items.
func (q *Queue[T]) DropOldest(n int) {
	first, second := q.Parts(0, n)
	clear(first)
	clear(second)
	q.head = (q.head + n) & max(len(q.slots)-1, 0)
	q.length -= n
}

// KeepOldest removes all but the n oldest items.
func (q *Queue[T]) KeepOldest(n int) {
	first, second := q.Parts(n, q.length)
	clear(first)
	clear(second)
	q.length = n
}

// Parts returns the items from index from up to index to, in two pieces of the queue's own memory.
func (q *Queue[T]) Parts(from, to int) (first, second []T) {
	if from < 0 || from > to || to > q.length {
		panic("reuse: the queue has no such items")
	}
	begin := (q.head + from) & max(len(q.slots)-1, 0)
	end := min(begin+to-from, len(q.slots))
	return q.slots[begin:end], q.slots[:to-from-(end-begin)]
}

// Shrink halves a buffer that is less than a quarter full. Calling it now and then gives back what a burst took.
func (q *Queue[T]) Shrink() {
	if len(q.slots) > leastSlots && 4*q.length < len(q.slots) {
		q.resize(len(q.slots) / 2)
	}
}

// ShrinkIfSparse is Shrink for a caller that has no "now and then". It leaves so much
// room that a length which swings widely doesn't make the buffer shrink and grow by turns.
func (q *Queue[T]) ShrinkIfSparse() {
	for len(q.slots) > sparse*(q.length+1) {
		q.resize(len(q.slots) / 2)
	}
}

// Reset empties the queue, and keeps its buffer only if that is small.
func (q *Queue[T]) Reset() {
	if q.KeepOldest(0); len(q.slots) > sparse {
		*q = Queue[T]{}
	}
}

// Clone returns a queue with the same items, in memory of its own.
func (q *Queue[T]) Clone() (c Queue[T]) {
	if q.length > 0 {
		c = *q
		c.resize(1 << bits.Len(uint(q.length-1)))
	}
	return c
}

func (q *Queue[T]) resize(size int) {
	first, second := q.Parts(0, q.length)
	q.slots, q.head = make([]T, size), 0
	copy(q.slots[copy(q.slots, first):], second)
}
