package system

import (
	"context"
	"errors"
	"time"
)

// Neither rival's client resends a request that a failed node has swallowed, so
// the drivers do. A longer attempt would add to every failover, and a shorter one
// would turn a hiccup into a storm of resends.
const (
	attemptTimeout = 500 * time.Millisecond
	retryPause     = 50 * time.Millisecond
	// setupTimeout is for attempts that are slow by nature, and are not timed.
	setupTimeout = 3 * time.Second
)

// retry makes attempts until one succeeds or returns ErrNoLease, or ctx ends.
func retry(ctx context.Context, timeout time.Duration, attempt func(context.Context) error) error {
	for {
		limited, cancel := context.WithTimeout(ctx, timeout)
		err := attempt(limited)
		timedOut := limited.Err() != nil
		cancel()
		if err == nil || errors.Is(err, ErrNoLease) || ctx.Err() != nil {
			return err
		}
		if !timedOut {
			time.Sleep(retryPause)
		}
	}
}
