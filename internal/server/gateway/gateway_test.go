package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/server/calls"
	"github.com/harborline/tideline/internal/server/guard"
)

func TestACallWithoutADeadlineGetsOneForAllItsSteps(t *testing.T) {
	g, _ := newGateway(t)
	pass, err := guard.New(true, guard.Limits{}).Admit("")
	check(t, err)
	kind := *calls.Of(api.Tideline_Status_FullMethodName)
	kind.Unary = func(ctx context.Context, _ api.TidelineServer, _ any) (any, error) {
		return call(ctx, g, func(ctx context.Context, _ *client.Client) (*api.StatusResponse, error) {
			if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > 30*time.Second {
				return nil, fmt.Errorf("the deadline is %v", deadline)
			}
			return new(api.StatusResponse), nil
		})
	}
	check(t, pass.Call(t.Context(), g, &kind, new(api.StatusRequest), func(any) {}))
}
