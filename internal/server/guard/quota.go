package guard

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// This file has the one rule for whatever is in flight. When there is no room:
//
//   - If the node is full, the caller that holds most gives way. Refusing whoever comes next
//     would let a few greedy callers shut out all others.
//   - Otherwise the caller's own stalled holds give way. Refusing would let a few paused
//     clients block all that share their token.
//   - Otherwise the caller is refused.

// stalledAfter is how long a hold may wait for its caller without moving. It outlasts
// a few of TCP's retransmissions, and is well below answerWait.
const stalledAfter = 3 * time.Second

// A pool is the node's supply of connections, or of bytes. Each caller draws on it
// through a quota of its own.
type pool struct {
	mu    sync.Mutex // guards the pool, its quotas and their holds
	limit int
	used  int
	// users has the quotas that hold anything.
	users map[*quota]struct{}
}

func newPool(limit int) *pool { return &pool{limit: limit, users: map[*quota]struct{}{}} }

func (p *pool) setLimit(limit int) (used int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limit = limit
	return p.used
}

func (p *pool) largestUser() (largest *quota) {
	for q := range p.users {
		if largest == nil || q.used > largest.used {
			largest = q
		}
	}
	return largest
}

// A quota is one caller's part of a pool.
type quota struct {
	pool *pool
	// limit is for all uses together, and useLimit for each.
	limit, useLimit int
	// newestFirst makes any older hold give way, stalled or not.
	newestFirst bool
	// hits counts, by use, how often any caller has been refused or has evicted.
	hits *[uses]atomic.Uint64

	used  int
	byUse [uses]usage
}

// A usage is the holds of one use that aren't empty.
type usage struct {
	used int
	// holds has them oldest first, and waiting has those that wait for the caller,
	// in the order in which they last moved.
	holds, waiting list.List
}

func (q *quota) limitOf(use Use) int {
	if use == Scans {
		return q.useLimit / 2
	}
	return q.useLimit
}

// stalled returns the hold of a use that should give way to another of the same caller, or nil.
func (q *quota) stalled(use Use) *Reservation {
	if q.newestFirst {
		return first(&q.byUse[use].holds)
	}
	h := first(&q.byUse[use].waiting)
	if h == nil || time.Since(h.movedAt) < stalledAfter {
		return nil
	}
	return h
}

func (q *quota) anyStalled() *Reservation {
	for use := range uses {
		if h := q.stalled(use); h != nil {
			return h
		}
	}
	return nil
}

// leastNeeded returns the hold that should give way to another caller.
func (q *quota) leastNeeded() *Reservation {
	if h := q.anyStalled(); h != nil {
		return h
	}
	largest := &q.byUse[0]
	for use := range uses {
		if q.byUse[use].used > largest.used {
			largest = &q.byUse[use]
		}
	}
	return first(&largest.holds)
}

func (q *quota) evictAll(use Use) {
	var evicted []*Reservation
	q.pool.mu.Lock()
	for h := first(&q.byUse[use].holds); h != nil; h = first(&q.byUse[use].holds) {
		h.close()
		evicted = append(evicted, h)
	}
	q.pool.mu.Unlock()
	for _, victim := range evicted {
		victim.evict()
	}
}

func first(holds *list.List) *Reservation {
	if holds.Len() == 0 {
		return nil
	}
	return holds.Front().Value.(*Reservation)
}

// A Reservation is the part of a caller's budget that one connection or call has for one use.
// It is safe for concurrent use.
type Reservation struct {
	quota *quota
	use   Use
	evict func()
	// waits is set if only the caller can free it, by sending or by reading.
	waits bool
	// deferrable is set if it can't grow while others of its use have over half of their limit.
	deferrable bool
	// spare is how much of its use's limit it must leave to other holds.
	spare int

	size   int
	closed bool
	// place and placeWaiting are in its usage's lists, or nil.
	place, placeWaiting *list.Element
	movedAt             time.Time
}

// Take grows the hold by n. It fails if there is no room, or if the hold is closed.
func (h *Reservation) Take(n int) bool { return h.resize(func(size int) int { return size + n }) }

// Give gives back what was taken.
func (h *Reservation) Give(n int) { h.Take(-n) }

// Resize is Take or Give, for a holder that knows its total.
func (h *Reservation) Resize(size int) bool { return h.resize(func(int) int { return size }) }

// Moved says that the caller has sent or read some of what the hold waits for.
func (h *Reservation) Moved() {
	p := h.quota.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if h.placeWaiting != nil {
		h.movedAt = time.Now()
		h.quota.byUse[h.use].waiting.MoveToBack(h.placeWaiting)
	}
}

// Close gives the hold back for good. It may be called more than once.
func (h *Reservation) Close() {
	p := h.quota.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	h.close()
}

func (h *Reservation) close() {
	h.grow(-h.size)
	h.closed = true
}

func (h *Reservation) resize(newSize func(size int) int) bool {
	p := h.quota.pool
	p.mu.Lock()
	growth := newSize(h.size) - h.size
	var evicted []*Reservation
	ok := !h.closed
	if ok && growth > 0 {
		evicted, ok = h.makeRoom(growth)
		// A deferrable hold that finds no room is not refused yet: it waits.
		if len(evicted) > 0 || (!ok && !h.deferrable) {
			h.quota.hits[h.use].Add(1)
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
func (h *Reservation) makeRoom(growth int) (evicted []*Reservation, ok bool) {
	q, p, u := h.quota, h.quota.pool, &h.quota.byUse[h.use]
	limit := q.limitOf(h.use) - h.spare
	if h.size+growth > min(limit, p.limit) {
		return nil, false
	}
	for {
		var victim *Reservation
		switch {
		case u.used+growth > limit, h.deferrable && u.used-h.size > q.useLimit/2 && !h.passesLarger(h.size+growth):
			victim = q.stalled(h.use)
		case h.crowdsOutCalls(growth):
			victim = cmp.Or(q.stalled(Deliveries), q.stalled(Answers))
		case q.used+growth > q.limit:
			victim = q.anyStalled()
		case p.used+growth <= p.limit:
			return evicted, true
		case p.largestUser().used > q.used+growth:
			victim = p.largestUser().leastNeeded()
		default:
			victim = q.anyStalled()
		}
		if victim == nil || victim == h {
			return evicted, false
		}
		victim.close()
		evicted = append(evicted, victim)
	}
}

// passesLarger reports whether a delivery of some size need not wait for watchers with far larger events, which may
// have stopped reading. It can't starve those: once theirs have been read or ended, the oldest hold is a small one.
func (h *Reservation) passesLarger(size int) bool {
	const farLarger = 8
	oldest := first(&h.quota.byUse[h.use].holds)
	return h.use == Deliveries && oldest != nil && oldest != h && farLarger*size <= oldest.size
}

// mayPass is passesLarger for a caller without the pool's lock.
func (h *Reservation) mayPass(size int) bool {
	p := h.quota.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	return h.passesLarger(size)
}

// crowdsOutCalls reports whether answers and deliveries together would have over three quarters of
// the caller's bytes. Those that can wait stop an eighth sooner, which is left for those that can't.
func (h *Reservation) crowdsOutCalls(growth int) bool {
	q := h.quota
	both, eighth := q.byUse[Answers].used+q.byUse[Deliveries].used, q.limit/8
	return (h.use == Answers || h.use == Deliveries) && (both+growth > q.limit-2*eighth || h.deferrable && both+growth > q.limit-3*eighth)
}

func (h *Reservation) grow(n int) {
	q, p, u := h.quota, h.quota.pool, &h.quota.byUse[h.use]
	h.size += n
	u.used += n
	q.used += n
	p.used += n
	if h.size > 0 && h.place == nil {
		h.place = u.holds.PushBack(h)
		p.users[q] = struct{}{}
		if h.waits {
			h.placeWaiting, h.movedAt = u.waiting.PushBack(h), time.Now()
		}
	}
	if h.size == 0 && h.place != nil {
		u.holds.Remove(h.place)
		if h.waits {
			u.waiting.Remove(h.placeWaiting)
		}
		h.place, h.placeWaiting = nil, nil
		if q.used == 0 {
			delete(p.users, q)
		}
	}
}
