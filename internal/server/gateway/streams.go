package gateway

import (
	"context"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// ListStreams implements api.TidelineServer.
func (g *Gateway) ListStreams(ctx context.Context, r *api.ListStreamsRequest) (*api.ListStreamsResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.ListStreamsResponse, error) {
		page, err := c.ListStreams(ctx, r.Prefix, r.After, int(r.Limit))
		list := &api.ListStreamsResponse{Next: page.Next}
		for _, s := range page.Streams {
			list.Streams = append(list.Streams, &api.StreamInfo{Stream: s.Name, Last: string(s.Last), Offset: s.Offset, TimeMs: client.Event{Time: s.Time}.UnixMs(), Unsure: s.Unsure})
		}
		return list, err
	})
}

// TrimStream implements api.TidelineServer.
func (g *Gateway) TrimStream(ctx context.Context, r *api.TrimStreamRequest) (*api.WriteResponse, error) {
	return g.write(ctx, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.TrimStream(ctx, r.Stream, client.Cursor(r.Before))
	})
}

// DeleteStream implements api.TidelineServer.
func (g *Gateway) DeleteStream(ctx context.Context, r *api.DeleteStreamRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force || r.IfLast != nil}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		return c.DeleteStream(ctx, r.Stream, (*client.Cursor)(r.IfLast))
	})
}
