package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// SetNamespace implements api.TidelineServer.
func (g *Gateway) SetNamespace(ctx context.Context, r *api.SetNamespaceRequest) (*api.NamespaceChanged, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.NamespaceChanged, error) {
		// The call may be late, so its consent counts only for the namespaces that it names.
		r.Confirm = r.Confirm && r.Revision != nil
		err := c.ChangeNamespace(ctx, r)
		if found, ok := errors.AsType[*client.ConflictError](err); ok && r.Revision == nil {
			err = fmt.Errorf("%w: to go ahead, give confirm, and revision %d", err, found.Revision)
		}
		return &api.NamespaceChanged{}, err
	})
}

// Namespaces implements api.TidelineServer.
func (g *Gateway) Namespaces(ctx context.Context, r *api.NamespacesRequest) (*api.NamespacesResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.NamespacesResponse, error) {
		return c.ListNamespaces(ctx, r.Prefix)
	})
}
