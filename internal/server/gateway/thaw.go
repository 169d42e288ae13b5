package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A call doesn't say when it was sent. So an append with a bare idempotency key that reached a node in time, and lay in
// its socket while it was frozen, could be stored again after its key has expired. Such a node turns keyed appends away.

const (
	// longFreeze is less than the time by which keys outlast the two minutes that callers are promised.
	longFreeze = 20 * time.Second
	// A node is taken to have read what was waiting once it has run for thawTicks.
	thawTick  = 50 * time.Millisecond
	thawTicks = int(5 * time.Second / thawTick)
)

var errThawing = status.Error(codes.Unavailable, "the node was frozen, and can't tell how old this call is: repeat it if it is still wanted")

// A thaw knows for how long the process has just been frozen.
type thaw struct {
	mu      sync.Mutex
	ticks   int
	ranAt   time.Time
	freezes []freeze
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
	t.freezes = slices.DeleteFunc(t.freezes, func(f freeze) bool { return t.ticks-f.tick >= thawTicks })
	now := time.Now()
	if gap := now.Sub(t.ranAt); gap > 2*thawTick {
		t.freezes = append(t.freezes, freeze{gap, t.ticks})
	}
	t.ranAt = now
}

// admit turns away an append whose key may have expired. Freezes add up, since the node may not have got to it between two.
func (t *thaw) admit(key string) error {
	if key == "" {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	waited := time.Since(t.ranAt) // The next tick is yet to note it.
	for _, f := range t.freezes {
		waited += f.length
	}
	if waited >= longFreeze {
		return errThawing
	}
	return nil
}
