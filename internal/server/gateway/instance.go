package gateway

import (
	"context"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// DrainInstance implements api.TidelineServer.
func (g *Gateway) DrainInstance(ctx context.Context, r *api.DrainInstanceRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.DrainInstance(ctx, r.Service, r.Instance, !r.Undo)
	})
}

// EvictInstance implements api.TidelineServer.
func (g *Gateway) EvictInstance(ctx context.Context, r *api.EvictInstanceRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.EvictInstance(ctx, r.Service, r.Instance)
	})
}
