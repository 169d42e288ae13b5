// Package gateway serves the public gRPC service of api/tideline.proto.
//
// It is an ordinary user of the Go client, dialled to the cluster like any other.
// That is all there is to "any node forwards": routing, retries without duplicates
// and resubscribing exist once, in the client, and the protocol knows nothing of
// this package. The price is a second hop, which the Go client's own users skip.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/server/guard"
)

// answerMargin is the most that is taken off a caller's deadline, so that it
// hears from us whether its write was refused, before it gives up by itself.
const answerMargin = 100 * time.Millisecond

var errStopping = errors.New("the node is stopping: call another")

// A Gateway implements api.TidelineServer.
type Gateway struct {
	api.UnimplementedTidelineServer
	config client.Config

	// inTouch reports whether the node runs, and hears most of the cluster.
	inTouch func() bool
	// circuits is nil until a call has found the cluster.
	circuits atomic.Pointer[breaker]

	watching   context.Context
	endWatches context.CancelFunc

	mu sync.Mutex
	// client is made by the first call, so an unused gateway holds no connection.
	client *client.Client
	closed bool
}

// New returns a Gateway that finds the cluster through the node at addr. Its client
// has the node's certificate, and so every right: package guard checks the callers'.
func New(addr string, dialer net.Dialer, asNode func() *tls.Config, inTouch func() bool) *Gateway {
	g := &Gateway{inTouch: inTouch, config: client.Config{
		Addrs: []string{addr},
		TLS:   asNode,
		Dial:  func(ctx context.Context, addr string) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) },

		MaxReadLastBytes: api.MaxReadLastBytes,
		// The guard bounds each caller's appends. A bound on all of them together would
		// let those that wait for one dead shard block the rest.
		MaxPendingBytes: math.MaxInt,
	}}
	g.watching, g.endWatches = context.WithCancel(context.Background())
	return g
}

// EndWatches sends watchers and pipelines to another node. Other calls may still finish.
func (g *Gateway) EndWatches() { g.endWatches() }

// Close fails the calls that remain.
func (g *Gateway) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.closed = true
	if g.client != nil {
		g.client.Close()
	}
}

func (g *Gateway) connect() (c *client.Client, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return nil, errStopping
	}
	if g.client == nil {
		g.client, err = client.New(g.config)
	}
	return g.client, err
}

// call runs one call's work, and gives its error a gRPC code.
func call[Response any](ctx context.Context, g *Gateway, work func(context.Context, *client.Client) (*Response, error)) (*Response, error) {
	c, err := g.connect()
	if err != nil {
		return nil, toStatus(ctx, err)
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(answerMargin, time.Until(deadline)/10)))
		defer cancel()
	}
	response, err := work(ctx, c)
	if err != nil {
		return nil, toStatus(ctx, err)
	}
	return response, nil
}

// chargePrefixWatch counts the subscription that a prefix watch has to each shard against
// its caller. The writers can't, since they see only the gateway. The error has a gRPC code.
func (g *Gateway) chargePrefixWatch(ctx context.Context, r *api.WatchRequest) error {
	if toSource(r).Prefix == nil {
		return nil
	}
	cluster, err := call(ctx, g, func(ctx context.Context, c *client.Client) (*client.Cluster, error) {
		cluster, err := c.Cluster(ctx)
		return &cluster, err
	})
	if err != nil {
		return err
	}
	return guard.HoldSubscriptions(ctx, cluster.Shards)
}

// write is callWrite for work that ends in one acknowledgement.
func (g *Gateway) write(ctx context.Context, name string, r sizedRequest, work func(context.Context, *client.Client) (client.Ack, error)) (*api.WriteResponse, error) {
	return callWrite(ctx, g, name, r, func(ctx context.Context, c *client.Client) (*api.WriteResponse, error) {
		ack, err := work(ctx, c)
		if err != nil {
			return nil, err
		}
		return fromAck(ack), nil
	})
}

// Status implements api.TidelineServer.
func (g *Gateway) Status(ctx context.Context, r *api.StatusRequest) (*api.StatusResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.StatusResponse, error) {
		s, err := c.Status(ctx)
		summary := overview.Summarize(s)
		if r.Shards {
			summary.ShardList = overview.Shards(s)
		}
		return summary, err
	})
}
