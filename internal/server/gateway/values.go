package gateway

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// Put implements api.TidelineServer.
func (g *Gateway) Put(ctx context.Context, r *api.PutRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force || r.Revision != nil}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		fence, err := toFence(r.Fence)
		if err != nil {
			return client.Ack{}, err
		} else if r.Data == nil {
			return client.Ack{}, badRequest("give a value or a text, which may be empty")
		}
		return namingALoss(c.Put(ctx, r.Key, append(r.GetValue(), r.GetText()...), client.PutOptions{IfRevision: r.Revision, Fence: fence}))
	})
}

// Delete implements api.TidelineServer.
func (g *Gateway) Delete(ctx context.Context, r *api.DeleteRequest) (*api.WriteResponse, error) {
	return g.replace(ctx, replacement{seen: r.Seen, stated: r.Force || r.Revision != nil}, func(ctx context.Context, c *client.Client) (client.Ack, error) {
		fence, err := toFence(r.Fence)
		if err != nil {
			return client.Ack{}, err
		}
		return namingALoss(c.Delete(ctx, r.Key, client.PutOptions{IfRevision: r.Revision, Fence: fence}))
	})
}

// namingALoss tells a refusal that only an operator can end from one that is worth repeating.
func namingALoss(ack client.Ack, err error) (client.Ack, error) {
	if errors.Is(err, client.ErrRefused) && errors.Is(err, client.ErrLost) {
		err = status.Error(codes.DataLoss, err.Error())
	}
	return ack, err
}

// Get implements api.TidelineServer.
func (g *Gateway) Get(ctx context.Context, r *api.GetRequest) (*api.Value, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.Value, error) {
		v, err := c.Get(ctx, r.Key)
		return fromValues(v)[0], err
	})
}

// ListValues implements api.TidelineServer.
func (g *Gateway) ListValues(ctx context.Context, r *api.ListValuesRequest) (*api.Values, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.Values, error) {
		list := c.Values
		if r.IncludeUnsure {
			list = c.ValuesWithUnsure
		}
		values, err := list(ctx, r.Prefix)
		return &api.Values{Values: fromValues(values...)}, err
	})
}

func fromValues(values ...client.Value) (out []*api.Value) {
	for _, v := range values {
		out = append(out, &api.Value{Key: v.Key, Value: v.Data, Revision: v.Revision, Unsure: v.Unsure})
	}
	return out
}
