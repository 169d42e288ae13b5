package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/feed"
)

var errNoStreams = badRequest("say which streams the group consumes: a prefix of their names, which may be empty")

// forbidden gives the right code to a caller that may not read a group's streams, which the guard can't know.
func forbidden(err error) error {
	if failure, _ := errors.AsType[*clientcore.Error](err); errors.Is(err, client.ErrDenied) && failure != nil && failure.Detail != api.TooManyWatches {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return err
}

// Groups implements api.TidelineServer.
func (g *Gateway) Groups(ctx context.Context, r *api.GroupsRequest) (*api.GroupsResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (_ *api.GroupsResponse, err error) {
		statuses := make([]client.GroupStatus, 1)
		if one, ok := r.Source.(*api.GroupsRequest_Group); ok {
			statuses[0], err = c.GroupStatus(ctx, one.Group)
		} else {
			statuses, err = c.GroupStatuses(ctx, r.GetPrefix())
		}
		answer := new(api.GroupsResponse)
		for _, s := range statuses {
			status := &api.GroupStatus{Group: s.Name, Streams: s.Streams, ParkAfter: uint32(s.ParkAfter), Lag: s.Lag}
			for _, in := range s.Members {
				status.Members = append(status.Members, in.Name)
			}
			answer.Groups = append(answer.Groups, status)
		}
		return answer, forbidden(err)
	})
}

// ListPending implements api.TidelineServer.
func (g *Gateway) ListPending(ctx context.Context, r *api.ListPendingRequest) (*api.ListPendingResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.ListPendingResponse, error) {
		called := time.Now()
		streams, err := c.Pending(ctx, r.Group)
		return &api.ListPendingResponse{Streams: streams, StalenessMs: feed.StalenessNow(called)}, forbidden(err)
	})
}

func (g *Gateway) changeGroup(ctx context.Context, r replacement, from string, change func(context.Context, *client.Client, client.Start) error) (*api.GroupChanged, error) {
	return callFor(ctx, g, r.origin(), func(ctx context.Context, c *client.Client) (*api.GroupChanged, error) {
		start, err := client.ParseStart(cmp.Or(from, "oldest"))
		if err != nil {
			return nil, err
		}
		return new(api.GroupChanged), r.explain(forbidden(change(ctx, c, start)))
	})
}

// CreateGroup implements api.TidelineServer.
func (g *Gateway) CreateGroup(ctx context.Context, r *api.Group) (*api.GroupChanged, error) {
	// It takes only a free name, and so has nothing to state.
	return g.changeGroup(ctx, replacement{seen: r.Seen, stated: true}, r.From, func(ctx context.Context, c *client.Client, start client.Start) error {
		if r.Streams == nil {
			return errNoStreams
		}
		return c.CreateGroup(ctx, client.Group{Name: r.Group, Streams: *r.Streams, ParkAfter: int(r.ParkAfter)}, start)
	})
}

// UpdateGroup implements api.TidelineServer.
func (g *Gateway) UpdateGroup(ctx context.Context, r *api.Group) (*api.GroupChanged, error) {
	return g.changeGroup(ctx, replacement{seen: r.Seen, stated: r.Force}, "", func(ctx context.Context, c *client.Client, _ client.Start) error {
		if r.Streams != nil || r.From != "" {
			return badRequest("only park_after can be changed: reset the group, or make another")
		}
		return c.SetParkAfter(ctx, r.Group, int(r.ParkAfter))
	})
}

// ResetGroup implements api.TidelineServer.
func (g *Gateway) ResetGroup(ctx context.Context, r *api.Group) (*api.GroupChanged, error) {
	return g.changeGroup(ctx, replacement{seen: r.Seen, stated: r.Force}, r.From, func(ctx context.Context, c *client.Client, start client.Start) error {
		if r.From == "" || r.Streams != nil || r.ParkAfter != 0 {
			return badRequest("a reset takes group and from, and nothing else")
		}
		return c.ResetGroup(ctx, r.Group, start)
	})
}

// DeleteGroup implements api.TidelineServer.
func (g *Gateway) DeleteGroup(ctx context.Context, r *api.Group) (*api.GroupChanged, error) {
	return g.changeGroup(ctx, replacement{seen: r.Seen, stated: r.Force}, "", func(ctx context.Context, c *client.Client, _ client.Start) error {
		return c.DeleteGroup(ctx, r.Group)
	})
}

// Parked implements api.TidelineServer.
func (g *Gateway) Parked(ctx context.Context, r *api.ParkedRequest) (*api.ParkedResponse, error) {
	return g.parked(ctx, r, true, (*client.Client).Parked)
}

// RetryParked implements api.TidelineServer.
func (g *Gateway) RetryParked(ctx context.Context, r *api.ParkedRequest) (*api.ParkedResponse, error) {
	return g.parked(ctx, r, r.Force, (*client.Client).RetryParked)
}

// DiscardParked implements api.TidelineServer.
func (g *Gateway) DiscardParked(ctx context.Context, r *api.ParkedRequest) (*api.ParkedResponse, error) {
	return g.parked(ctx, r, r.Force, (*client.Client).DiscardParked)
}

// parked makes a call for parked events. stated is as in a replacement.
func (g *Gateway) parked(ctx context.Context, r *api.ParkedRequest, stated bool, do func(*client.Client, context.Context, string, client.ParkedFilter) ([]*api.ParkedEvent, error)) (*api.ParkedResponse, error) {
	replaces := replacement{seen: r.Seen, stated: stated}
	return callFor(ctx, g, replaces.origin(), func(ctx context.Context, c *client.Client) (*api.ParkedResponse, error) {
		if r.Seen != nil && r.Stream == "" {
			return nil, badRequest("seen is a place in one stream's shard: give stream too")
		}
		filter := client.ParkedFilter{Stream: r.Stream, Offset: r.Offset}
		if replaces.isBare() && r.Stream == "" { // No one number can say what its caller has seen of every shard.
			events, err := c.Parked(ctx, r.Group, filter)
			if len(events) > 0 {
				return nil, mustName("stream set, once for each stream that Parked lists", nil)
			}
			return new(api.ParkedResponse), forbidden(err)
		}
		events, err := do(c, ctx, r.Group, filter)
		return &api.ParkedResponse{Events: events}, replaces.explain(forbidden(err))
	})
}
