package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
)

// This file has what an operator does to another's instance. That takes the rights to read and write its service.

// DrainInstance keeps an instance Draining, whatever its holder's updates say, until it is called
// with drained false or the incarnation ends. If there is no such instance, it is refused with ErrNoLease.
func (c *Client) DrainInstance(ctx context.Context, service, instance string, drained bool) (Ack, error) {
	in, err := c.findIncarnation(ctx, service, instance)
	if err != nil {
		return Ack{}, err
	}
	r := c.change(ctx, in, "", nil, func(w *api.Write, in *api.Instance) {
		clientcore.Replacing(w).Update, in.Drained = in, &drained
	})
	return c.registryAck(r, service, true)
}

// EvictInstance deregisters whichever incarnation an instance has, or is refused with ErrNoLease. A holder that
// still runs finds out at its next renewal, and may register again. Until then it takes a lock for its own.
func (c *Client) EvictInstance(ctx context.Context, service, instance string) (Ack, error) {
	in, err := c.findIncarnation(ctx, service, instance)
	if err != nil {
		return Ack{}, err
	}
	return c.Deregister(ctx, service, instance, in.Incarnation)
}

// FindInstance returns one instance, even if it is unheard, or is refused with ErrNoLease.
func (c *Client) FindInstance(ctx context.Context, service, instance string) (Instance, error) {
	listing, err := c.Discover(ctx, service, DiscoverOptions{IncludeUnheard: true})
	if err != nil {
		return Instance{}, err
	}
	i := slices.IndexFunc(listing.Instances, func(in Instance) bool { return in.Name == instance })
	if i < 0 {
		return Instance{}, refused(fmt.Errorf("%w: %s has no instance %q", ErrNoLease, service, instance))
	}
	return listing.Instances[i], nil
}

func (c *Client) findIncarnation(ctx context.Context, service, instance string) (Instance, error) {
	in, err := c.FindInstance(ctx, service, instance)
	if err != nil {
		return Instance{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.session.KnowsHeaders() { // Such nodes would take a drain for an update that clears the endpoint.
		return Instance{}, refused(invalid("the nodes run an older release: upgrade them first"))
	}
	return Instance{Service: service, Name: instance, Incarnation: in.Incarnation}, nil
}
