package grpcclient

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
)

const (
	// checkEvery is how often a standby is asked whether it is well. It has checkPatience to answer.
	checkEvery, checkPatience = 2 * time.Second, time.Second
	// The pause after a dial doubles between these while no standby lasts.
	shortestRest, longestRest = 20 * time.Millisecond, 10 * time.Second
)

var (
	errTakenOver = errors.New("another node has taken over")
	errSameNode  = errors.New("the connection has reached the client's own node")
)

// A way is a connection to the node at some place in the client's order.
type way struct {
	conn  *grpc.ClientConn
	place int
}

// keepStandby keeps a connection to another node than own, until ctx ends or that node says to take over.
// It returns the connection that the client should use next, or none.
func (c *Client) keepStandby(ctx context.Context, from int, own string) (next way, err error) {
	for place, rest := from+1, shortestRest; ctx.Err() == nil; place++ {
		if place%len(c.order) == from%len(c.order) && len(c.order) > 1 {
			continue
		}
		w, err := c.dial(place)
		if err != nil {
			return way{}, err
		}
		began := time.Now()
		if err = c.check(ctx, w, own); err == nil {
			err = c.standBy(ctx, w, own)
			if err == errTakenOver || ctx.Err() != nil {
				return w, err
			}
		}
		w.conn.Close()
		if time.Since(began) > checkEvery {
			rest = shortestRest
		}
		sleep(ctx, rest)
		rest = min(2*rest, longestRest)
	}
	return way{}, ctx.Err()
}

// standBy returns once the standby has failed, or says to take over.
func (c *Client) standBy(ctx context.Context, w way, own string) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	c.standby.Store(&visit{ctx: ctx, service: api.NewTidelineClient(w.conn)})
	defer c.standby.Store(nil)
	go func() {
		// After any other end, as at a node of release 0.4.0, the connection is still worth keeping.
		for hearsTakeOver(ctx, w, &api.StandbyRequest{Node: own}, 2) {
			if left := c.leftAt.Load(); left == nil || time.Since(*left) >= settledAfter {
				end(errTakenOver)
			}
		}
	}()
	for sleep(ctx, checkEvery) {
		if err := c.check(ctx, w, own); err != nil {
			end(err)
		}
	}
	return context.Cause(ctx)
}

// check sends an empty batch of renewals, whose answer names the node.
func (c *Client) check(ctx context.Context, w way, own string) error {
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	call, err := api.NewTidelineClient(w.conn).RenewPipeline(ctx)
	if err != nil {
		return err
	}
	_ = call.Send(new(api.RenewManyRequest)) // Recv learns why it has failed.
	_ = call.CloseSend()
	first, err := call.Recv()
	switch {
	case err != nil:
		return err
	case first.CutOff:
		return errCutOff
	case own != "" && first.Node == own:
		return errSameNode
	}
	return nil
}

// look compares the client's node with another, and returns a connection to that if the client should move.
func (c *Client) look(ctx context.Context, place int, request *api.StandbyRequest) (way, bool) {
	w, err := c.dial(place)
	if err != nil {
		return way{}, false
	}
	ctx, cancel := context.WithTimeout(ctx, checkPatience)
	defer cancel()
	if !hearsTakeOver(ctx, w, request, 1) {
		w.conn.Close()
		return way{}, false
	}
	return w, true
}

// hearsTakeOver reads up to so many answers of a call of Standby.
func hearsTakeOver(ctx context.Context, w way, request *api.StandbyRequest, answers int) bool {
	call, err := api.NewTidelineClient(w.conn).Standby(ctx)
	if err != nil || call.Send(request) != nil {
		return false
	}
	for range answers {
		if answer, err := call.Recv(); err != nil || answer.TakeOver {
			return err == nil
		}
	}
	return false
}
