package grpcclient

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

const (
	// renewalTry is how long one try at a renewal may take. The node gets half of that for the first.
	renewalTry = 2 * time.Second
	// renewalsGather is how long a renewal waits for those whose timers were set for the same moment.
	renewalsGather = time.Millisecond
)

type renewal struct {
	lease    *api.LeaseRequest
	deadline time.Time
	// doubtful is set once a try has had an unknown outcome.
	doubtful bool
	done     func(error)
}

// RenewAsync sends a renewal, and calls done with its outcome.
func (c *Client) RenewAsync(_ context.Context, service, instance string, incarnation uint64, done func(error)) error {
	lease := &api.LeaseRequest{Service: service, Instance: instance, Incarnation: incarnation}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.renewals = append(c.renewals, &renewal{lease: lease, deadline: time.Now().Add(c.config.Timeout), done: done})
	if len(c.renewals) == 1 {
		time.AfterFunc(renewalsGather, c.sendRenewals)
	}
	return nil
}

func (c *Client) sendRenewals() {
	c.mu.Lock()
	all := c.renewals
	c.renewals = nil
	c.mu.Unlock()
	for batch := range slices.Chunk(all, api.MaxManyRequests) {
		go c.renew(batch)
	}
}

// renew tries the client's node and its standby in turn, until each renewal has a final answer.
func (c *Client) renew(batch []*renewal) {
	for try := 0; len(batch) > 0; try++ {
		outcomes, err := c.tryRenewals(batch, try%2 == 1)
		var again []*renewal
		for i, r := range batch {
			failed := err
			if err == nil {
				failed = status.Error(codes.Code(outcomes[i].Code), outcomes[i].Message)
			}
			if !r.settle(failed, c.life.Err() != nil) {
				again = append(again, r)
			}
		}
		if batch = again; len(batch) > 0 {
			sleep(c.life, retryPause)
		}
	}
}

// settle takes the outcome of a try, and reports whether it is the last.
func (r *renewal) settle(err error, closed bool) bool {
	code := status.Code(err)
	r.doubtful = r.doubtful || !isRefusal(code)
	switch {
	case err == nil:
		r.done(nil)
	case !worthRepeating(code):
		r.done(failure(err, false)) // That the lease has ended is final, whatever became of earlier tries.
	case closed || time.Until(r.deadline) <= retryPause:
		r.done(failure(err, r.doubtful))
	default:
		return false
	}
	return true
}

func (c *Client) tryRenewals(batch []*renewal, atStandby bool) ([]*api.Outcome, error) {
	deadline := time.Now().Add(min(renewalTry, time.Until(batch[0].deadline)))
	v := c.standby.Load()
	if v == nil || !atStandby {
		waiting, cancel := context.WithDeadline(c.life, deadline)
		defer cancel()
		var err error
		if v, err = c.awaitVisit(waiting); err != nil {
			return nil, status.Error(codes.Aborted, err.Error())
		}
	}
	ctx, cancel := context.WithDeadline(v.ctx, deadline)
	defer cancel()
	request := &api.RenewManyRequest{TimeoutMs: uint32(max(time.Until(deadline).Milliseconds()/2, 1))}
	for _, r := range batch {
		request.Leases = append(request.Leases, r.lease)
	}
	answer, err := v.service.RenewMany(ctx, request)
	return answer.GetOutcomes(), err
}
