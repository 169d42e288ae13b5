package gateway

import (
	"context"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// SetNamespace implements api.TidelineServer.
func (g *Gateway) SetNamespace(ctx context.Context, r *api.SetNamespaceRequest) (*api.NamespaceChanged, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.NamespaceChanged, error) {
		return &api.NamespaceChanged{}, c.ChangeNamespace(ctx, r)
	})
}

// Namespaces implements api.TidelineServer.
func (g *Gateway) Namespaces(ctx context.Context, r *api.NamespacesRequest) (*api.NamespacesResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.NamespacesResponse, error) {
		namespaces, err := c.Namespaces(ctx, r.Prefix)
		return &api.NamespacesResponse{Namespaces: namespaces}, err
	})
}
