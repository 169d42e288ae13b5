package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/feed"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/guard"
)

// longestLockWait keeps a call of Lock within the timeouts of most callers and proxies.
const longestLockWait = 3 * time.Second

// minTicketBytes turns away tickets that two callers might both choose. They would share one place.
const minTicketBytes = 16

var errOtherTTL = badRequest("this place began with another ttl_ms: give the same, or none")

// Lock implements api.TidelineServer. The gateway keeps nothing between calls, so each may go to another node.
func (g *Gateway) Lock(ctx context.Context, r *api.LockRequest) (*api.LockResponse, error) {
	return callAs(ctx, g, func(ctx context.Context, t *tenant) (*api.LockResponse, error) {
		line, leave := t.locks.enter(t.client, guard.PassOf(ctx).Account, r.Lock)
		defer leave()
		return lock(ctx, line, r)
	})
}

func lock(ctx context.Context, line *lockLine, r *api.LockRequest) (*api.LockResponse, error) {
	called, ttl := time.Now(), cmp.Or(duration(r.TtlMs), client.DefaultTTL)
	answer, err := queueOrRenew(ctx, line.client, r, ttl)
	if err != nil {
		return nil, err
	}
	looking, looked := context.WithCancel(ctx)
	if r.Token != 0 && r.TtlMs == 0 {
		go keepPlace(looking, line.client, r)
	}
	place, unknown := line.find(ctx, answer.Token, ttl/3)
	if looked(); r.TtlMs != 0 && place.token != 0 && place.ttl != ttl {
		return nil, errOtherTTL // The writer is of a release that doesn't check.
	}
	if unknown != nil && r.Token != 0 {
		// Its caller may be the holder. The place is renewed, so this is no refusal either.
		return nil, status.Errorf(codes.Unavailable, "the place is renewed, but the queue could not be read: %v", unknown)
	}
	ttl = cmp.Or(place.ttl, ttl)
	waiting, cancel := context.WithDeadline(ctx, called.Add(min(ttl/3, longestLockWait)))
	defer cancel()
	if place.token != 0 && !place.first && line.awaitTurn(waiting, answer.Token) {
		place, unknown = line.find(waiting, answer.Token, longestLockWait)
	}
	if unknown == nil && place.token == 0 {
		return nil, fmt.Errorf("%w, while it waited for the lock %q", client.ErrNoLease, r.Lock)
	}
	// Whatever else has failed, the place exists, and only a caller who is told of it can give it up.
	if answer.Held = place.first; !answer.Held {
		<-waiting.Done() // That caller calls again at once.
	}
	return answer, nil
}

// keepPlace renews a place whose TTL is not known yet as often as the shortest needs, until ctx ends.
func keepPlace(ctx context.Context, c *client.Client, r *api.LockRequest) {
	for due := time.Tick(api.MinTTL / 3); ; {
		select {
		case <-ctx.Done():
			return
		case <-due:
			_ = renewPlace(ctx, c, r) // The look-up says whether the place has ended.
		}
	}
}

func renewPlace(ctx context.Context, c *client.Client, r *api.LockRequest) error {
	err := client.OnBehalfOf(c, request.Origin{TTLMs: r.TtlMs}).Renew(ctx, api.QueueOf(r.Lock), r.Ticket, r.Token)
	if errors.Is(err, client.ErrConflict) {
		return errOtherTTL
	}
	return err
}

func queueOrRenew(ctx context.Context, c *client.Client, r *api.LockRequest, ttl time.Duration) (*api.LockResponse, error) {
	if r.Token != 0 {
		return &api.LockResponse{Ticket: r.Ticket, Token: r.Token}, renewPlace(ctx, c, r)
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
		state, err := c.LockState(ctx, r.Lock)
		return fromLockState(state), err
	})
}

// WatchLock implements api.TidelineServer.
func (g *Gateway) WatchLock(r *api.GetLockRequest, stream api.Tideline_WatchLockServer) error {
	return g.follow(stream.Context(), func(ctx context.Context, t *tenant) error {
		return guard.Gather(ctx, func(room request.Room) error {
			c := client.OnBehalfOf(t.client, request.Origin{Room: room})
			return watchQueue(ctx, c, guard.PassOf(ctx).Account, r.Lock, func(state client.LockState) error {
				return stream.Send(fromLockState(state))
			})
		})
	})
}

func fromLockState(state client.LockState) *api.LockQueue {
	out := &api.LockQueue{StalenessMs: feed.StalenessNow(state.AsOf), ExpiryHeldReason: string(state.ExpiryHeldReason)}
	for _, h := range state.Queue {
		out.Queue = append(out.Queue, &api.LockQueue_Holder{Token: h.Token, Value: h.Value})
	}
	return out
}
