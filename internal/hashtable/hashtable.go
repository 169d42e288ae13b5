// Package hashtable has a hash table for the path of an append.
//
// Go's map finds a value through three pointers, each of which may miss the cache, and it hides their
// addresses. Here a key's place follows from the key alone, so a look-up has one miss, and that can be prefetched.
package hashtable

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/harborline/tideline/internal/prefetch"
)

// The seeds are random, because clients choose the keys and must not know which collide. So the order
// of a table's slots differs from run to run, and must never show in what the protocol does.
var (
	nameSeed = maphash.MakeSeed()
	keySeed  = maphash.String(nameSeed, "")
)

// KeyOf returns a key for a name. Two names share one only by a chance of 2^-63.
func KeyOf(name []byte) uint64 { return maphash.Bytes(nameSeed, name) | 1<<63 }

// A Table maps keys other than 0 to values, with linear probing. A pointer to
// a value is good until a key is added or deleted. The zero Table is empty.
type Table[V any] struct {
	// slots has a length that is 0 or a power of two, and is at most three quarters full.
	slots []slot[V]
	count int
}

// A slot is free if its key is 0, and its value is then zero.
type slot[V any] struct {
	key   uint64
	value V
}

// hash mixes a key with the seed in two rounds of wide multiplication.
func hash(key uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(key^keySeed, goldenRatio)
	high, low = bits.Mul64(high^low^bits.RotateLeft64(keySeed, 32), goldenRatio)
	return high ^ low
}

// place returns the index of a key's slot, or else of the free one where it would go. There must be slots.
func (t *Table[V]) place(key uint64) uint64 {
	mask := uint64(len(t.slots) - 1)
	for i := hash(key) & mask; ; i = (i + 1) & mask {
		if found := t.slots[i].key; found == key || found == 0 {
			return i
		}
	}
}

// Len returns the number of keys.
func (t *Table[V]) Len() int { return t.count }

// Get returns a key's value, or nil.
func (t *Table[V]) Get(key uint64) *V {
	if t.count > 0 {
		if s := &t.slots[t.place(key)]; s.key != 0 {
			return &s.value
		}
	}
	return nil
}

// Put returns a key's value, and whether it has just been added as a zero value.
func (t *Table[V]) Put(key uint64) (value *V, added bool) {
	if key == 0 {
		panic("hashtable: 0 is not a key")
	}
	t.Reserve(t.count + 1)
	s := &t.slots[t.place(key)]
	if added = s.key == 0; added {
		s.key = key
		t.count++
	}
	return &s.value, added
}

// Delete removes a key, if it is there.
func (t *Table[V]) Delete(key uint64) {
	if t.count == 0 {
		return
	}
	hole, mask := t.place(key), uint64(len(t.slots)-1)
	if t.slots[hole].key == 0 {
		return
	}
	// A search stops at a free slot. So each later key whose search passes the hole moves into it.
	for i := (hole + 1) & mask; t.slots[i].key != 0; i = (i + 1) & mask {
		if (i-hash(t.slots[i].key))&mask >= (i-hole)&mask {
			t.slots[hole], hole = t.slots[i], i
		}
	}
	t.slots[hole] = slot[V]{}
	t.count--
}

// Prefetch asks for the slots where the search for a key begins.
func (t *Table[V]) Prefetch(key uint64) {
	if len(t.slots) > 0 {
		first := t.slots[hash(key)&uint64(len(t.slots)-1):]
		prefetch.Slice(first[:min(len(first), 3)])
	}
}

// Reserve makes room for n keys in all.
func (t *Table[V]) Reserve(n int) {
	if 4*n > 3*len(t.slots) {
		t.resize(1 << bits.Len(uint(n*4/3)))
	}
}

// Shrink halves a large table that is nearly empty. Calling it now and then gives back what a burst took.
func (t *Table[V]) Shrink() {
	const small, sparse = 64, 16
	if len(t.slots) > max(small, sparse*t.count) {
		t.resize(len(t.slots) / 2)
	}
}

func (t *Table[V]) resize(slots int) {
	old := *t
	t.slots = make([]slot[V], slots)
	for key, value := range old.All() {
		t.slots[t.place(key)] = slot[V]{key, *value}
	}
}

// All visits the keys in no particular order. The visitor must not add or delete any.
func (t *Table[V]) All() iter.Seq2[uint64, *V] {
	return func(yield func(uint64, *V) bool) {
		for i := 0; t.count > 0 && i < len(t.slots); i++ {
			if s := &t.slots[i]; s.key != 0 && !yield(s.key, &s.value) {
				return
			}
		}
	}
}

// Clone returns a table with copies of the same keys and values.
func (t *Table[V]) Clone() Table[V] { return Table[V]{slices.Clone(t.slots), t.count} }
