// Package prefetch asks the processor for memory before the code that needs it runs.
//
// A busy node touches about fifty cache lines for each append that nothing has touched lately: shards,
// tables of producers, subscriptions, sessions. Each is found through the one before, so the thread
// waits about 150 ns for each in turn. But the processor can wait for dozens of lines at once. So before
// a batch of work, a Queue follows the pointers of the whole batch one level at a time, and the
// work then finds its memory in the cache. See journal/prefetching.md.
//
// A prefetch changes nothing, and any address is safe. Steps that follow pointers must change nothing
// either, so leaving one out or getting one wrong costs only time.
package prefetch

import (
	"iter"
	"slices"
	"unsafe"
)

// mostBytes bounds one request. The processor notices a longer sequential read by itself.
const mostBytes = 1 << 10

// Value asks for *p. p may be nil.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), mostBytes))
	}
}

// Span asks for a struct's fields from one up to another. The caller must have compared the struct's pointer with nil,
// or Go checks it by reading through it, which is the very miss that is to be avoided.
func Span[A, B any](from *A, to *B) {
	lines(unsafe.Pointer(from), uintptr(unsafe.Pointer(to))-uintptr(unsafe.Pointer(from)))
}

// ToWrite asks for the first cache line of *p, and takes it from other cores. An atomic change would otherwise wait for that.
func ToWrite[T any](p *T) { lineToWrite(unsafe.Pointer(p)) }

// AheadToWrite is ToWrite for where the items will go that are appended to s a little later.
func AheadToWrite[T any](s []T) {
	const aheadBytes = 256
	if ahead := len(s) + aheadBytes/int(unsafe.Sizeof(s[0])); ahead < cap(s) {
		ToWrite(&s[:ahead+1][ahead])
	}
}

// Behind asks for the start of what an interface points to. x may be nil.
func Behind(x any) {
	const startBytes = 64
	// An interface is two words, of which the second is a pointer. Package reflect would read the type first.
	if p := (*[2]unsafe.Pointer)(unsafe.Pointer(&x))[1]; p != nil {
		lines(p, startBytes)
	}
}

// Slice asks for the start of a slice's items.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes))
	}
}

// String asks for the start of a string's bytes.
func String(s string) { Slice(unsafe.Slice(unsafe.StringData(s), len(s))) }

// A Target is a value behind an interface that can ask for its own memory.
type Target interface {
	// Prefetch must read nothing through its receiver, which is not in the cache yet. It calls Visit.
	Prefetch(*Queue)
}

// A Queue runs steps in the order in which they were added. So by the time that a step runs, the memory
// that was asked for with it has had the whole batch's previous level to arrive in. The zero Queue is ready.
type Queue struct {
	steps []step
	runs  uint32
}

type step struct {
	run func(unsafe.Pointer, *Queue, uint64)
	on  unsafe.Pointer
	arg uint64
}

// Visit asks for *p, and has Run call next, which may then read it. It does nothing if p is nil.
func Visit[T any](q *Queue, p *T, next func(*T, *Queue, uint64), arg uint64) {
	if p != nil {
		Value(p)
		Later(q, p, next, arg)
	}
}

// Later has Run call next after the steps that are queued already.
func Later[T any](q *Queue, p *T, next func(*T, *Queue, uint64), arg uint64) {
	// Functions that differ only in the type of a pointer are called alike. A closure would be allocated.
	run := *(*func(unsafe.Pointer, *Queue, uint64))(unsafe.Pointer(&next))
	q.steps = append(q.steps, step{run, unsafe.Pointer(p), arg})
}

// Run runs the steps, and those that they add, until none is left.
func (q *Queue) Run() {
	for i := 0; i < len(q.steps); i++ {
		s := &q.steps[i]
		s.run(s.on, q, s.arg)
	}
	clear(q.steps)
	q.steps = q.steps[:0]
	q.runs++
}

// Each yields items in order. Before each few, it has Visit and Run prepare for them, so that a long list doesn't push its own start out of the cache.
func Each[T any](q *Queue, items []*T, prepare func(*T, *Queue, uint64)) iter.Seq[*T] {
	const few = 32
	return func(yield func(*T) bool) {
		for some := range slices.Chunk(items, few) {
			for _, item := range some {
				Visit(q, item, prepare, 0)
			}
			q.Run()
			for _, item := range some {
				if !yield(item) {
					return
				}
			}
		}
	}
}

// A Once lets a step skip a value that it has seen in the same Run.
type Once struct{ run uint32 }

// First reports whether this is the first call in the queue's present Run.
func (o *Once) First(q *Queue) bool {
	first := o.run != q.runs+1
	o.run = q.runs + 1
	return first
}
