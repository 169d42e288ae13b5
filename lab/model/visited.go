package model

import "sync"

// visited maps the hash of each state that has been reached to that of its parent. It takes
// most of a search's memory, so it is a set of open-addressing tables, each with its own lock.
type visited [1 << tableBits]struct {
	sync.Mutex
	table
}

const tableBits = 12

type table struct {
	// slots is empty, or has a power of two of them. A free one has the hash 0.
	slots []slot
	used  int
}

type slot struct{ hash, parent uint64 }

// add records a hash, and reports whether it is new.
func (v *visited) add(hash, parent uint64) bool {
	t := &v[hash>>(64-tableBits)]
	t.Lock()
	defer t.Unlock()
	if 5*t.used >= 4*len(t.slots) {
		t.grow()
	}
	s := t.find(hash)
	if s.hash == hash {
		return false
	}
	*s = slot{hash, parent}
	t.used++
	return true
}

// parent must not be called while hashes are being added.
func (v *visited) parent(hash uint64) uint64 { return v[hash>>(64-tableBits)].find(hash).parent }

// size must not be called while hashes are being added.
func (v *visited) size() (size int) {
	for i := range v {
		size += v[i].used
	}
	return size
}

// find returns the slot that has a hash, or else the free one where it belongs.
func (t *table) find(hash uint64) *slot {
	for i := hash; ; i++ {
		if s := &t.slots[i&uint64(len(t.slots)-1)]; s.hash == hash || s.hash == 0 {
			return s
		}
	}
}

func (t *table) grow() {
	old := t.slots
	t.slots = make([]slot, max(2*len(old), 8))
	for _, s := range old {
		if s.hash != 0 {
			*t.find(s.hash) = s
		}
	}
}
