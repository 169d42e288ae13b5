package gateway

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
)

// SetTimer implements api.TidelineServer.
func (g *Gateway) SetTimer(ctx context.Context, r *api.SetTimerRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		fence, err := toFence(r.Fence)
		if err != nil {
			return client.Ack{}, err
		}
		o := client.TimerOptions{Headers: r.Headers, IfLast: (*client.Cursor)(r.IfLast), Fence: fence}
		switch when := r.When.(type) {
		case *api.SetTimerRequest_AtMs:
			return namingALoss(c.SetTimer(ctx, r.Stream, r.Id, time.UnixMilli(when.AtMs), r.Data, o))
		case *api.SetTimerRequest_AfterMs:
			delay := time.Duration(min(when.AfterMs, api.LongestTimerMs+1)) * time.Millisecond
			return namingALoss(c.SetTimerAfter(ctx, r.Stream, r.Id, delay, r.Data, o))
		}
		return client.Ack{}, badRequest("give at_ms or after_ms")
	})
}

// CancelTimer implements api.TidelineServer.
func (g *Gateway) CancelTimer(ctx context.Context, r *api.CancelTimerRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		fence, err := toFence(r.Fence)
		if err != nil {
			return client.Ack{}, err
		}
		return namingALoss(c.CancelTimer(ctx, r.Stream, r.Id, client.CancelOptions{IfLast: (*client.Cursor)(r.IfLast), Fence: fence}))
	})
}

// ListTimers implements api.TidelineServer.
func (g *Gateway) ListTimers(ctx context.Context, r *api.ListTimersRequest) (*api.ListTimersResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.ListTimersResponse, error) {
		if _, named := r.Source.(*api.ListTimersRequest_Stream); named && r.GetStream() == "" {
			return nil, badRequest("the stream's name is empty")
		}
		called := time.Now()
		page, err := c.ListTimers(ctx, client.TimerQuery{
			Prefix: r.GetPrefix(), Stream: r.GetStream(), After: r.After, Limit: int(r.Limit), IncludeUnsure: r.IncludeUnsure,
		})
		list := &api.ListTimersResponse{Next: page.Next, StalenessMs: feed.StalenessNow(called)}
		for _, t := range page.Timers {
			list.Timers = append(list.Timers, &api.Timer{
				Stream: t.Stream, Id: t.ID, AtMs: t.At.UnixMilli(), Data: t.Data, Headers: t.Headers, Revision: t.Revision, Unsure: t.Unsure,
			})
		}
		return list, err
	})
}
