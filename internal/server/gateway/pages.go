package gateway

import (
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/feed"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/guard"
)

// pageBytes is the size at which a message is cut. A stock gRPC client refuses one of over 4 MiB.
const pageBytes = 1 << 20

// DiscoverPages implements api.TidelineServer.
func (g *Gateway) DiscoverPages(r *api.DiscoverRequest, stream api.Tideline_DiscoverPagesServer) error {
	return guard.Gather(stream.Context(), func(request.Room) error {
		answer, err := g.Discover(stream.Context(), r) // It finds the call's room by itself.
		if err != nil {
			return err
		}
		listed := time.Now()
		answer.Instances, err = sendLeadingPages(answer.Instances, func(page []*api.Registration) error {
			return stream.Send(&api.DiscoverResponse{Instances: page})
		})
		if err != nil {
			return err
		}
		answer.StalenessMs += feed.StalenessNow(listed)
		return stream.Send(answer)
	})
}

// sendPages sends all but the last page of a snapshot, and leaves that in the event.
func sendPages(event *api.Event, asOf time.Time, send func(*api.Event) error) (err error) {
	if len(event.Instances)+len(event.Values) == 0 {
		return nil
	}
	event.Instances, err = sendLeadingPages(event.Instances, func(page []*api.Registration) error {
		return send(&api.Event{Type: api.Event_PAGE, Shard: event.Shard, Instances: page})
	})
	if err != nil {
		return err
	}
	event.Values, err = sendLeadingPages(event.Values, func(page []*api.Value) error {
		return send(&api.Event{Type: api.Event_PAGE, Shard: event.Shard, Values: page})
	})
	event.StalenessMs = feed.StalenessNow(asOf)
	return err
}

// sendLeadingPages cuts items into pages, sends all but the last, and returns that.
func sendLeadingPages[T interface{ SizeVT() int }](items []T, send func([]T) error) (last []T, err error) {
	first, bytes := 0, 0
	for i, item := range items {
		if bytes >= pageBytes {
			if err := send(items[first:i]); err != nil {
				return nil, err
			}
			first, bytes = i, 0
		}
		bytes += item.SizeVT()
	}
	return items[first:], nil
}
