package dedup

import (
	"iter"
	"math/bits"
)

// A producerTable is a hash table with linear probing. Every replica touches it
// for every write, and it is far larger than any cache. Go's map had several misses
// each time, which took a quarter of the time in the node's turns. This has one, and
// nothing for the collector to scan.
type producerTable struct {
	slots []producer // a power of two, at most three quarters full; id 0 is free
	count int
	// seed is random, because clients choose their ids and mustn't know which collide.
	seed uint64
}

// hash mixes an id with the seed in two rounds of wide multiplication. The order
// of the slots differs from node to node, so it must never show outside the table.
func (t *producerTable) hash(id uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(id^t.seed, goldenRatio)
	high, low = bits.Mul64(high^low^bits.RotateLeft64(t.seed, 32), goldenRatio)
	return high ^ low
}

// slot returns the producer with an id, or else the free slot where it would go.
func (t *producerTable) slot(id uint64) *producer {
	t.reserve(1)
	for i := t.hash(id); ; i++ {
		if p := &t.slots[i&uint64(len(t.slots)-1)]; p.id == id || p.id == 0 {
			return p
		}
	}
}

// reserve makes room for n producers in all.
func (t *producerTable) reserve(n int) {
	if old := *t; 4*n > 3*len(t.slots) {
		t.slots = make([]producer, 1<<bits.Len(uint(n*4/3)))
		for p := range old.all() {
			*t.slot(p.id) = p
		}
	}
}

// insert adds a producer that is not in the table.
func (t *producerTable) insert(p producer) {
	t.count++
	t.reserve(t.count)
	*t.slot(p.id) = p
}

func (t *producerTable) all() iter.Seq[producer] {
	return func(yield func(producer) bool) {
		for _, p := range t.slots {
			if p.id != 0 && !yield(p) {
				return
			}
		}
	}
}
