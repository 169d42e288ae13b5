package gateway

import (
	"time"
	"unicode/utf8"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
	"github.com/harborline/tideline/internal/server/guard"
)

// Functions named "to" make the client's types, and "from" the service's.

var eventTypes = map[client.EventType]api.Event_Type{
	client.Appended:      api.Event_APPENDED,
	client.Registered:    api.Event_REGISTERED,
	client.Updated:       api.Event_UPDATED,
	client.Deregistered:  api.Event_DEREGISTERED,
	client.Expired:       api.Event_EXPIRED,
	client.Snapshot:      api.Event_SNAPSHOT,
	client.Resync:        api.Event_RESYNC,
	client.ValuePut:      api.Event_VALUE_PUT,
	client.ValueDeleted:  api.Event_VALUE_DELETED,
	client.StreamDeleted: api.Event_STREAM_DELETED,
	client.Progress:      api.Event_PROGRESS,
}

func duration(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }

func toSource(r *api.WatchRequest) feed.Source {
	switch source := r.Source.(type) {
	case *api.WatchRequest_Stream:
		return feed.Source{Stream: &source.Stream}
	case *api.WatchRequest_Streams:
		return feed.Source{Streams: &source.Streams}
	case *api.WatchRequest_Service:
		return feed.Source{Service: &source.Service}
	case *api.WatchRequest_Prefix:
		return feed.Source{Prefix: &source.Prefix}
	case *api.WatchRequest_Values:
		return feed.Source{Values: &source.Values}
	case *api.WatchRequest_Shard:
		return feed.Source{Shard: &source.Shard}
	}
	return feed.Source{}
}

func toSubset(s *api.Subset) client.Subset {
	return client.Subset{Key: s.GetKey(), Size: int(s.GetSize())}
}

func toInstance(r *api.Registration) client.Instance {
	in := client.Instance{
		Service: r.GetService(), Name: r.GetInstance(), Incarnation: r.GetIncarnation(), Revision: r.GetRevision(),
		Endpoint: r.GetEndpoint(), Meta: r.GetMeta(), Draining: r.GetDraining(), TTL: duration(r.GetTtlMs()),
	}
	if r != nil && r.LingerMs != nil {
		in.Linger = new(duration(*r.LingerMs))
	}
	return in
}

func fromInstance(in client.Instance) *api.Registration {
	r := &api.Registration{
		Service: in.Service, Instance: in.Name, Incarnation: in.Incarnation, Revision: in.Revision,
		Endpoint: in.Endpoint, Meta: in.Meta, Draining: in.Draining, TtlMs: uint32(in.TTL.Milliseconds()),
		Drained: in.Drained, Unheard: in.Unheard, Lock: in.Lock, HeardAmong: in.HeardAmong, MarkedAt: in.MarkedAt,
	}
	if in.Linger != nil {
		r.LingerMs = new(uint32(in.Linger.Milliseconds()))
	}
	return r
}

func fromInstances(instances []client.Instance) []*api.Registration {
	registrations := make([]*api.Registration, len(instances))
	for i, in := range instances {
		registrations[i] = fromInstance(in)
	}
	return registrations
}

func fromAck(a client.Ack) *api.WriteResponse {
	return &api.WriteResponse{Shard: a.Shard, Epoch: a.Epoch, Offset: a.Offset, Cursor: string(a.Cursor()), Writer: a.Writer, WriterBoot: a.WriterBoot, Revision: a.Revision}
}

func fromConflict(e *client.ConflictError) *api.Conflict {
	conflict := &api.Conflict{Revision: e.Revision, Incarnation: e.Incarnation, FencingToken: e.FencingToken, Seen: e.Seen}
	if len(e.Cursor) <= guard.MaxDetailBytes && utf8.ValidString(string(e.Cursor)) {
		conflict.Cursor = string(e.Cursor)
	}
	if e.Instance != nil {
		conflict.Registration = fromInstance(*e.Instance)
	}
	return conflict
}

func fromEvent(e client.Event, cursor client.Cursor) *api.Event {
	event := &api.Event{
		Type: eventTypes[e.Type], Cursor: string(cursor), Shard: e.Shard, Epoch: e.Epoch, Offset: e.Offset,
		Instances: fromInstances(e.Instances), Values: fromValues(e.Values...), StalenessMs: feed.Millis(e.Staleness),
		ExpiryHeld: e.ExpiryHeld, ExpiryHeldReason: string(e.ExpiryHeldReason), Unsure: e.Unsure,
	}
	if e.Type == client.Appended || e.Type == client.StreamDeleted {
		event.Stream, event.Data, event.TimeMs, event.Headers = e.Name, e.Data, e.UnixMs(), e.Headers
	}
	if e.Attempt > 0 {
		event.Attempt = new(uint32(e.Attempt))
	}
	if e.WasParked {
		event.WasParked = new(true)
	}
	if e.Instance != nil {
		event.Registration = fromInstance(*e.Instance)
	}
	if !e.AsOf.IsZero() {
		event.StalenessMs = feed.StalenessNow(e.AsOf) // A large snapshot takes a while to convert.
	}
	return event
}

// asOfMillis dates an event from the start of its call, which its reader can place
// on its own clock. It errs early, since the two clocks may differ in rate by 0.1%.
func asOfMillis(asOf, called time.Time) int64 {
	since := asOf.Sub(called)
	return (since - since.Abs()/1000).Milliseconds() - 1
}

func fromPage(p client.Page, err error) (*api.ReadResponse, error) {
	if err != nil {
		return nil, err
	}
	response := &api.ReadResponse{
		Cursor: string(p.Cursor()), More: p.More, Horizon: p.Horizon, StartMayBeTrimmed: p.StartMayBeTrimmed,
		ThinnedBelow: p.ThinnedBelow, Last: string(p.Last),
	}
	for _, e := range p.Events {
		response.Events = append(response.Events, fromEvent(e, e.Cursor()))
	}
	response.StalenessMs = feed.StalenessNow(p.AsOf)
	return response, nil
}

func fromListing(l client.Listing, err error) (*api.DiscoverResponse, error) {
	if err != nil {
		return nil, err
	}
	return &api.DiscoverResponse{
		Instances: fromInstances(l.Instances), Cursor: string(l.Cursor()), StalenessMs: feed.StalenessNow(l.AsOf),
		MissingShards: l.Missing, ExpiryHeld: l.ExpiryHeld, ExpiryHeldReason: string(l.ExpiryHeldReason),
		OnlyChanges: l.OnlyChanges, Removed: l.Removed,
	}, nil
}
