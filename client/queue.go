package client

// A queue is first in, first out. It allocates nothing while it is emptied between
// pushes, which is the usual case.
type queue[T any] struct {
	items  []T
	popped int // how many have ever left
}

// push adds an item, and returns its ticket for at.
func (q *queue[T]) push(item T) (ticket int) {
	q.items = append(q.items, item)
	return q.popped + len(q.items)
}

// at returns the item with a ticket, or nil if it has left or the ticket is 0.
func (q *queue[T]) at(ticket int) *T {
	if ticket <= q.popped {
		return nil
	}
	return &q.items[ticket-q.popped-1]
}

func (q *queue[T]) pop() (item T, ok bool) {
	if len(q.items) == 0 {
		return item, false
	}
	item, q.items[0] = q.items[0], item
	q.popped++
	if len(q.items) == 1 {
		q.items = q.items[:0]
	} else {
		q.items = q.items[1:]
	}
	return item, true
}
