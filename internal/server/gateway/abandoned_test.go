package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/tideline/api"
)

// A starved gateway's calls arrive as from a caller that is short of CPU.
type starved struct {
	*Gateway
	timeLeft  time.Duration
	cancelled bool
}

func (g starved) shorten(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, g.timeLeft)
	if g.cancelled {
		cancel()
	}
	return ctx, cancel
}

func (g starved) Renew(ctx context.Context, r *api.LeaseRequest) (*api.RenewResponse, error) {
	ctx, cancel := g.shorten(ctx)
	defer cancel()
	return g.Gateway.Renew(ctx, r)
}

func (g starved) RenewMany(ctx context.Context, r *api.RenewManyRequest) (*api.Outcomes, error) {
	ctx, cancel := g.shorten(ctx)
	defer cancel()
	return g.Gateway.RenewMany(ctx, r)
}

func TestARenewalReachesItsWriterThoughItsCallerHasGivenUpUnlessTheNodeWasFrozen(t *testing.T) {
	lease := &api.LeaseRequest{Service: "billing", Instance: "1", Incarnation: 1}
	calls := map[string]func(context.Context, api.TidelineClient){
		"Renew": func(ctx context.Context, c api.TidelineClient) { _, _ = c.Renew(ctx, lease) },
		"RenewMany": func(ctx context.Context, c api.TidelineClient) {
			_, _ = c.RenewMany(ctx, &api.RenewManyRequest{Leases: []*api.LeaseRequest{lease}})
		},
	}
	cases := map[string]struct {
		starved
		frozen time.Duration
		want   int64
	}{
		"in time":        {starved: starved{timeLeft: time.Second}, want: 1},
		"cancelled":      {starved: starved{timeLeft: time.Second, cancelled: true}, want: 1},
		"no time left":   {want: 1},
		"after a freeze": {frozen: time.Second},
	}
	for call, renew := range calls {
		for name, c := range cases {
			t.Run(call+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					writer := new(fakeQueue)
					g := c.starved
					g.Gateway = writer.gateway(t, unwrapped)
					g.thaw.mu.Lock()
					g.thaw.ranAt = time.Now().Add(-c.frozen)
					g.thaw.mu.Unlock()
					renew(t.Context(), serveInMemory(t, g))
					time.Sleep(time.Second)
					if got := writer.renewals.Load(); got != c.want {
						t.Errorf("the writer got %d renewals, want %d", got, c.want)
					}
				})
			})
		}
	}
}

// A hangingUp gateway's pipelines are cancelled just behind their first message.
type (
	hangingUp    struct{ *Gateway }
	hungUpStream struct {
		api.Tideline_RenewPipelineServer
		ctx    context.Context
		cancel context.CancelFunc
	}
)

func (g hangingUp) RenewPipeline(s api.Tideline_RenewPipelineServer) error {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	return g.Gateway.RenewPipeline(hungUpStream{s, ctx, cancel})
}

func (s hungUpStream) Context() context.Context { return s.ctx }

func (s hungUpStream) Recv() (*api.RenewManyRequest, error) {
	defer s.cancel()
	return s.Tideline_RenewPipelineServer.Recv()
}

func TestARenewalReachesItsWriterThoughItsPipelineIsCancelledJustBehindIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := new(fakeQueue)
		call, err := serveInMemory(t, hangingUp{writer.gateway(t, unwrapped)}).RenewPipeline(t.Context())
		check(t, err)
		check(t, call.Send(&api.RenewManyRequest{Leases: []*api.LeaseRequest{{Service: "billing", Instance: "1", Incarnation: 1}}}))
		time.Sleep(time.Second)
		if got := writer.renewals.Load(); got != 1 {
			t.Errorf("the writer got %d renewals", got)
		}
	})
}
