package gateway

import (
	"context"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// RaiseFence implements api.TidelineServer.
func (g *Gateway) RaiseFence(ctx context.Context, r *api.FenceRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.RaiseFence(ctx, client.KeptFenceOf(r))
	})
}

// RemoveFence implements api.TidelineServer.
func (g *Gateway) RemoveFence(ctx context.Context, r *api.FenceRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.RemoveFence(ctx, client.KeptFenceOf(r))
	})
}

// ListFences implements api.TidelineServer.
func (g *Gateway) ListFences(ctx context.Context, r *api.ListFencesRequest) (*api.ListFencesResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.ListFencesResponse, error) {
		fences, err := c.Fences(ctx, r.Prefix)
		list := new(api.ListFencesResponse)
		for _, f := range fences {
			list.Fences = append(list.Fences, f.Message())
		}
		return list, err
	})
}

// toFence refuses a fence that is present and empty, as from two unset variables. The
// client would take that for none, and its sender believes that the write is guarded.
func toFence(f *api.FencingToken) (client.Fence, error) {
	fence := client.Fence{Lock: f.GetLock(), Token: f.GetToken()}
	if f != nil && fence == (client.Fence{}) {
		return fence, badRequest("the fence needs a lock and a token")
	}
	return fence, nil
}
