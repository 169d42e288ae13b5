package cli

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/tideline/client"
)

const (
	// regainPause is the wait after a failed try at registering again.
	regainPause = time.Second
	// regainTimeout is as good as none. One call finds out what became of its write, however
	// long the outage, whereas a second would take the first one's instance for a successor.
	regainTimeout = 365 * 24 * time.Hour
	// expirySlack is well over how long a silent lease outlives its TTL.
	expirySlack = 10 * time.Second
)

// A regainer tries to register an instance until it can, or must give up.
type regainer struct {
	instance client.Instance
	out      *output
	// register takes the name if it is free, or has the given incarnation. It doesn't use IfAbsent,
	// since a lock never refills a list.
	register func(replaces uint64) (*client.Lease, error)
	discover func() (client.Listing, error)
}

func (g regainer) run(ctx context.Context) (*client.Lease, error) {
	// After an unknown outcome, the instance may be one of these tries, which nothing renews.
	// It was registered by the first conflict since, for one client's writes keep their order.
	var unsure bool
	var firstConflict time.Time
	var abandoned uint64
	for {
		lease, err := g.register(abandoned)
		switch found, _ := errors.AsType[*client.ConflictError](err); {
		case lease != nil, errors.Is(err, client.ErrDenied):
			return lease, err
		case found != nil && found.Incarnation <= g.instance.Incarnation:
			abandoned = found.Incarnation // A successor's is higher. This is a predecessor, or an earlier state of our own, that a recovery has brought back.
		case errors.Is(err, client.ErrConflict):
			if firstConflict.IsZero() {
				firstConflict = time.Now()
			}
			if !unsure {
				return nil, err
			}
			var succeeded bool
			if abandoned, succeeded = g.inspect(firstConflict); succeeded {
				return nil, err
			}
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, client.ErrOutcomeUnknown):
			unsure, firstConflict = true, time.Time{}
		}
		g.out.note("%v: trying again", err)
		select {
		case <-time.After(regainPause):
		case <-ctx.Done():
		}
	}
}

// inspect looks at who has the name. It returns the incarnation of a try of our own that is now
// unheard, or reports that the instance is certainly no such try from before the given time.
// A writer in doubt may keep one unmarked for any length of time, but a look-up says so.
func (g regainer) inspect(registeredBy time.Time) (abandoned uint64, succeeded bool) {
	overdue := time.Since(registeredBy) > g.instance.TTL+expirySlack
	listing, _ := g.discover() // One that fails lists nobody.
	for _, in := range listing.Instances {
		switch {
		case in.Name != g.instance.Name:
		case in.Endpoint == g.instance.Endpoint && in.Unheard:
			return in.Incarnation, false
		default:
			return 0, in.Endpoint != g.instance.Endpoint || overdue && !listing.ExpiryHeld
		}
	}
	return 0, false
}
