package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A call doesn't say when it was sent. So a write with a bare idempotency key that reached a node in time, and lay in
// its socket while it was frozen, could be stored again after its key has expired. Such a node turns keyed writes away.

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

// admit turns away an append whose key may have expired.
func (t *thaw) admit(key string) error {
	if waited, _ := t.waited(longThawFor); key != "" && waited >= longFreeze {
		return errThawing
	}
	return nil
}

// admitRegistration is admit for a registration. A series of brief freezes turns none away, since its lease can't wait.
func (t *thaw) admitRegistration(key string) error {
	if _, longest := t.waited(thawFor); key != "" && longest >= longFreeze {
		return errThawing
	}
	return nil
}
