package gateway

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A call doesn't say when it was sent, and its timeout begins when it is read. So one that has lain
// in a frozen node's socket may be stored after its key has expired, and so for a second time.

const (
	// longFreeze is less than the time by which keys outlast the two minutes that callers are promised.
	longFreeze = 20 * time.Second
	// thawFor is the running time in which a node is taken to have read what was waiting.
	thawFor  = 5 * time.Second
	thawTick = time.Second
)

var errThawing = status.Error(codes.Unavailable, "the node was frozen, and can't tell how old this call is: repeat it with the same key")

// A thaw knows whether the process has just been frozen for long.
type thaw struct {
	mu    sync.Mutex
	ranAt time.Time
	left  time.Duration
}

// watch counts ticks, and not the clock, so that a further stall uses up only one.
func (t *thaw) watch(ctx context.Context) {
	for ticks := time.Tick(thawTick); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		t.mu.Lock()
		if t.left = max(t.left-thawTick, 0); time.Since(t.ranAt) >= longFreeze {
			t.left = thawFor
		}
		t.ranAt = time.Now()
		t.mu.Unlock()
	}
}

// admit turns away a call with a key that may have waited through a freeze.
func (t *thaw) admit(key string) error {
	if key == "" {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.left > 0 || time.Since(t.ranAt) >= longFreeze {
		return errThawing
	}
	return nil
}
