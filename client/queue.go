package client

// A queue is first in, first out. It is a ring, so it allocates only to grow.
type queue[T any] struct {
	ring           []T // a power of two long; the item with ticket t is at t modulo that
	pushed, popped int // how many have ever come, and left
}

// maxIdleRing is the longest ring that an empty queue keeps, so that a burst holds no memory for good.
const maxIdleRing = 64

// push adds an item, and returns its ticket for at.
func (q *queue[T]) push(item T) (ticket int) {
	if old := *q; q.pushed-q.popped == len(q.ring) {
		q.ring = make([]T, max(2*len(q.ring), 1))
		for t := q.popped + 1; t <= q.pushed; t++ {
			*q.at(t) = *old.at(t)
		}
	}
	q.pushed++
	*q.at(q.pushed) = item
	return q.pushed
}

// at returns the item with a ticket, or nil if it has left or the ticket is 0.
func (q *queue[T]) at(ticket int) *T {
	if ticket <= q.popped {
		return nil
	}
	return &q.ring[ticket&(len(q.ring)-1)]
}

func (q *queue[T]) last() (item T, ok bool) {
	if newest := q.at(q.pushed); newest != nil {
		return *newest, true
	}
	return item, false
}

func (q *queue[T]) pop() (item T, ok bool) {
	if q.popped == q.pushed {
		return item, false
	}
	oldest := q.at(q.popped + 1)
	item, *oldest = *oldest, item
	if q.popped++; q.popped == q.pushed && len(q.ring) > maxIdleRing {
		q.ring = nil
	}
	return item, true
}
