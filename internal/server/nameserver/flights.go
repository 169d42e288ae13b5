package nameserver

import (
	"context"
	"sync"
)

// flights is the work that queries share. Unlike package singleflight, it
// keeps nothing for a query that has given up, of which a flood makes any number.
type flights[T any] struct{ byKey sync.Map }

type flight[T any] struct {
	// done is closed once the rest is set.
	done   chan struct{}
	result T
	err    error
}

// share runs work once for all the queries that want it at the same time, and doesn't end it with the first.
func (fs *flights[T]) share(ctx context.Context, key string, work func(context.Context) (T, error)) (none T, _ error) {
	found, underWay := fs.byKey.LoadOrStore(key, &flight[T]{done: make(chan struct{})})
	f := found.(*flight[T])
	if !underWay {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
			defer cancel()
			f.result, f.err = work(ctx)
			fs.byKey.Delete(key)
			close(f.done)
		}()
	}
	select {
	case <-f.done:
		return f.result, f.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
