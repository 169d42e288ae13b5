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

// A timedKeeper renews a lease where that is the caller's job: over gRPC, or through a thin client.
// It keeps its phase whatever becomes of a renewal, so leases stay spread through an outage.
type timedKeeper struct {
	caller   caller
	instance client.Instance
	options  client.LeaseOptions

	mu       sync.Mutex // guards the rest
	timer    *time.Timer
	due      time.Time
	inFlight int
	status   client.LeaseStatus
}

func (c grpcCaller) register(ctx context.Context, in client.Instance, o client.LeaseOptions) (keeper, client.Ack, error) {
	first := c.firstRenewal(o.RenewEvery)
	ack, err := c.RegisterOnce(ctx, in, false)
	if err != nil {
		return nil, client.Ack{}, err
	}
	in.Incarnation = ack.Incarnation()
	return keep(c, in, o, first), ack, nil
}

func (c grpcCaller) resume(_ context.Context, in client.Instance, o client.LeaseOptions) (keeper, error) {
	k := keep(c, in, o, c.firstRenewal(o.RenewEvery))
	k.renew(time.Now())
	return k, nil
}

// firstRenewal picks one of a few phases. In the packages, a renewal that has waited three quarters
// of its time joins another's batch, so a client's leases come to be renewed in at most four.
func (c grpcCaller) firstRenewal(every time.Duration) time.Time {
	const phases = 4
	step := every / phases
	return c.phase.Add((time.Since(c.phase)/step + 1 + rand.N[time.Duration](phases)) * step)
}

func keep(c caller, in client.Instance, o client.LeaseOptions, first time.Time) *timedKeeper {
	k := &timedKeeper{caller: c, instance: in, options: o}
	k.mu.Lock()
	defer k.mu.Unlock()
	wait := max(time.Until(first), 0)
	k.due, k.timer = time.Now().Add(wait), time.AfterFunc(wait, k.tick)
	return k
}

func (k *timedKeeper) tick() {
	k.mu.Lock()
	due, every := k.due, k.options.RenewEvery
	k.due = due.Add(every * (1 + time.Since(due)/every))
	if k.status.State != client.Ended {
		k.timer.Reset(time.Until(k.due))
	}
	k.mu.Unlock()
	k.renew(due)
}

func (k *timedKeeper) renew(due time.Time) {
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

func (k *timedKeeper) beginRenewal() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.status.State == client.Ended || k.inFlight >= maxRenewalsInFlight {
		return false
	}
	k.inFlight++
	return true
}

func (k *timedKeeper) end(cause error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.status.State != client.Ended {
		k.status = client.LeaseStatus{State: client.Ended, Err: cause}
		k.timer.Stop()
		k.options.OnChange(k.status)
	}
}

// Abandon implements keeper.
func (k *timedKeeper) Abandon() { k.end(client.ErrClosed) }

// Status implements keeper.
func (k *timedKeeper) Status() client.LeaseStatus {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.status
}
