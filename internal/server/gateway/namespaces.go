package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// SetNamespace implements api.TidelineServer.
func (g *Gateway) SetNamespace(ctx context.Context, r *api.SetNamespaceRequest) (*api.NamespaceChanged, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.NamespaceChanged, error) {
		if r.Revision != nil || r.Force {
			return &api.NamespaceChanged{}, c.ChangeNamespace(ctx, r)
		}
		return &api.NamespaceChanged{}, setNewNamespace(ctx, c, r)
	})
}

// setNewNamespace serves a call that names no revision. It may be late, so it changes no namespace that exists, and drops no event.
func setNewNamespace(ctx context.Context, c *client.Client, r *api.SetNamespaceRequest) error {
	if err := api.CheckNamespace(r); err != nil {
		return badRequest(err.Error())
	}
	for {
		list, err := c.ListNamespaces(ctx, r.Prefix)
		if err != nil {
			return err
		}
		exists := func(n *api.Namespace) bool { return n.Prefix == r.Prefix && !n.AsFounded }
		if slices.ContainsFunc(list.Namespaces, exists) {
			return mustName(fmt.Sprintf("revision=%d", list.Revision), &client.ConflictError{Revision: list.Revision})
		}
		change := proto.CloneOf(r)
		change.Confirm = false
		change.Revision = &list.Revision
		err = c.ChangeNamespace(ctx, change)
		found, _ := errors.AsType[*client.ConflictError](err)
		switch {
		case found == nil || errors.Is(err, client.ErrOutcomeUnknown):
			return err
		case found.Revision == list.Revision:
			return fmt.Errorf("%w: to go ahead, give confirm, and revision %d", err, found.Revision)
		}
		// Some namespace has changed since the list was made.
	}
}

// Namespaces implements api.TidelineServer.
func (g *Gateway) Namespaces(ctx context.Context, r *api.NamespacesRequest) (*api.NamespacesResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.NamespacesResponse, error) {
		return c.ListNamespaces(ctx, r.Prefix)
	})
}
