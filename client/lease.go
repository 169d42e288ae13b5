package client

import (
	"cmp"
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/request"
)

// LeaseState is what a holder can know about its lease.
type LeaseState = clientcore.LeaseState

const (
	// Held means that the lease can't have expired, or have been marked unheard.
	Held = clientcore.Held
	// AtRisk means that the lease may be lost: a TTL has passed since the last
	// acknowledged renewal was sent. A holder that must be the only one should stop
	// work. Renewing goes on, since a cluster that was down expires nothing and a
	// renewal revives an unheard lease, so it may become Held again.
	AtRisk = clientcore.AtRisk
	// Ended is final. To come back, register again.
	Ended = clientcore.Ended
)

// LeaseStatus describes a lease at one moment.
type LeaseStatus struct {
	State LeaseState
	// Renewed is when the last acknowledged renewal, or the registration, was sent.
	Renewed time.Time
	// Until is when the lease becomes AtRisk, unless it is renewed.
	Until time.Time
	// Err is why it Ended: ErrNoLease or ErrReplaced if the cluster said so,
	// ErrDenied if the token was revoked, or ErrClosed if the holder ended it.
	Err error
}

// LeaseOptions adjusts Register. The zero value is fine.
type LeaseOptions struct {
	// IfAbsent refuses with ErrConflict if the instance is live and not unheard, instead of replacing it.
	//
	// For what it gains and when to set it, see RegisterOptions.IfAbsent.
	IfAbsent bool
	// Replaces is as in RegisterOptions.
	Replaces *uint64
	// RenewEvery must be less than the TTL. The default is a third of it, and a
	// longer one counts as that, since the cluster takes a slower holder for a silent one. A renewal
	// may go early, to share a packet with those of the client's other leases.
	RenewEvery time.Duration
	// OnChange is a callback for each change of State.
	OnChange func(LeaseStatus)
	// OnRenew is a callback for each acknowledged renewal.
	OnRenew func(LeaseStatus)
	// OnTry is a callback for each try at renewing, however it ended. It is for logs and metrics.
	OnTry func(RenewalTry)
}

func (o LeaseOptions) check(ttl time.Duration) error {
	if o.RenewEvery < 0 || (o.RenewEvery > 0 && o.RenewEvery >= ttl) {
		return invalid("renewing every %v: use less than the TTL of %v", o.RenewEvery, ttl)
	}
	return nil
}

// A RenewalTry is one try at renewing a lease. One that times out is followed by another at once, though its answer may still count.
type RenewalTry struct {
	Incarnation uint64
	// Due is when the renewal fell due. It stays the same through tries that time out.
	Due time.Time
	// Began is when the try began, and Sent when the request that was answered was sent,
	// which is later after a failover. If none was answered, Sent is Began.
	Began, Sent time.Time
	// Timeout is how long the try had, from Began.
	Timeout time.Duration
	// Err is as from Renew. It is ErrClosed if the holder ended the lease meanwhile.
	Err error
}

// A Lease is a registration that renews itself. It is safe for concurrent use.
type Lease struct {
	client   *Client
	instance Instance // only what names it, and its TTL
	options  LeaseOptions
	ack      Ack
	done     chan struct{}

	// Guarded by the client's lock.
	keeper *clientcore.Lease
	status clientcore.LeaseStatus
	// watcher, if set, is called under that lock after each new status.
	watcher func()
}

// Register registers an instance and renews it, through any failover, until the
// lease ends. ctx covers only the registration. If that has an unknown outcome,
// nothing renews it, so at worst it is listed for one TTL.
func (c *Client) Register(ctx context.Context, in Instance, o LeaseOptions) (*Lease, error) {
	in.TTL = cmp.Or(in.TTL, DefaultTTL)
	if err := o.check(in.TTL); err != nil {
		return nil, refused(err)
	}
	result := c.register(ctx, in, RegisterOptions{IfAbsent: o.IfAbsent, Replaces: o.Replaces})
	ack, err := c.registryAck(result, in.Service, true)
	if err != nil {
		return nil, err
	}
	in.Incarnation = ack.Incarnation()
	l, err := c.keep(in, o, ack, result.Sent)
	if err != nil {
		return nil, &clientcore.Error{Outcome: ErrOutcomeUnknown, Cause: err, Detail: "it was registered, and will expire"}
	}
	return l, nil
}

// Resume takes over the renewing of an incarnation that another client registered, such
// as this process before a restart. in needs its Service, Name, Incarnation and TTL, which
// must be the registered one. ctx covers only the wait for a connection.
//
// The lease is AtRisk until its first renewal, which is sent at once, is acknowledged.
// Its Ack is empty.
func (c *Client) Resume(ctx context.Context, in Instance, o LeaseOptions) (*Lease, error) {
	in.TTL = cmp.Or(in.TTL, DefaultTTL)
	if err := cmp.Or(request.CheckInstanceName(in.Service, in.Name), request.CheckTTL(in.TTL), o.check(in.TTL)); err != nil {
		return nil, refused(err)
	}
	if _, err := c.begin(ctx); err != nil {
		return nil, refused(err)
	}
	l, err := c.keep(in, o, Ack{}, c.now()-in.TTL)
	if err != nil {
		return nil, refused(err)
	}
	return l, nil
}

// keep starts to renew an incarnation that is known to last for a TTL from renewed.
func (c *Client) keep(in Instance, o LeaseOptions, ack Ack, renewed time.Duration) (*Lease, error) {
	l := &Lease{
		client: c, options: o, ack: ack, done: make(chan struct{}),
		instance: Instance{Service: in.Service, Name: in.Name, Incarnation: in.Incarnation, TTL: in.TTL},
	}
	config := clientcore.LeaseConfig{
		Renew: &api.Renew{Service: in.Service, Instance: in.Name, Incarnation: in.Incarnation},
		TTL:   in.TTL, Interval: o.RenewEvery, Sent: renewed,
	}
	if o.OnTry != nil {
		config.OnTry = l.reportTry
	}
	if err := c.lock(); err != nil {
		return nil, err
	}
	defer c.unlock()
	l.keeper = c.session.Keep(config, l.notify)
	// Holders assume Held, so they must hear if it is not, as when registering took longer than the TTL.
	l.status = l.keeper.Status()
	l.status.State = Held
	l.notify(l.keeper.Status())
	return l, nil
}

func (l *Lease) reportTry(t clientcore.RenewalTry) {
	born := l.client.born
	l.client.callbacks = append(l.client.callbacks, callbackFunc(func() {
		l.options.OnTry(RenewalTry{l.instance.Incarnation, born.Add(t.Due), born.Add(t.Began), born.Add(t.Sent), t.Timeout, t.Err})
	}))
}

func (l *Lease) notify(status clientcore.LeaseStatus) {
	before := l.status
	l.status = status
	if status.Renewed != before.Renewed {
		l.callBack(l.options.OnRenew)
	}
	if status.State != before.State {
		l.callBack(l.options.OnChange)
	}
	if l.watcher != nil {
		l.watcher()
	}
	if status.State == Ended {
		close(l.done)
	}
}

func (l *Lease) callBack(f func(LeaseStatus)) {
	if f != nil {
		status := l.describe()
		l.client.callbacks = append(l.client.callbacks, callbackFunc(func() { f(status) }))
	}
}

func (l *Lease) describe() LeaseStatus {
	born, s := l.client.born, l.status
	return LeaseStatus{State: s.State, Renewed: born.Add(s.Renewed), Until: born.Add(s.Until), Err: s.Err}
}

// Ack returns the acknowledgement of the registration.
func (l *Lease) Ack() Ack { return l.ack }

// Incarnation returns the lease's fencing token.
func (l *Lease) Incarnation() uint64 { return l.instance.Incarnation }

// Done is closed when the lease has Ended.
func (l *Lease) Done() <-chan struct{} { return l.done }

// Status describes the lease now. It reads the clock, so it is right even in a
// process that has just woken from a pause and has run no timer yet.
func (l *Lease) Status() LeaseStatus {
	l.client.mu.Lock()
	defer l.client.mu.Unlock()
	status := l.describe()
	if status.State == Held && l.client.now() >= l.status.Until {
		status.State = AtRisk
	}
	return status
}

// Update replaces what the registry says about the instance. If a recovery or an accepted loss
// undoes that, the lease ends with ErrNoLease.
func (l *Lease) Update(ctx context.Context, endpoint string, meta map[string]string, draining bool) (Ack, error) {
	in := l.instance
	in.Endpoint, in.Meta, in.Draining = endpoint, meta, draining
	ack, err := l.client.Update(ctx, in)
	if err == nil {
		l.client.mu.Lock()
		defer l.client.unlock()
		l.keeper.NoteUpdate(ack.Revision)
	}
	return ack, err
}

// Deregister ends the lease and removes the instance. If it fails, the instance
// still goes, when its TTL has passed.
func (l *Lease) Deregister(ctx context.Context) (Ack, error) {
	l.Abandon()
	return l.client.Deregister(ctx, l.instance.Service, l.instance.Name, l.instance.Incarnation)
}

// Abandon stops renewing, and leaves the instance to expire.
func (l *Lease) Abandon() {
	l.client.mu.Lock()
	defer l.client.unlock()
	l.keeper.Stop()
}
