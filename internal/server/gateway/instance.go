package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
)

// DrainInstance implements api.TidelineServer.
func (g *Gateway) DrainInstance(ctx context.Context, r *api.DrainInstanceRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.DrainInstance(clientcore.WithSeen(ctx, r.Seen), r.Service, r.Instance, !r.Undo)
	})
}

// EvictInstance implements api.TidelineServer.
func (g *Gateway) EvictInstance(ctx context.Context, r *api.EvictInstanceRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		if r.Incarnation != nil {
			return c.Deregister(ctx, r.Service, r.Instance, *r.Incarnation)
		}
		in, err := c.FindInstance(ctx, r.Service, r.Instance)
		if err != nil {
			return client.Ack{}, err
		}
		if in.Lock || api.TakesTurns(in.Service) {
			return client.Ack{}, needsIncarnation(in)
		}
		return c.Deregister(ctx, in.Service, in.Name, in.Incarnation)
	})
}

// needsIncarnation refuses an eviction that may be late, and meant for an earlier holder.
func needsIncarnation(in client.Instance) error {
	s := status.Newf(codes.FailedPrecondition, "another takes over when this instance ends: to evict it, give incarnation %d", in.Incarnation)
	return withConflict(s, &client.ConflictError{Revision: in.Revision, Incarnation: in.Incarnation}).Err()
}
