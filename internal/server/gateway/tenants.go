package gateway

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/server/guard"
)

// idleAfter is how long a tenant outlives its last call. It is longer than longestTimeout,
// so that the requests of a pipeline that has ended are over by then.
const idleAfter = time.Minute

// A tenant is what the gateway holds for one token that has calls under way, or lately had.
// So there are no more of them than there are tokens.
type tenant struct {
	client *client.Client
	// renewals counts those in flight in all its pipelines.
	renewals atomic.Int64
	// waitingBytes is the size of their messages that wait for room at a stalled shard.
	waitingBytes atomic.Int64
	// surveys counts its calls of Status.
	surveys atomic.Int64
	// members has a *member for each of its calls of Consume, by name.
	members  sync.Map
	locks    lockLines
	gateways otherGateways

	// The gateway's lock guards the rest.
	calls int
	// used is set by each call, and cleared by each look at whether it is idle.
	used bool
}

// enter returns the tenant of a call's token. The call must leave it when it ends.
func (g *Gateway) enter(ctx context.Context) (*tenant, error) { return g.enterAs(guard.PassOf(ctx)) }

func (g *Gateway) enterAs(pass *guard.Pass) (*tenant, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.stopping.Err() != nil {
		return nil, errStopping
	}
	t := g.tenants[pass]
	if t == nil {
		c, err := client.NewLocal(client.Config{
			Addrs: []string{g.addr}, MaxReadLastBytes: api.MaxReadLastBytes,
			MaxPendingBytes: math.MaxInt, // The guard bounds the token's appends.
		}, func() clientcore.LocalConn { return g.dial(pass) })
		if err != nil {
			return nil, err
		}
		t = &tenant{client: c}
		g.tenants[pass] = t
		g.keeping.Go(func() { g.keep(pass, t) })
	}
	t.calls++
	return t, nil
}

func (g *Gateway) leave(t *tenant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	t.calls--
	t.used = true
}

// keep ends a tenant once it is idle, its token is revoked, or the gateway is closed.
func (g *Gateway) keep(pass *guard.Pass, t *tenant) {
	life, release := pass.Begin(g.stopping)
	defer release()
	defer t.client.Close()
	defer t.gateways.close()
	look := time.NewTicker(idleAfter)
	defer look.Stop()
	for {
		select {
		case <-look.C:
		case <-life.Done():
		}
		if g.forget(pass, t, life.Err() != nil) {
			return
		}
	}
}

// forget removes a tenant if it is idle or has ended, and reports whether it did.
func (g *Gateway) forget(pass *guard.Pass, t *tenant, ended bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !ended && (t.used || t.calls > 0) {
		t.used = false
		return false
	}
	delete(g.tenants, pass)
	return true
}
