package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A lock is a queue in the registry: each contender is an instance of the service api.QueueOf(name), and the
// lowest incarnation holds it. That is its fencing token.

// ErrAtRisk is why the context of a lock or of a batch has ended, if a TTL has passed without a renewal.
var ErrAtRisk = errors.New("the lease is at risk, so another may take over")

// LockOptions adjusts Lock. The zero value is fine.
type LockOptions struct {
	// TTL is how long the lock waits for a holder that dies. The default is DefaultTTL.
	TTL time.Duration
	// Value is shown to those who ask who holds it. For an election, give the leader's address.
	Value string
	// OnRenew is as in LeaseOptions. It is also called during the wait.
	OnRenew func(LeaseStatus)
	// OnRetry is told why, each time that Lock tries again to join the queue. A wrong address looks like an outage.
	OnRetry func(error)
}

// A Lock is one turn at holding a name. It is safe for concurrent use.
type Lock struct {
	name  string
	lease *Lease
	ctx   context.Context
}

// Lock waits for its turn at a lock, through any outage, until ctx ends. Turns go in the order of arrival. To elect
// a leader, have every candidate call it. It needs the rights to read and write the name.
// While a loss has left locks in doubt, a new call fails with ErrLost, and one that was waiting goes on.
//
// A holder can be paused just after checking that it is one. So give Fence to whatever the lock protects.
func (c *Client) Lock(ctx context.Context, name string, o LockOptions) (*Lock, error) {
	won, failed := make(chan *Lock), make(chan error, 1)
	go func() {
		l, err := c.contend(ctx, name, o)
		if err == nil {
			select {
			case won <- l:
				return
			case <-ctx.Done():
				_, err = l.Unlock(context.WithoutCancel(ctx)), ctx.Err()
			}
		}
		failed <- err
	}()
	select {
	case l := <-won:
		return l, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
	}
	select {
	case <-failed:
	case <-time.After(leavingPatience):
	}
	return nil, ctx.Err()
}

// leavingPatience is how long a Lock that is given up waits to have left the queue, since its
// caller may be about to close the client. After that, leaving goes on in the background.
const leavingPatience = 500 * time.Millisecond

// contend is Lock, but doesn't fail until it has left the queue.
func (c *Client) contend(ctx context.Context, name string, o LockOptions) (*Lock, error) {
	for waiting := false; ctx.Err() == nil; waiting = true {
		// A registration that is given up halfway would hold up the queue for a TTL.
		lease, err := c.queue(context.WithoutCancel(ctx), name, o)
		if err == nil {
			waiting = true
			var l *Lock
			if l, err = c.hold(ctx, name, lease); err == nil {
				return l, nil
			}
			_, _ = lease.Deregister(context.WithoutCancel(ctx)) // If that fails, the lease expires.
		}
		if waiting && errors.Is(err, ErrLost) {
			pause(ctx)
		} else if !passing(err) {
			return nil, err
		}
		if o.OnRetry != nil && ctx.Err() == nil {
			o.OnRetry(err)
		}
	}
	return nil, ctx.Err()
}

// passing reports whether a holder that has met err should register again.
func passing(err error) bool {
	return errors.Is(err, ErrNoLease) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrOutcomeUnknown)
}

// Contender returns a new place in a lock's queue, for a caller that registers and renews it itself. See AwaitTurn.
func Contender(lock string, ttl time.Duration, value string) (Instance, error) {
	if err := api.CheckLockName(lock); err != nil {
		return Instance{}, invalid("%v", err)
	}
	// With a linger of 0 it is never held on a guess. Its holder has stopped by then, so that would protect nobody.
	return Instance{Service: api.QueueOf(lock), Name: uniqueName(""), TTL: ttl, Linger: new(time.Duration), Meta: map[string]string{api.LockValueKey: value}}, nil
}

func (c *Client) queue(ctx context.Context, name string, o LockOptions) (*Lease, error) {
	in, err := Contender(name, o.TTL, o.Value)
	if err != nil {
		return nil, err
	}
	return c.Register(ctx, in, LeaseOptions{OnRenew: o.OnRenew})
}

// hold waits until a lease is first in its queue, and is not at risk.
func (c *Client) hold(ctx context.Context, name string, lease *Lease) (*Lock, error) {
	if err := c.AwaitTurn(ctx, name, lease.Incarnation()); err != nil {
		return nil, err
	}
	held, end := context.WithCancelCause(context.Background())
	begun := make(chan struct{})
	c.mu.Lock()
	holding := false
	lease.watcher = func() {
		switch status := lease.status; {
		case status.State == Ended || holding && status.State == AtRisk:
			end(cmp.Or(status.Err, ErrAtRisk))
		case !holding && status.State == Held && c.now() < status.Until:
			holding = true
			close(begun)
		}
	}
	lease.watcher()
	c.unlock()
	select {
	case <-begun:
		return &Lock{name, lease, held}, nil
	case <-held.Done():
		return nil, context.Cause(held)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// AwaitTurn waits until every earlier contender for a lock has ended. It fails with ErrNoLease if this one has.
func (c *Client) AwaitTurn(ctx context.Context, lock string, incarnation uint64) error {
	for state, err := range c.WatchLockState(ctx, lock) {
		switch place := slices.IndexFunc(state.Queue, func(h Holder) bool { return h.Token == incarnation }); {
		case err != nil:
			return err
		case place < 0:
			return fmt.Errorf("%w, while it waited for the lock %q", ErrNoLease, lock)
		case place == 0:
			return nil
		}
	}
	panic("a watch has ended without an error")
}

// Token returns the fencing token, which is higher than that of any earlier holder.
func (l *Lock) Token() uint64 { return l.lease.Incarnation() }

// Fence returns the token as appends, saved cursors and values take it.
func (l *Lock) Fence() Fence { return Fence{Lock: l.name, Token: l.Token()} }

// Context ends before any other can hold the lock: when its lease is at risk, or at Unlock. That is final. Stop work, and call Unlock.
func (l *Lock) Context() context.Context { return l.ctx }

// LeaseStatus describes the holder's lease.
func (l *Lock) LeaseStatus() LeaseStatus { return l.lease.Status() }

// Unlock passes the lock to the next in line. If it fails, that happens after the TTL.
func (l *Lock) Unlock(ctx context.Context) error { return l.lease.release(ctx) }

// release is Deregister, for a holder to whom it is all the same if the lease has ended already.
func (l *Lease) release(ctx context.Context) error {
	if _, err := l.Deregister(ctx); !errors.Is(err, ErrNoLease) {
		return err
	}
	return nil
}

// A Holder has a lock, or waits for it.
type Holder struct {
	Token uint64
	Value string
}

func queueOf(contenders []Instance) (queue []Holder) {
	for _, in := range contenders {
		queue = append(queue, Holder{in.Incarnation, in.Meta[api.LockValueKey]})
	}
	slices.SortFunc(queue, func(a, b Holder) int { return cmp.Compare(a.Token, b.Token) })
	return queue
}

// LockQueue returns a lock's holder, and then those who wait. It is empty if the lock is free.
func (c *Client) LockQueue(ctx context.Context, name string) ([]Holder, error) {
	state, err := c.LockState(ctx, name)
	return state.Queue, err
}
