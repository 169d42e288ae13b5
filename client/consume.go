package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
)

// Consume is a member of a consumer group until ctx ends. It creates the group if need be, for all streams whose
// names start with the prefix streams. The members share those streams, and there may be any number of them.
//
// handle gets each stream's events one at a time, in order, and at least once. Different streams are handled side
// by side. To return nil acknowledges the event. After an error or a panic it is tried again, after 100 ms and then twice as
// long each time, up to 30 s, and only its own stream waits. handle's context ends with ctx, and when the member's
// lease is at risk: another member may then be given the event. If a stream is deleted, handle gets an event of the
// type StreamDeleted, which has no data.
//
// Consume outlasts any outage, and joins again if its lease has expired. When ctx ends it waits for handle,
// passes its streams on, and returns nil. It fails with ErrConflict if the group is reset or deleted.
func (c *Client) Consume(ctx context.Context, group, streams string, o ConsumeOptions, handle func(context.Context, Event) error) error {
	return c.ConsumeBatches(ctx, group, streams, o, func(ctx context.Context, m *Member) error { return m.serve(ctx, o, handle) })
}

// ConsumeBatches is Consume for a caller that takes batches from the Member itself. serve is called each time that
// it has joined. It must finish its batches, and return the error of Next.
func (c *Client) ConsumeBatches(ctx context.Context, group, streams string, o ConsumeOptions, serve func(context.Context, *Member) error) error {
	for warned := false; ctx.Err() == nil; {
		m, err := c.Join(ctx, group, streams, o)
		if errors.Is(err, ErrLost) {
			if !warned {
				slog.Warn("tideline: a member waits for an operator before it joins its group", "group", group, "error", err)
			}
			warned = true
			pause(ctx)
			continue
		}
		if err == nil {
			warned = false
			o.Generation, err = m.generation, cmp.Or(serve(ctx, m), ErrClosed)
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

// serve returns once the member or ctx has ended, and no handler runs.
func (m *Member) serve(ctx context.Context, o ConsumeOptions, handle func(context.Context, Event) error) error {
	defer context.AfterFunc(ctx, m.interrupt)()
	errs := make([]error, max(cmp.Or(o.Concurrency, defaultConcurrency), 1))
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

func (m *Member) work(ctx context.Context, o ConsumeOptions, handle func(context.Context, Event) error) error {
	for {
		b, err := m.Next(ctx, 1)
		if err != nil {
			return err
		}
		switch e := b.Events[0]; {
		case ctx.Err() != nil:
			err = ctx.Err()
		case e.Type != Resync:
			err = m.try(b.ctx, e, handle)
		case o.OnResync != nil:
			o.OnResync(e)
		default:
			slog.Warn("tideline: events may have been gone before the group got to them", "member", m.name, "shard", e.Shard, "before", e.Offset)
		}
		switch {
		case err == nil:
			b.Ack()
		case ctx.Err() != nil || b.ctx.Err() != nil:
			b.Release(0) // It was interrupted, which is no fault of the event's.
		default:
			b.Fail(0, err)
		}
	}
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
