package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A call doesn't say when it was sent, and its timeout begins when it is read. So one that has lain in a
// frozen node's socket may be stored after its key has expired, or replace its caller's later registration.
// A mark and an incarnation to replace rule those out. This file protects the calls that have neither.

const (
	// longFreeze is less than the time by which keys outlast the two minutes that callers are promised.
	longFreeze = 20 * time.Second
	// A node is taken to have read what was waiting once it has run for longThawFor. Registrations
	// are turned away only for thawFor, since a repeated registration may have to renew a lease within its grace.
	thawFor, longThawFor = 2 * time.Second, 5 * time.Second
	thawTick             = 50 * time.Millisecond
)

var errThawing = status.Error(codes.Unavailable, "the node was frozen, and can't tell how old this call is: repeat it if it is still wanted")

// A thaw knows for how long the process has just been frozen.
type thaw struct {
	mu      sync.Mutex
	ticks   int
	ranAt   time.Time
	freezes []freeze
	// steadyAt is when the latest series of freezes began.
	steadyAt time.Time
}

// A freeze is dated by a tick, and not a time, so that a further stall uses up only one.
type freeze struct {
	length time.Duration
	tick   int
}

func (t *thaw) watch(ctx context.Context) {
	for ticks := time.Tick(thawTick); ; {
		select {
		case <-ticks:
			t.tick()
		case <-ctx.Done():
			return
		}
	}
}

func (t *thaw) tick() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ticks++
	t.freezes = slices.DeleteFunc(t.freezes, func(f freeze) bool { return !t.isWithin(f, longThawFor) })
	now := time.Now()
	if len(t.freezes) == 0 {
		t.steadyAt = t.ranAt
	}
	if gap := now.Sub(t.ranAt); gap > 2*thawTick {
		t.freezes = append(t.freezes, freeze{gap, t.ticks})
	}
	t.ranAt = now
}

func (t *thaw) isWithin(f freeze, ran time.Duration) bool {
	return time.Duration(t.ticks-f.tick)*thawTick < ran
}

// waited returns how long a call that is read now may have lain unread, if all are read within ran.
// That is the sum of the freezes, since the node may not have got to it between two. It also returns the longest.
func (t *thaw) waited(ran time.Duration) (sum, longest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if gap := time.Since(t.ranAt); gap > 2*thawTick {
		sum, longest = gap, gap // The next tick is yet to note it.
	}
	for _, f := range t.freezes {
		if t.isWithin(f, ran) {
			sum, longest = sum+f.length, max(longest, f.length)
		}
	}
	return sum, longest
}

// unsteadyFor spans a series of freezes, all of which may have turned the same holder away.
func (t *thaw) unsteadyFor() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.freezes) == 0 {
		return time.Since(t.ranAt)
	}
	return time.Since(t.steadyAt)
}

// admit turns away an append whose key may have expired.
func (t *thaw) admit(key string) error {
	if waited, _ := t.waited(longThawFor); key != "" && waited >= longFreeze {
		return errThawing
	}
	return nil
}

// admitOverwrite turns away a registration that may have timed out at its caller, who may have registered again since.
// Any other keeps only the time that its caller is sure to be waiting still.
func (t *thaw) admitOverwrite(ctx context.Context) (context.Context, context.CancelFunc, error) {
	deadline, ok := ctx.Deadline()
	waited, _ := t.waited(thawFor)
	if !ok || waited == 0 {
		return ctx, func() {}, nil
	}
	if time.Until(deadline) <= waited {
		return nil, nil, errThawing
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-waited))
	return ctx, cancel, nil
}

// admitRegistration spares one with a key after a short freeze, if it may be the renewal of a lease that can't wait.
func (t *thaw) admitRegistration(ctx context.Context, key string, ttl time.Duration) (context.Context, context.CancelFunc, error) {
	if _, longest := t.waited(thawFor); key != "" && longest >= longFreeze {
		return nil, nil, errThawing
	}
	if key != "" && ttl < 2*(t.unsteadyFor()+thawFor) {
		return ctx, func() {}, nil
	}
	return t.admitOverwrite(ctx)
}
