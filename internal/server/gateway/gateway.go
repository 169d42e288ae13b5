// Package gateway serves the public gRPC service of api/tideline.proto.
//
// It translates each call into one of the Go client, so that routing, retries without
// duplicates and resubscribing exist once. Each token has a client of its own (tenants.go),
// whose one session is with this node, in memory, under that token's rights and budgets.
// The node forwards what other nodes must answer, as it would for any client.
package gateway

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/request"
	"github.com/harborline/tideline/internal/server/guard"
)

// answerMargin is the most that is taken off a caller's deadline, so that it
// hears from us whether its write was refused, before it gives up by itself.
const answerMargin = 100 * time.Millisecond

var errStopping = errors.New("the node is stopping: call another")

// A Gateway implements api.TidelineServer.
type Gateway struct {
	api.UnimplementedTidelineServer
	// DialNode connects to another member's port, for gRPC. It must be set before the first call.
	DialNode func(ctx context.Context, addr string) (net.Conn, error)
	// ClusterVersion returns that of the node's map, or 0. It may be replaced before the first call.
	ClusterVersion func() api.ClusterVersion
	// NoteMessage counts a message of appends, and returns the node's spacing. It may be replaced before the first call.
	NoteMessage func() time.Duration
	// NewCounter returns what counts the appends in each of one pipeline's messages. It may be replaced before the first call.
	NewCounter func() func(appends int, firstShard uint32)
	// Standbys may be replaced before the first call.
	Standbys *Standbys

	addr string
	dial func(*guard.Pass) clientcore.LocalConn
	// reach says what the node can do for its callers now.
	reach func() node.Reach

	watching, stopping context.Context
	endWatches, stop   context.CancelFunc
	keeping            sync.WaitGroup
	thaw               thaw
	callers            callers

	mu      sync.Mutex
	tenants map[*guard.Pass]*tenant
}

// New returns the Gateway of the node at addr. dial begins a session with that node.
func New(addr string, dial func(*guard.Pass) clientcore.LocalConn, reach func() node.Reach) *Gateway {
	g := &Gateway{addr: addr, dial: dial, reach: reach, tenants: map[*guard.Pass]*tenant{}, Standbys: new(Standbys)}
	g.ClusterVersion = func() api.ClusterVersion { return 0 }
	g.NoteMessage = func() time.Duration { return 0 }
	g.NewCounter = func() func(int, uint32) { return func(int, uint32) {} }
	g.watching, g.endWatches = context.WithCancel(context.Background())
	g.stopping, g.stop = context.WithCancel(context.Background())
	g.thaw.ranAt = time.Now()
	g.keeping.Go(func() { g.thaw.watch(g.stopping) })
	return g
}

// EndWatches sends watchers and pipelines to another node. Other calls may still finish.
func (g *Gateway) EndWatches() { g.endWatches() }

// Close fails the calls that remain.
func (g *Gateway) Close() {
	g.mu.Lock()
	g.stop()
	g.mu.Unlock()
	g.keeping.Wait()
}

// call runs one call's work, and gives its error a gRPC code.
func call[Response any](ctx context.Context, g *Gateway, work func(context.Context, *client.Client) (*Response, error)) (*Response, error) {
	return callFor(ctx, g, request.Origin{}, work)
}

// callFor is call with what its caller has said of itself.
func callFor[Response any](ctx context.Context, g *Gateway, origin request.Origin, work func(context.Context, *client.Client) (*Response, error)) (*Response, error) {
	return callAs(ctx, g, func(ctx context.Context, t *tenant) (*Response, error) {
		origin.Room = guard.RoomOf(ctx)
		return work(ctx, client.OnBehalfOf(t.client, origin))
	})
}

// callAs is call for work that needs more of its tenant than the client.
func callAs[Response any](ctx context.Context, g *Gateway, work func(context.Context, *tenant) (*Response, error)) (*Response, error) {
	t, err := g.enter(ctx)
	if err != nil {
		return nil, toStatus(err)
	}
	defer g.leave(t)
	deadline, ok := ctx.Deadline()
	if !ok { // Each of the call's steps would otherwise have that long.
		deadline = time.Now().Add(longestTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-min(answerMargin, time.Until(deadline)/10)))
	defer cancel()
	response, err := work(ctx, t)
	if err != nil {
		return nil, toStatus(err)
	}
	return response, nil
}

// write is call for work that ends in one acknowledgement.
func (g *Gateway) write(ctx context.Context, work func(context.Context, *client.Client) (client.Ack, error)) (*api.WriteResponse, error) {
	return call(ctx, g, func(ctx context.Context, c *client.Client) (*api.WriteResponse, error) {
		ack, err := work(ctx, c)
		if err != nil {
			return nil, err
		}
		return fromAck(ack), nil
	})
}

// freeSurveys is how many of a token's calls of Status need no room. An operator needs those most when there is none.
const freeSurveys = 2

// Status implements api.TidelineServer.
func (g *Gateway) Status(ctx context.Context, r *api.StatusRequest) (*api.StatusResponse, error) {
	return callAs(ctx, g, func(ctx context.Context, t *tenant) (_ *api.StatusResponse, err error) {
		var s client.Status
		survey := func(room request.Room) (err error) {
			s, err = client.OnBehalfOf(t.client, request.Origin{Room: room}).Status(ctx)
			return err
		}
		defer t.surveys.Add(-1)
		if t.surveys.Add(1) <= freeSurveys {
			err = survey(nil)
		} else {
			err = guard.Gather(ctx, survey)
		}
		summary := overview.Summarize(s)
		if r.Shards {
			summary.ShardList = overview.Shards(s)
		}
		return summary, err
	})
}

// Follow is follow for a protocol that needs only the client of the call's token.
func (g *Gateway) Follow(ctx context.Context, work func(context.Context, *client.Client) error) error {
	return g.follow(ctx, func(ctx context.Context, t *tenant) error { return work(ctx, t.client) })
}

// follow runs a call with many answers, until the node sends its watchers elsewhere.
func (g *Gateway) follow(ctx context.Context, work func(context.Context, *tenant) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.watching, cancel)()
	t, err := g.enter(ctx)
	if err == nil {
		defer g.leave(t)
		err = work(ctx, t)
	}
	if g.watching.Err() != nil {
		err = errStopping
	}
	return toStatus(err)
}
