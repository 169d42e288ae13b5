package client

import (
	"cmp"
	"context"
	"hash/fnv"
	"maps"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/request"
)

// DefaultTTL is the TTL of an instance that is registered without one.
const DefaultTTL = 10 * time.Second

// An Instance is one registration of a service.
type Instance struct {
	Service string
	// Name tells the instances of a service apart.
	Name string
	// Incarnation is set by the cluster. It rises with every registration of this
	// name, so it can serve as a fencing token.
	Incarnation uint64
	// Revision is set by the cluster. It begins as the Incarnation, and rises with every update.
	Revision uint64
	// Endpoint is usually HOST:PORT, or a URL. One that nobody could call, such as ":8080" or "0.0.0.0:8080", is refused.
	Endpoint string
	Meta     map[string]string
	// Draining asks callers to start nothing new at this instance.
	Draining bool
	// TTL is how long the instance outlives its last renewal, from 1 s to 24 h.
	TTL time.Duration
	// Linger is how long the instance stays Unheard after its TTL before it expires, up to 24 h.
	// With 0 it expires at its TTL. If nil, it expires at its TTL unless it fell silent with a node
	// or with many other clients, and is then Unheard for up to about five minutes.
	Linger *time.Duration

	// The rest are set by the cluster.

	// Drained says that DrainInstance keeps it Draining, whatever its holder's updates say.
	Drained bool
	// Unheard says that a whole TTL has passed without a renewal. The instance keeps its incarnation
	// and a renewal revives it, but it is not Offered, and a registration with IfAbsent may take its name.
	Unheard bool
	// Lock says that it was registered with IfAbsent.
	Lock bool
	// HeardAmong and MarkedAt are what Offered needs to know of an unheard instance.
	HeardAmong uint32
	MarkedAt   uint64
}

func (in Instance) standing() api.Standing {
	return api.Standing{Draining: in.Draining, Unheard: in.Unheard, Lock: in.Lock, HeardAmong: in.HeardAmong, MarkedAt: in.MarkedAt}
}

// Offered returns those of one service's instances that a look-up would list. It is for programs
// that keep a list from a watch. It leaves out the unheard, but refills the list with some of them
// if over half of the service fell silent together: see api.Offered. It doesn't change its argument.
func Offered(service []Instance) []Instance { return api.Offered(service, Instance.standing) }

func instanceOf(in *api.Instance) Instance {
	out := Instance{
		Drained: in.GetDrained(), Unheard: in.Unheard, Lock: in.Lock, HeardAmong: in.HeardAmong, MarkedAt: in.MarkedAt,
		Service: in.Service, Name: in.Instance, Incarnation: in.Incarnation, Revision: api.RevisionOf(in), Endpoint: in.Endpoint,
		Meta: in.Meta, Draining: in.Draining, TTL: time.Duration(in.TtlMs) * time.Millisecond,
	}
	if in.LingerMs != nil {
		out.Linger = new(time.Duration(*in.LingerMs) * time.Millisecond)
	}
	return out
}

// millis rounds up, so that a lease never ends early.
func millis(d time.Duration) uint32 { return uint32((d + time.Millisecond - 1).Milliseconds()) }

// encode validates and copies an instance.
func (in Instance) encode() (*api.Instance, error) {
	if err := request.CheckInstanceName(in.Service, in.Name); err != nil {
		return nil, err
	}
	if err := api.CheckEndpoint(in.Endpoint); err != nil {
		return nil, invalid("%v", err)
	}
	ttl := cmp.Or(in.TTL, DefaultTTL)
	if err := request.CheckTTL(ttl); err != nil {
		return nil, err
	}
	out := &api.Instance{
		Service: in.Service, Instance: in.Name, Incarnation: in.Incarnation, Endpoint: in.Endpoint,
		Meta: maps.Clone(in.Meta), Draining: in.Draining,
		TtlMs: millis(ttl),
	}
	if in.Linger != nil {
		if *in.Linger < 0 || *in.Linger > api.MaxLinger {
			return nil, invalid("a linger of %v: use 0 to %v", *in.Linger, api.MaxLinger)
		}
		out.LingerMs = new(millis(*in.Linger))
	}
	if size := api.InstanceBytes(out); size > api.MaxInstanceBytes {
		return nil, invalid("an instance of %d bytes is over the limit of %d: give it less metadata", size, api.MaxInstanceBytes)
	}
	return out, nil
}

// RegisterOnce begins a new incarnation of an instance, which replaces any other.
// With ifAbsent it is refused with ErrConflict if there is one that is not unheard. The caller must
// renew it; most should use Register, which does.
func (c *Client) RegisterOnce(ctx context.Context, in Instance, ifAbsent bool) (Ack, error) {
	return c.RegisterWith(ctx, in, RegisterOptions{IfAbsent: ifAbsent})
}

// RegisterOptions adjusts RegisterWith. The zero value is fine.
type RegisterOptions struct {
	// IfAbsent refuses with ErrConflict if the instance is live and not unheard, instead of replacing it.
	//
	// It makes the name a lock. It is off because a restarted instance would be refused until its old
	// lease ended: set it when only one may hold the name. The gain wasn't measured
	// (journal/protocol.md, "A failed condition is a record").
	IfAbsent bool
	// Replaces, unless it is nil, is the only live incarnation that the call may replace, or 0 for
	// none. Any other refuses it with ErrConflict. Without this the client names whichever is live,
	// so a call that fails never replaces one that is made after it has returned.
	//
	// It is off because the caller must know its last incarnation: set it to come back only if
	// nobody else has taken the name (journal/writes-say-what-they-replace.md).
	Replaces *uint64
	// Holder is for a proxy, which registers for many others. It is any name that tells
	// them apart, such as the caller's address. The cluster holds expiry when many
	// holders fall silent together, and would otherwise take them all for one.
	//
	// With a holder for each instance, a proxy's outage left 300 of 300 leases, against 0. It is off
	// because a machine that dies with many holders keeps their leases for longer: set it only in a
	// proxy (journal/gateway.md).
	Holder string
	// IdempotencyKey is as in AppendOptions. A repeat is a Renew of the first call's
	// incarnation, and returns that call's Ack. If it is refused with ErrNoLease or
	// ErrReplaced, the first call took effect and its lease has ended: use a new key.
	IdempotencyKey string
	// Mark is as in AppendOptions.
	Mark *Mark
}

// RegisterWith is RegisterOnce with options.
func (c *Client) RegisterWith(ctx context.Context, in Instance, o RegisterOptions) (Ack, error) {
	return c.registryAck(c.register(ctx, in, o), in.Service, true)
}

func (c *Client) register(ctx context.Context, in Instance, o RegisterOptions) clientcore.Result {
	if err := request.CheckKey(o.IdempotencyKey); err != nil {
		return clientcore.Result{Err: refused(err)}
	}
	in.Incarnation = 0
	return c.change(ctx, in, o.IdempotencyKey, o.Mark, func(w *api.Write, in *api.Instance) {
		if o.Holder != "" {
			hash := fnv.New64a()
			hash.Write([]byte(o.Holder))
			in.Holder = hash.Sum64()
		}
		if w.Register, w.IfAbsent = in, o.IfAbsent; o.Replaces != nil {
			w.Replaces = new(*o.Replaces)
		}
		if !o.IfAbsent {
			clientcore.Replacing(w)
		}
	})
}

// Update replaces the Endpoint, Meta and Draining of the incarnation that in names.
// If that has ended, it is refused with ErrNoLease or ErrReplaced. It ignores in.Revision,
// but a call that fails never undoes one that is made after it has returned.
func (c *Client) Update(ctx context.Context, in Instance) (Ack, error) {
	r := c.change(ctx, in, "", nil, func(w *api.Write, in *api.Instance) { clientcore.Replacing(w).Update = in })
	return c.registryAck(r, in.Service, true)
}

// UpdateIf is Update, provided that the instance is at in.Revision. Otherwise it is refused
// with ErrConflict. With a Revision of 0 it is taken only as the incarnation's first update.
func (c *Client) UpdateIf(ctx context.Context, in Instance) (Ack, error) {
	r := c.change(ctx, in, "", nil, func(w *api.Write, encoded *api.Instance) {
		if w.Update = encoded; in.Revision != 0 {
			w.Revision = &in.Revision
		}
	})
	return c.registryAck(r, in.Service, true)
}

// Deregister ends an incarnation. If that has ended already, it is refused with
// ErrNoLease or ErrReplaced: it never removes a newer one.
func (c *Client) Deregister(ctx context.Context, service, instance string, incarnation uint64) (Ack, error) {
	in := Instance{Service: service, Name: instance, Incarnation: incarnation}
	return c.registryAck(c.change(ctx, in, "", nil, func(w *api.Write, in *api.Instance) { w.Deregister = in }), in.Service, false)
}

// change makes one write to the registry. operation says which.
func (c *Client) change(ctx context.Context, in Instance, key string, mark *Mark, operation func(*api.Write, *api.Instance)) clientcore.Result {
	encoded, err := in.encode()
	if err != nil {
		return clientcore.Result{Err: refused(err)}
	}
	w, called := &api.Write{Name: in.Service, IdempotencyKey: []byte(key)}, c.now()
	deadline, err := c.begin(ctx)
	if err == nil {
		w.KeyMark, err = c.cluster.fixed().KeyMark(in.Service, key, mark.contents())
	}
	if err != nil {
		return clientcore.Result{Err: unsent(key, err)}
	}
	operation(w, encoded)
	return c.replace(ctx, w, called, deadline)
}

// registryAck acknowledges a change to a service, with a cursor that can resume a
// watch of that service.
func (c *Client) registryAck(r clientcore.Result, service string, present bool) (Ack, error) {
	ack, err := c.replaceAck(r, present)
	if err != nil {
		return Ack{}, err
	}
	ack.source = serviceSource(service)
	return ack, nil
}

// Renew renews an incarnation once. If it succeeds, the lease lasts for at least its
// TTL from when Renew was called. If the incarnation has ended, it is refused with
// ErrNoLease or ErrReplaced.
func (c *Client) Renew(ctx context.Context, service, instance string, incarnation uint64) error {
	r, deadline, err := c.beginRenewal(ctx, service, instance, incarnation)
	if err != nil {
		return refused(err)
	}
	return c.await(ctx, func(done func(clientcore.Result)) clientcore.Op { return c.session.Renew(r, deadline, done) }).Err
}

// RenewAsync is Renew without the wait. It treats ctx and done as AppendAsync does.
func (c *Client) RenewAsync(ctx context.Context, service, instance string, incarnation uint64, done func(error)) error {
	r, deadline, err := c.beginRenewal(ctx, service, instance, incarnation)
	if err == nil {
		err = c.lock()
	}
	if err != nil {
		return refused(err)
	}
	defer c.unlock()
	c.session.Renew(r, deadline, func(r clientcore.Result) {
		c.callbacks = append(c.callbacks, callbackFunc(func() { done(r.Err) }))
	})
	return nil
}

func (c *Client) beginRenewal(ctx context.Context, service, instance string, incarnation uint64) (*api.Renew, time.Duration, error) {
	r, err := c.origin.Renewal(service, instance, incarnation)
	if err != nil {
		return nil, 0, err
	}
	deadline, err := c.begin(ctx)
	return r, deadline, err
}
