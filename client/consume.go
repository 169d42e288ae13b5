package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
)

// Consume is a member of a consumer group until ctx ends. It creates the group if need be, for all streams whose
// names start with the prefix streams. The members share those streams, and there may be any number of them.
//
// handle gets each stream's events one at a time, in order, and at least once. Different streams are handled side
// by side. To return nil acknowledges the event. After an error or a panic it is tried again, after 100 ms and then twice as
// long each time, up to 30 s, or as [RetryAfter] says. Only its own stream waits. If a stream is deleted, handle gets an event of the
// type StreamDeleted, which has no data.
//
// handle's context ends when the member's lease is at risk, with the cause ErrAtRisk: another member may then be given
// the event. It also ends ConsumeOptions.Drain after ctx has, with the cause context.Canceled.
//
// Consume outlasts any outage, and joins again if its lease has expired. When ctx ends it passes on the streams that it
// is not handling, waits for handle, and returns nil. It fails with ErrConflict if the group is reset or deleted.
func (c *Client) Consume(ctx context.Context, group, streams string, o ConsumeOptions, handle func(context.Context, Event) error) error {
	o.Concurrency = max(cmp.Or(o.Concurrency, defaultConcurrency), 1)
	handle = c.config.Tracing.wrap(handle)
	return c.ConsumeBatches(ctx, group, streams, o, func(ctx context.Context, m *Member) error { return m.serve(ctx, o, handle) })
}

// ConsumeBatches is Consume for a caller that takes batches from the Member itself. serve is called each time that
// it has joined. It must finish its batches, and return the error of Next. When ctx ends, the member drains.
func (c *Client) ConsumeBatches(ctx context.Context, group, streams string, o ConsumeOptions, serve func(context.Context, *Member) error) error {
	for warned, hasJoined := false, false; ctx.Err() == nil; {
		m, err := c.Join(ctx, group, streams, o)
		if errors.Is(err, ErrLost) || errors.Is(err, ErrStateFull) && hasJoined {
			if !warned {
				slog.Warn("tideline: a member waits for an operator before it joins its group", "group", group, "error", err)
			}
			warned = true
			pause(ctx)
			continue
		}
		if err == nil {
			warned, hasJoined = false, true
			forget := context.AfterFunc(ctx, m.Drain)
			o.Generation, err = m.generation, cmp.Or(serve(ctx, m), ErrClosed)
			forget()
			_ = m.Leave(context.WithoutCancel(ctx)) // If that fails, the lease expires.
		}
		switch {
		case ctx.Err() != nil:
		case !passing(err):
			return err
		case o.Generation == 0: // The address may be wrong.
			slog.Warn("tideline: a member has yet to join its group, and tries again", "group", group, "error", err)
		}
	}
	return nil
}

// RetryAfter returns a failure whose event is tried again no sooner than d, in place of the usual pause. d counts as an
// hour at most. Return it from a handler, wrapped or not, or give it to Batch.Fail. It counts towards ParkAfter. err may be nil.
func RetryAfter(d time.Duration, err error) error {
	return &clientcore.RetryError{After: d, Err: cmp.Or(err, errRetryAsked)}
}

var errRetryAsked = errors.New("the handler has asked for a retry")

type drainingKey struct{}

// Draining returns a channel that is closed once the member of a handler's or a batch's context takes no more
// events. The member still has its lease, so the handler may finish. For any other context it is nil.
func Draining(ctx context.Context) <-chan struct{} {
	draining, _ := ctx.Value(drainingKey{}).(chan struct{})
	return draining
}

// serve returns once the member or ctx has ended, and no handler runs.
func (m *Member) serve(ctx context.Context, o ConsumeOptions, handle func(context.Context, Event) error) error {
	served := make(chan struct{})
	defer close(served)
	defer context.AfterFunc(ctx, func() {
		m.Drain()
		select {
		case <-time.After(o.Drain):
			m.interrupt()
		case <-served:
		}
	})()
	errs := make([]error, o.Concurrency)
	var workers sync.WaitGroup
	for i := range errs {
		workers.Go(func() { errs[i] = m.work(ctx, o, handle) })
	}
	workers.Wait()
	return errs[0]
}

// interrupt ends the context of the batches in hand.
func (m *Member) interrupt() {
	m.client.mu.Lock()
	defer m.client.mu.Unlock()
	if m.held != nil {
		m.risk(context.Canceled)
	}
}

// work handles one event after another. It ends each and takes the next under one hold of the lock, for which quick handlers compete.
func (m *Member) work(ctx context.Context, o ConsumeOptions, handle func(context.Context, Event) error) error {
	m.client.mu.Lock()
	for {
		b, held, err := m.unlockAndTake(ctx, 1)
		if err != nil {
			return err
		}
		handled, failure := m.handleOne(ctx, held, m.eventOf(b, 0), o, handle)
		m.client.mu.Lock()
		m.core.Done(b, handled, failure)
	}
}

// handleOne returns 1 if the event has been handled. Otherwise it returns its failure, unless it was interrupted, which is no fault of its own.
func (m *Member) handleOne(ctx, held context.Context, e Event, o ConsumeOptions, handle func(context.Context, Event) error) (handled int, err error) {
	switch {
	case ctx.Err() != nil:
		return 0, nil
	case e.Type != Resync:
		err = m.try(held, e, handle)
	case o.OnResync != nil:
		o.OnResync(e)
	default:
		slog.Warn("tideline: events may have been gone before the group got to them", "member", m.name, "shard", e.Shard, "before", e.Offset)
	}
	switch {
	case err == nil:
		return 1, nil
	case held.Err() != nil || ctx.Err() != nil && (o.Drain <= 0 || errors.Is(err, context.Canceled)):
		return 0, nil
	}
	return 0, err
}

// try turns a panic into the event's failure. Otherwise the event would end every member in turn, and never be parked.
func (m *Member) try(ctx context.Context, e Event, handle func(context.Context, Event) error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("tideline: a handler has panicked", "member", m.name, "stream", e.Name, "panic", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return handle(ctx, e)
}
