package reuse

import "sync"

// A Pool is a sync.Pool of one type. Any goroutine may use it. The zero Pool is ready.
type Pool[T any] struct{ pool sync.Pool }

// Get returns a value as it was given to Put, or a new one.
func (p *Pool[T]) Get() *T {
	if value, ok := p.pool.Get().(*T); ok {
		return value
	}
	return new(T)
}

// Put takes a value that nothing else points to.
func (p *Pool[T]) Put(value *T) { p.pool.Put(value) }
