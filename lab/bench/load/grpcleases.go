package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/lab/bench/history"
)

// maxRenewalsInFlight bounds what one lease piles up during an outage.
const maxRenewalsInFlight = 3

// A grpcKeeper renews a lease over gRPC, where that is the caller's job. It keeps its
// phase whatever becomes of a renewal, so leases stay spread through an outage.
type grpcKeeper struct {
	caller   grpcCaller
	instance client.Instance
	options  client.LeaseOptions

	mu       sync.Mutex // guards the rest
	timer    *time.Timer
	due      time.Time
	inFlight int
	status   client.LeaseStatus
}

func (c grpcCaller) register(ctx context.Context, in client.Instance, o client.LeaseOptions) (keeper, client.Ack, error) {
	first := time.Now().Add(rand.N(o.RenewEvery))
	ack, err := c.RegisterOnce(ctx, in, false)
	if err != nil {
		return nil, client.Ack{}, err
	}
	in.Incarnation = ack.Incarnation()
	return c.keep(in, o, first), ack, nil
}

func (c grpcCaller) resume(_ context.Context, in client.Instance, o client.LeaseOptions) (keeper, error) {
	k := c.keep(in, o, time.Now().Add(rand.N(o.RenewEvery)))
	k.renew(time.Now())
	return k, nil
}

func (c grpcCaller) keep(in client.Instance, o client.LeaseOptions, first time.Time) *grpcKeeper {
	k := &grpcKeeper{caller: c, instance: in, options: o}
	k.mu.Lock()
	defer k.mu.Unlock()
	wait := max(time.Until(first), 0)
	k.due, k.timer = time.Now().Add(wait), time.AfterFunc(wait, k.tick)
	return k
}

func (k *grpcKeeper) tick() {
	k.mu.Lock()
	due, every := k.due, k.options.RenewEvery
	k.due = due.Add(every * (1 + time.Since(due)/every))
	if k.status.State != client.Ended {
		k.timer.Reset(time.Until(k.due))
	}
	k.mu.Unlock()
	k.renew(due)
}

func (k *grpcKeeper) renew(due time.Time) {
	if !k.beginRenewal() {
		return
	}
	in, sent := &k.instance, time.Now()
	done := func(err error) {
		k.options.OnTry(client.RenewalTry{Incarnation: in.Incarnation, Due: due, Began: sent, Sent: sent, Err: err})
		k.mu.Lock()
		k.inFlight--
		k.mu.Unlock()
		if outcomeOf(err) == history.NoLease {
			k.end(err)
		}
	}
	if err := k.caller.RenewAsync(context.Background(), in.Service, in.Name, in.Incarnation, done); err != nil {
		done(err)
	}
}

func (k *grpcKeeper) beginRenewal() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.status.State == client.Ended || k.inFlight >= maxRenewalsInFlight {
		return false
	}
	k.inFlight++
	return true
}

func (k *grpcKeeper) end(cause error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.status.State != client.Ended {
		k.status = client.LeaseStatus{State: client.Ended, Err: cause}
		k.timer.Stop()
		k.options.OnChange(k.status)
	}
}

// Abandon implements keeper.
func (k *grpcKeeper) Abandon() { k.end(client.ErrClosed) }

// Status implements keeper.
func (k *grpcKeeper) Status() client.LeaseStatus {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.status
}
