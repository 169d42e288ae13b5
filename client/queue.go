package client

import "github.com/harborline/tideline/internal/reuse"

// A queue is first in, first out, and gives each item a ticket by which it can be found while it waits.
type queue[T any] struct {
	items  reuse.Queue[T]
	popped int // how many have ever left
}

// push adds an item, and returns its ticket for at.
func (q *queue[T]) push(item T) (ticket int) {
	q.items.Push(item)
	return q.popped + q.items.Len()
}

// at returns the item with a ticket, or nil if it has left or the ticket is 0.
func (q *queue[T]) at(ticket int) *T {
	if ticket <= q.popped {
		return nil
	}
	return q.items.At(ticket - q.popped - 1)
}

func (q *queue[T]) last() (item T, ok bool) {
	if q.items.Len() == 0 {
		return item, false
	}
	return *q.items.At(q.items.Len() - 1), true
}

func (q *queue[T]) pop() (item T, ok bool) {
	if q.items.Len() == 0 {
		return item, false
	}
	q.popped++
	q.items.Shrink() // A burst holds no memory for good.
	return q.items.Pop(), true
}
