package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// This file turns the session's callbacks into calls that block.

// begin starts a call: it fixes the deadline, and waits for the first routes.
func (c *Client) begin(ctx context.Context) (deadline time.Duration, err error) {
	deadline = c.deadline(ctx)
	select {
	case <-c.ready:
		return deadline, ctx.Err()
	default:
	}
	ctx, cancel := c.until(ctx, deadline)
	defer cancel()
	select {
	case <-c.ready:
		return deadline, nil
	case <-c.closing:
		return 0, ErrClosed
	case <-c.denied.Done():
		return 0, context.Cause(c.denied)
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if trouble := cmp.Or(c.session.Trouble(), c.config.dialer.LookUpTrouble(c.config.Addrs[0])); trouble != nil {
		return 0, fmt.Errorf("no cluster at %v (%v): %w", c.config.Addrs, trouble, ctx.Err())
	}
	return 0, fmt.Errorf("no answer from %v: %w", c.config.Addrs, ctx.Err())
}

func (c *Client) deadline(ctx context.Context) time.Duration {
	if at, ok := ctx.Deadline(); ok {
		return min(at.Sub(c.born), timing.Forever)
	}
	return c.now() + min(c.config.Timeout, timing.Forever)
}

// until bounds ctx by a deadline on the session's clock.
func (c *Client) until(ctx context.Context, deadline time.Duration) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, c.born.Add(deadline))
}

// bound gives a call of several steps one deadline, where each step would otherwise get its own. Those of the commands do.
func (c *Client) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	return c.boundUnless(ctx, false)
}

// boundUnless is bound, except for a call that searches every shard for a time. That takes some 200 round trips in turn.
func (c *Client) boundUnless(ctx context.Context, searches bool) (context.Context, context.CancelFunc) {
	if searches || c.origin.TimeoutPerRequest {
		return context.WithCancel(ctx)
	}
	return c.until(ctx, c.deadline(ctx))
}

// lock locks the client in order to start work, unless it is closed.
func (c *Client) lock() error {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return ErrClosed
	}
	return nil
}

// await starts one operation and waits for its result.
func (c *Client) await(ctx context.Context, start func(done func(clientcore.Result)) clientcore.Op) clientcore.Result {
	if err := c.lock(); err != nil {
		return clientcore.Result{Err: refused(err)}
	}
	return c.unlockAndAwait(ctx, start)
}

// unlockAndAwait is await for a caller that holds the lock.
func (c *Client) unlockAndAwait(ctx context.Context, start func(done func(clientcore.Result)) clientcore.Op) clientcore.Result {
	result := make(chan clientcore.Result, 1)
	op := start(func(r clientcore.Result) { result <- c.origin.Charged(r) })
	c.unlock()
	select {
	case r := <-result:
		return r
	case <-ctx.Done():
		c.mu.Lock()
		op.Cancel(ctx.Err())
		c.unlock()
		return <-result
	}
}

// awaitAll starts n operations, at least one, and waits for all their results.
func (c *Client) awaitAll(ctx context.Context, n int, start func(i int, done func(clientcore.Result)) clientcore.Op) ([]clientcore.Result, error) {
	if err := c.origin.TakeRoom(n * askingBytes); err != nil {
		return nil, err
	}
	results, ops, finished := make([]clientcore.Result, n), make([]clientcore.Op, n), make(chan struct{})
	if err := c.lock(); err != nil {
		return nil, err
	}
	for i := range ops {
		ops[i] = start(i, func(r clientcore.Result) {
			results[i] = c.origin.Charged(r)
			if n--; n == 0 {
				close(finished)
			}
		})
	}
	c.unlock()
	select {
	case <-finished:
	case <-ctx.Done():
		c.mu.Lock()
		for _, op := range ops {
			op.Cancel(ctx.Err())
		}
		c.unlock()
	}
	return results, nil
}
