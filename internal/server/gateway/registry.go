package gateway

import (
	"context"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// Register implements api.TidelineServer. The gateway never renews for a caller:
// a lease must say that its holder is alive, not that a node is.
func (g *Gateway) Register(ctx context.Context, r *api.RegisterRequest) (*api.RegisterResponse, error) {
	return callWrite(ctx, g, r.Registration.GetService(), r, func(ctx context.Context, c *client.Client) (*api.RegisterResponse, error) {
		options := client.RegisterOptions{IfAbsent: r.IfAbsent, Holder: holderOf(ctx), IdempotencyKey: r.IdempotencyKey}
		ack, err := c.RegisterWith(ctx, toInstance(r.Registration), options)
		if err != nil {
			return nil, err
		}
		return &api.RegisterResponse{Incarnation: ack.Incarnation(), Write: fromAck(ack)}, nil
	})
}

// holderOf names the connection that a call came on, which is the nearest thing to a
// client that a gateway can see. Calls over HTTP share one, and so name their own.
func holderOf(ctx context.Context) string {
	if named := metadata.ValueFromIncomingContext(ctx, api.HolderKey); len(named) > 0 {
		return named[0]
	}
	if caller, ok := peer.FromContext(ctx); ok {
		return caller.Addr.String()
	}
	return ""
}

// Renew implements api.TidelineServer.
func (g *Gateway) Renew(ctx context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.RenewResponse, error) {
		b, err := g.breaker(ctx, c)
		if err != nil {
			return nil, err
		}
		ctx, finish := b.admitRenewal(ctx, r.Service)
		err = c.Renew(ctx, r.Service, r.Instance, r.Incarnation)
		finish(err)
		return &api.RenewResponse{}, err
	})
}

// Update implements api.TidelineServer.
func (g *Gateway) Update(ctx context.Context, r *api.UpdateRequest) (*api.WriteResponse, error) {
	return g.write(ctx, r.Registration.GetService(), r, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.Update(ctx, toInstance(r.Registration))
	})
}

// Deregister implements api.TidelineServer.
func (g *Gateway) Deregister(ctx context.Context, r *api.LeaseRequest) (*api.WriteResponse, error) {
	return g.write(ctx, r.Service, r, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.Deregister(ctx, r.Service, r.Instance, r.Incarnation)
	})
}

// Discover implements api.TidelineServer.
func (g *Gateway) Discover(ctx context.Context, r *api.DiscoverRequest) (*api.DiscoverResponse, error) {
	options := client.DiscoverOptions{MaxStaleness: duration(r.MaxStalenessMs), Meta: r.Meta, AllowPartial: r.AllowPartial}
	return callRead(ctx, g, r, func(ctx context.Context, c *client.Client) (*api.DiscoverResponse, error) {
		switch source := r.Source.(type) {
		case *api.DiscoverRequest_Service:
			return fromListing(c.Discover(ctx, source.Service, options))
		case *api.DiscoverRequest_Prefix:
			return fromListing(c.DiscoverPrefix(ctx, source.Prefix, options))
		}
		return nil, badRequest("say what to discover: a service or a prefix")
	})
}
