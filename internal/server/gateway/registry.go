package gateway

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/request"
)

// Register implements api.TidelineServer. The gateway never renews for a caller:
// a lease must say that its holder is alive, not that a node is.
func (g *Gateway) Register(ctx context.Context, r *api.RegisterRequest) (*api.RegisterResponse, error) {
	if err := g.thaw.admitRegistration(r.IdempotencyKey); err != nil {
		return nil, err
	}
	replaces := replacement{seen: r.Seen, stated: r.Force || r.IfAbsent || r.Replaces != nil, keyed: r.IdempotencyKey != "", byIncarnation: true}
	return callFor(ctx, g, replaces.origin(), func(ctx context.Context, c *client.Client) (*api.RegisterResponse, error) {
		mark, err := toMark(ctx, c, r.Mark)
		if err != nil {
			return nil, err
		}
		options := client.RegisterOptions{IfAbsent: r.IfAbsent, Replaces: r.Replaces, Mark: mark, Holder: holderOf(r.Registration), IdempotencyKey: r.IdempotencyKey}
		ack, err := c.RegisterWith(ctx, toInstance(r.Registration), options)
		if err != nil {
			return nil, replaces.explain(err)
		}
		return &api.RegisterResponse{Incarnation: ack.Incarnation(), Write: fromAck(ack)}, nil
	})
}

// holderOf takes each instance for its own holder. A node can't tell how many there are
// behind one connection, and taking a proxy's callers for one would let its outage expire them all.
func holderOf(r *api.Registration) string { return r.GetService() + " " + r.GetInstance() }

// Renew implements api.TidelineServer.
func (g *Gateway) Renew(ctx context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	return callAs(ctx, g, func(ctx context.Context, t *tenant) (*api.RenewResponse, error) {
		defer g.finishRenewals(ctx, t, time.Now(), r)
		c := client.OnBehalfOf(t.client, request.Origin{Revision: r.Revision})
		return &api.RenewResponse{}, c.Renew(ctx, r.Service, r.Instance, r.Incarnation)
	})
}

// Update implements api.TidelineServer. As in SaveCursor, only the caller names a revision.
func (g *Gateway) Update(ctx context.Context, r *api.UpdateRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		if r.Force && r.Registration.GetRevision() == 0 {
			return c.Update(ctx, toInstance(r.Registration))
		}
		return c.UpdateIf(ctx, toInstance(r.Registration))
	})
}

// Deregister implements api.TidelineServer.
func (g *Gateway) Deregister(ctx context.Context, r *api.LeaseRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.Deregister(ctx, r.Service, r.Instance, r.Incarnation)
	})
}

// Discover implements api.TidelineServer.
func (g *Gateway) Discover(ctx context.Context, r *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	options := client.DiscoverOptions{
		MaxStaleness: duration(r.MaxStalenessMs), Meta: r.Meta, AllowPartial: r.AllowPartial, IncludeUnheard: r.IncludeUnheard,
		Subset: toSubset(r.Subset), Since: client.Cursor(r.Since),
	}
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.DiscoverResponse, error) {
		switch source := r.Source.(type) {
		case *api.DiscoverRequest_Service:
			return fromListing(c.Discover(ctx, source.Service, options))
		case *api.DiscoverRequest_Prefix:
			return fromListing(c.DiscoverPrefix(ctx, source.Prefix, options))
		}
		return nil, badRequest("say what to discover: a service or a prefix")
	})
}
