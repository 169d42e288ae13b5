package gateway

import (
	"context"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/request"
)

// A caller that is short of CPU sends its renewals late, with little of their deadline left or with the
// cancellation right behind. Each still shows that its holder lives, so dropping it would cost a live lease.

// leastRenewalTime is how long a renewal that has reached the gateway has to reach its writer, whatever its caller does.
const leastRenewalTime = 500 * time.Millisecond

// finishRenewals sends a call's renewals again if its time has run out too soon. Nobody hears their outcomes.
// A node that was frozen leaves them, since their holders may have died while they lay in its sockets.
func (g *Gateway) finishRenewals(ctx context.Context, t *tenant, arrived time.Time, leases ...*api.LeaseRequest) {
	deadline, hasDeadline := ctx.Deadline()
	if ctx.Err() == nil && (!hasDeadline || time.Now().Before(deadline)) {
		return
	}
	if frozen, _ := g.thaw.waited(thawFor); time.Since(arrived)+frozen >= leastRenewalTime {
		return
	}
	ctx, cancel := context.WithDeadline(context.Background(), arrived.Add(leastRenewalTime))
	defer cancel() // A renewal that has begun goes on until the deadline.
	done := func(error) { t.renewals.Add(-1) }
	for _, r := range leases[:min(len(leases), api.MaxManyRequests)] {
		c := client.OnBehalfOf(t.client, request.Origin{Revision: r.Revision})
		if t.renewals.Add(1) > maxRenewals || c.RenewAsync(ctx, r.Service, r.Instance, r.Incarnation, done) != nil {
			done(nil)
		}
	}
}
