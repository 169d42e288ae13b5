package client

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/harborline/tideline/api"
)

// LockStaleAfter is how stale a watch of a lock may become before it says so.
const LockStaleAfter = 2*api.ProgressInterval + time.Second

// A LockState is a lock's queue, and how old that may be.
type LockState struct {
	// Queue has the holder first. It is shared with later states, and must not be changed.
	Queue []Holder
	// Staleness and AsOf are as in a Listing.
	Staleness time.Duration
	AsOf      time.Time
	// ExpiryHeldReason is as in a Listing: unless it is empty, Queue may have dead contenders.
	ExpiryHeldReason api.HoldReason
}

func lockStateOf(l Listing) LockState {
	return LockState{Queue: queueOf(l.Instances), Staleness: l.Staleness, AsOf: l.AsOf, ExpiryHeldReason: l.ExpiryHeldReason}
}

// LockState is LockQueue, with the queue's age and any warning. It is linearizable.
func (c *Client) LockState(ctx context.Context, name string) (LockState, error) {
	if err := api.CheckLockName(name); err != nil {
		return LockState{}, invalid("%v", err)
	}
	listing, err := c.Discover(ctx, api.QueueOf(name), DiscoverOptions{IncludeUnheard: true})
	return lockStateOf(listing), err
}

// WatchLockState yields a lock's state now and after it changes, as to follow an election. While that is over
// LockStaleAfter old it is repeated every 2 s, and once more when it is current again. It ends with an error, such as ctx's.
func (c *Client) WatchLockState(ctx context.Context, name string) iter.Seq2[LockState, error] {
	return func(yield func(LockState, error) bool) {
		if err := api.CheckLockName(name); err != nil {
			yield(LockState{}, invalid("%v", err))
			return
		}
		view, err := c.View(ctx, api.QueueOf(name))
		if err != nil {
			yield(LockState{}, err)
			return
		}
		defer view.Close()
		for changed := view.Changed(); cmp.Or(view.Err(), ctx.Err()) == nil; changed = view.Changed() {
			state := lockStateOf(view.ListingWithUnheard())
			for due := true; due; due = state.awaitRepeat(ctx, view, changed) {
				if !yield(state, nil) {
					return
				}
			}
		}
		yield(LockState{}, cmp.Or(view.Err(), ctx.Err()))
	}
}

// awaitRepeat waits until s is to be repeated, and updates its age. It reports false if the queue changes or ctx ends first.
func (s *LockState) awaitRepeat(ctx context.Context, view *View, changed <-chan struct{}) bool {
	wasStale := s.Staleness >= LockStaleAfter
	for {
		wait := time.Until(s.AsOf.Add(LockStaleAfter))
		if wasStale {
			wait = api.ProgressInterval
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(wait):
		}
		view.mu.Lock()
		asOf, held, same := view.asOf, view.held, view.changed == changed && view.err == nil
		view.mu.Unlock()
		if !same || ctx.Err() != nil {
			return false
		}
		s.AsOf, s.Staleness, s.ExpiryHeldReason = asOf, time.Since(asOf), held
		if wasStale || s.Staleness >= LockStaleAfter {
			return true
		}
	}
}
