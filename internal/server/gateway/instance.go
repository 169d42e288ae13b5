package gateway

import (
	"context"
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// DrainInstance implements api.TidelineServer.
func (g *Gateway) DrainInstance(ctx context.Context, r *api.DrainInstanceRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.DrainInstance(ctx, r.Service, r.Instance, !r.Undo)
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
		if !r.Force {
			return client.Ack{}, mustName(fmt.Sprintf("incarnation=%d", in.Incarnation), &client.ConflictError{Revision: in.Revision, Incarnation: in.Incarnation})
		}
		return c.Deregister(ctx, in.Service, in.Name, in.Incarnation)
	})
}
