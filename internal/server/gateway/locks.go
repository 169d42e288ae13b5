package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/server/guard"
)

// longestLockWait keeps a call of Lock within the timeouts of most callers and proxies.
const longestLockWait = 3 * time.Second

// minTicketBytes turns away tickets that two callers might both choose. They would share one place.
const minTicketBytes = 16

// Lock implements api.TidelineServer. The gateway keeps nothing between calls, so each may go to another node.
func (g *Gateway) Lock(ctx context.Context, r *api.LockRequest) (*api.LockResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.LockResponse, error) { return lock(ctx, c, r) })
}

func lock(ctx context.Context, c *client.Client, r *api.LockRequest) (*api.LockResponse, error) {
	ttl := cmp.Or(duration(r.TtlMs), client.DefaultTTL)
	waiting, cancel := context.WithTimeout(ctx, min(ttl/3, longestLockWait))
	defer cancel()
	place, err := queueOrRenew(ctx, c, r, ttl)
	if err != nil {
		return nil, err
	}
	// This is not bounded by the wait, or a slow answer would tell a holder that it is none.
	queue, err := c.LockQueue(ctx, r.Lock)
	if err != nil && r.Token != 0 {
		// Its caller may be the holder. The place is renewed, so this is no refusal either.
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if err == nil && (len(queue) == 0 || queue[0].Token != place.Token) {
		err = c.AwaitTurn(waiting, r.Lock, place.Token)
	}
	if errors.Is(err, client.ErrNoLease) {
		return nil, err
	}
	// Whatever else has failed, the place exists, and only a caller who is told of it can give it up.
	if place.Held = err == nil; !place.Held {
		<-waiting.Done() // That caller calls again at once.
	}
	return place, nil
}

func queueOrRenew(ctx context.Context, c *client.Client, r *api.LockRequest, ttl time.Duration) (*api.LockResponse, error) {
	if r.Token != 0 {
		return &api.LockResponse{Ticket: r.Ticket, Token: r.Token}, c.Renew(ctx, api.QueueOf(r.Lock), r.Ticket, r.Token)
	}
	in, err := client.Contender(r.Lock, ttl, r.Value)
	if err != nil {
		return nil, err
	}
	options := client.RegisterOptions{Holder: in.Name}
	if r.Ticket != "" {
		if len(r.Ticket) < minTicketBytes {
			return nil, badRequest("a ticket without a token begins a new turn, so it must have 16 or more random characters")
		}
		// A call that outlasts its key must not replace the place, or the next in line would hold the lock too.
		in.Name, options = r.Ticket, client.RegisterOptions{Holder: r.Ticket, IdempotencyKey: r.Ticket, Replaces: new(uint64)}
	}
	ack, err := c.RegisterWith(ctx, in, options)
	return &api.LockResponse{Ticket: in.Name, Token: ack.Incarnation()}, err
}

// Unlock implements api.TidelineServer.
func (g *Gateway) Unlock(ctx context.Context, r *api.LockRequest) (*api.WriteResponse, error) {
	return g.Deregister(ctx, &api.LeaseRequest{Service: api.QueueOf(r.Lock), Instance: r.Ticket, Incarnation: r.Token})
}

// GetLock implements api.TidelineServer.
func (g *Gateway) GetLock(ctx context.Context, r *api.GetLockRequest) (*api.LockQueue, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.LockQueue, error) {
		queue, err := c.LockQueue(ctx, r.Lock)
		return fromQueue(queue), err
	})
}

// WatchLock implements api.TidelineServer.
func (g *Gateway) WatchLock(r *api.GetLockRequest, stream api.Tideline_WatchLockServer) error {
	return g.follow(stream.Context(), func(ctx context.Context, t *tenant) error {
		return guard.Gather(ctx, func(ctx context.Context) (failure error) {
			t.client.WatchLock(ctx, r.Lock)(func(queue []client.Holder, err error) bool {
				if failure = err; err == nil {
					failure = stream.Send(fromQueue(queue))
				}
				return failure == nil
			})
			return failure
		})
	})
}

func fromQueue(queue []client.Holder) *api.LockQueue {
	out := new(api.LockQueue)
	for _, h := range queue {
		out.Queue = append(out.Queue, &api.LockQueue_Holder{Token: h.Token, Value: h.Value})
	}
	return out
}
