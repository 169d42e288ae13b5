package grpcclient

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// repeat makes a call until it has a final answer, at whichever node the client is with.
func repeat[Response any](ctx context.Context, c *Client, call func(context.Context, api.TidelineClient) (*Response, error)) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	doubtful := false
	for {
		v, err := c.awaitVisit(ctx)
		if err != nil {
			return nil, failure(err, doubtful)
		}
		try, endTry := context.WithDeadline(v.ctx, deadline)
		unhook := context.AfterFunc(ctx, endTry)
		response, err := call(try, v.service)
		unhook()
		endTry()
		if err == nil {
			return response, nil
		}
		code := status.Code(err)
		doubtful = doubtful || !isRefusal(code)
		left := v.ctx.Err() != nil
		if !worthRepeating(code) || (!left && !sleep(ctx, retryPause)) {
			return nil, failure(err, doubtful)
		}
	}
}

// RegisterOnce registers an instance, and leaves renewing it to the caller.
func (c *Client) RegisterOnce(ctx context.Context, in client.Instance, ifAbsent bool) (client.Ack, error) {
	request := &api.RegisterRequest{
		IfAbsent: ifAbsent, IdempotencyKey: c.newKey(),
		Registration: &api.Registration{
			Service: in.Service, Instance: in.Name, Endpoint: in.Endpoint, Meta: in.Meta, Draining: in.Draining,
			TtlMs: uint32(in.TTL.Milliseconds()),
		},
	}
	r, err := repeat(ctx, c, func(ctx context.Context, s api.TidelineClient) (*api.RegisterResponse, error) {
		for {
			r, err := s.Register(ctx, request)
			found := conflictIn(err)
			if found == nil || ifAbsent {
				return r, err
			}
			// The conflict speaks for every try with the key.
			request.Seen = &found.Seen
			request.IdempotencyKey = c.newKey()
		}
	})
	return toAck(r.GetWrite()), err
}

// conflictIn returns what a refused write found, or nil.
func conflictIn(err error) *api.Conflict {
	for _, detail := range status.Convert(err).Details() {
		if found, ok := detail.(*api.Conflict); ok {
			return found
		}
	}
	return nil
}

// Deregister needs no key, since it names one incarnation. If a repeat finds that
// incarnation gone, an earlier try may have removed it, so the outcome is unknown.
func (c *Client) Deregister(ctx context.Context, service, instance string, incarnation uint64) (client.Ack, error) {
	w, err := repeat(ctx, c, func(ctx context.Context, s api.TidelineClient) (*api.WriteResponse, error) {
		return s.Deregister(ctx, &api.LeaseRequest{Service: service, Instance: instance, Incarnation: incarnation})
	})
	return toAck(w), err
}

// Discover lists the live instances of a service.
func (c *Client) Discover(ctx context.Context, service string, o client.DiscoverOptions) (client.Listing, error) {
	r, err := repeat(ctx, c, func(ctx context.Context, s api.TidelineClient) (*api.DiscoverResponse, error) {
		return s.Discover(ctx, &api.DiscoverRequest{
			Source: &api.DiscoverRequest_Service{Service: service}, Meta: o.Meta, MaxStalenessMs: uint32(o.MaxStaleness.Milliseconds()),
		})
	})
	if err != nil {
		return client.Listing{}, err
	}
	shard, next, err := c.config.Cluster.Locate(client.Cursor(r.Cursor))
	staleness := toDuration(r.StalenessMs)
	return client.Listing{
		Instances: toInstances(r.Instances), Staleness: staleness,
		Shards: []client.ShardState{{Shard: shard, Next: next, Staleness: staleness}},
	}, err
}

// ReadLast returns a stream's newest events.
func (c *Client) ReadLast(ctx context.Context, stream string, count int, maxStaleness time.Duration) (client.Page, error) {
	r, err := repeat(ctx, c, func(ctx context.Context, s api.TidelineClient) (*api.ReadResponse, error) {
		return s.ReadLast(ctx, &api.ReadLastRequest{Stream: stream, Count: uint32(count), MaxStalenessMs: uint32(maxStaleness.Milliseconds())})
	})
	if err != nil {
		return client.Page{}, err
	}
	page := client.Page{Horizon: r.Horizon, More: r.More, Staleness: toDuration(r.StalenessMs)}
	for _, e := range r.Events {
		page.Events = append(page.Events, toEvent(e))
	}
	page.Shard, page.Next, err = c.config.Cluster.Locate(client.Cursor(r.Cursor))
	return page, err
}

func toDuration(ms uint64) time.Duration { return time.Duration(ms) * time.Millisecond }

func toAck(w *api.WriteResponse) client.Ack {
	return client.Ack{Shard: w.GetShard(), Epoch: w.GetEpoch(), Offset: w.GetOffset(), Writer: w.GetWriter(), WriterBoot: w.GetWriterBoot()}
}

func toInstance(r *api.Registration) client.Instance {
	return client.Instance{
		Service: r.Service, Name: r.Instance, Incarnation: r.Incarnation,
		Endpoint: r.Endpoint, Meta: r.Meta, Draining: r.Draining, Unheard: r.Unheard, TTL: toDuration(uint64(r.TtlMs)),
	}
}

func toInstances(registrations []*api.Registration) []client.Instance {
	instances := make([]client.Instance, len(registrations))
	for i, r := range registrations {
		instances[i] = toInstance(r)
	}
	return instances
}

var eventTypes = map[api.Event_Type]client.EventType{
	api.Event_APPENDED:     client.Appended,
	api.Event_REGISTERED:   client.Registered,
	api.Event_UPDATED:      client.Updated,
	api.Event_DEREGISTERED: client.Deregistered,
	api.Event_EXPIRED:      client.Expired,
	api.Event_SNAPSHOT:     client.Snapshot,
	api.Event_RESYNC:       client.Resync,
	api.Event_PROGRESS:     client.Progress,
}

func toEvent(e *api.Event) client.Event {
	event := client.Event{
		Type: eventTypes[e.Type], Shard: e.Shard, Epoch: e.Epoch, Offset: e.Offset,
		Name: e.Stream, Data: e.Data, Instances: toInstances(e.Instances),
	}
	if e.Registration != nil {
		event.Name, event.Instance = e.Registration.Service, new(toInstance(e.Registration))
	}
	return event
}
