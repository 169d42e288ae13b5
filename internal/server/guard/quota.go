package guard

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// A pool is the node's supply of one resource, such as connections or memory for
// unread answers. Each caller draws on it through a quota of its own.
//
// A full pool doesn't refuse whoever comes next, because then a few greedy callers
// could shut out all others. It takes room back from the caller that holds most, so
// every caller can always get as much as an equal share.
type pool struct {
	mu    sync.Mutex // guards the pool, its quotas and their holds
	limit int
	used  int
	// users has the quotas that hold anything.
	users map[*Quota]struct{}
}

func newPool(limit int) *pool { return &pool{limit: limit, users: map[*Quota]struct{}{}} }

func (p *pool) setLimit(limit int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit = limit
}

func (p *pool) largestUser() (largest *Quota) {
	for q := range p.users {
		if largest == nil || q.used > largest.used {
			largest = q
		}
	}
	return largest
}

// A policy says what happens when a caller asks for more than it may have.
type policy bool

const (
	// refuse is for things that are in use. The caller keeps what it has.
	refuse policy = false
	// evictOldest is for things that only wait for the caller, such as half-sent
	// requests. Refusing would let a few stalled clients block all that share their token.
	evictOldest policy = true
)

// A Quota is one caller's allowance of one resource.
type Quota struct {
	pool   *pool
	limit  int
	policy policy
	// hits counts how often any quota of this resource has had to refuse or evict.
	hits *atomic.Uint64

	used int
	// holds has every *Hold that isn't empty, oldest first.
	holds list.List
}

// A Hold is the part of a quota that one connection or call uses. It is safe for concurrent use.
type Hold struct {
	quota *Quota
	evict func()

	size   int
	place  *list.Element // in quota.holds, or nil while size is 0
	closed bool
}

// NewHold returns an empty hold. If the hold is closed to make room for another,
// evict is called, and must end the connection or call without blocking.
func (q *Quota) NewHold(evict func()) *Hold { return &Hold{quota: q, evict: evict} }

// Acquire returns a hold of the given size, or nil if there is no room. See NewHold for evict.
func (q *Quota) Acquire(size int, evict func()) *Hold {
	h := q.NewHold(evict)
	if !h.Take(size) {
		return nil
	}
	return h
}

// Take grows the hold by n. It fails if there is no room, or if the hold is closed.
func (h *Hold) Take(n int) bool { return h.resize(func(size int) int { return size + n }) }

// Give gives back what was taken.
func (h *Hold) Give(n int) { h.Take(-n) }

// Resize is Take or Give, for a holder that knows its total.
func (h *Hold) Resize(size int) bool { return h.resize(func(int) int { return size }) }

// Close gives the hold back for good. It may be called more than once.
func (h *Hold) Close() {
	p := h.quota.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	h.close()
}

func (h *Hold) close() {
	h.grow(-h.size)
	h.closed = true
}

func (h *Hold) resize(newSize func(size int) int) bool {
	p := h.quota.pool
	p.mu.Lock()
	growth := newSize(h.size) - h.size
	var evicted []*Hold
	ok := !h.closed
	if ok && growth > 0 {
		evicted, ok = h.makeRoom(growth)
		if !ok || len(evicted) > 0 {
			h.quota.hits.Add(1)
		}
	}
	if ok {
		h.grow(growth)
	}
	p.mu.Unlock()

	for _, victim := range evicted {
		victim.evict()
	}
	return ok
}

// makeRoom closes other holds until h can grow, and reports whether it now can.
func (h *Hold) makeRoom(growth int) (evicted []*Hold, ok bool) {
	q, p := h.quota, h.quota.pool
	if h.size+growth > min(q.limit, p.limit) {
		return nil, false
	}
	for q.used+growth > q.limit || p.used+growth > p.limit {
		payer := q
		if q.used+growth <= q.limit {
			if largest := p.largestUser(); largest.used > q.used+growth {
				payer = largest
			}
		}
		oldest := payer.holds.Front()
		if payer == q && (q.policy == refuse || oldest == nil || oldest == h.place) {
			return evicted, false
		}
		victim := oldest.Value.(*Hold)
		victim.close()
		evicted = append(evicted, victim)
	}
	return evicted, true
}

func (h *Hold) grow(n int) {
	q, p := h.quota, h.quota.pool
	h.size += n
	q.used += n
	p.used += n
	if h.size > 0 && h.place == nil {
		h.place = q.holds.PushBack(h)
		p.users[q] = struct{}{}
	}
	if h.size == 0 && h.place != nil {
		q.holds.Remove(h.place)
		h.place = nil
		if q.used == 0 {
			delete(p.users, q)
		}
	}
}
