package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/server/guard"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start serves a gateway to a cluster with one shard, and returns its breaker too.
// Look-ups never reach the nodes, so they wait as they would behind others on a congested connection.
func start(t *testing.T) (context.Context, api.TidelineClient, *breaker) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Nodes: 3, Shards: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	g := New(cluster.Addrs()[0], net.Dialer{}, nil, func() bool { return true })
	t.Cleanup(g.Close)
	dial := g.config.Dial
	g.config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return &withoutLookups{conn}, nil
	}
	c, err := g.connect()
	check(t, err)
	b, err := g.breaker(ctx, c)
	check(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	open := guard.New(true, guard.Limits{})
	server := grpc.NewServer(open.ServerOptions()...)
	api.RegisterTidelineServer(server, g)
	go server.Serve(open.Listen(listener))
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return ctx, api.NewTidelineClient(conn), b
}

// withoutLookups is a session's connection that drops its look-ups. A write that is not
// made of whole frames passes unchanged.
type withoutLookups struct{ net.Conn }

func (c *withoutLookups) Write(p []byte) (int, error) {
	var kept []byte
	for rest := p; len(rest) > 0; {
		payload, after, err := frame.Cut(rest, len(p))
		if err != nil || len(after) == len(rest) {
			return c.Conn.Write(p)
		}
		var r api.Request
		if err := r.UnmarshalVT(payload); err != nil {
			return 0, err
		}
		if r.Lookup == nil {
			kept = append(kept, rest[:len(rest)-len(after)]...)
		}
		rest = after
	}
	_, err := c.Conn.Write(kept)
	return len(p), err
}

// trip makes the shard seem silent, with no allowance left.
func (b *breaker) trip() {
	c := &b.shards[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.probing, c.since = true, time.Now().Add(-silentAfter)
	b.allowance.TryAcquire(silentAllowance)
}

func TestAProbeDoesNotWaitBehindLookUps(t *testing.T) {
	ctx, _, b := start(t)
	answered := make(chan struct{})
	go func() {
		b.probe(0)
		close(answered)
	}()
	select {
	case <-answered:
	case <-ctx.Done():
		t.Error("a healthy shard seems silent")
	}
}

func TestTheBreakerNeverRefusesARenewal(t *testing.T) {
	ctx, g, b := start(t)
	registered, err := g.Register(ctx, &api.RegisterRequest{Registration: &api.Registration{Service: "web", Instance: "a", TtlMs: 600_000}})
	check(t, err)
	lease := &api.LeaseRequest{Service: "web", Instance: "a", Incarnation: registered.Incarnation}
	b.trip()

	// UNKNOWN is a renewal that was sent, and ran out of its short deadline on a busy machine.
	sent := func(code codes.Code) bool { return code == codes.OK || code == codes.Unknown }
	if _, err := g.Renew(ctx, lease); !sent(status.Code(err)) {
		t.Errorf("a renewal got %v", err)
	}
	many, err := g.RenewMany(ctx, &api.RenewManyRequest{Leases: []*api.LeaseRequest{lease}})
	check(t, err)
	if outcome := many.Outcomes[0]; !sent(codes.Code(outcome.Code)) {
		t.Errorf("a renewal in a pipeline got %v", outcome)
	}

	// If the shard is dead, such a renewal must soon give its room to those for other shards.
	renewing, finish := b.admitRenewal(ctx, lease.Service)
	defer finish(nil)
	if deadline, _ := renewing.Deadline(); time.Until(deadline) > silentAfter {
		t.Errorf("a renewal may wait for %v", time.Until(deadline))
	}
}

func TestTheBreakerCallsOnlyAWriteWithoutAKeyRefused(t *testing.T) {
	ctx, g, b := start(t)
	b.trip()
	for key, want := range map[string]codes.Code{"": codes.Aborted, "k": codes.Unavailable} {
		request := &api.AppendRequest{Stream: "orders", Events: [][]byte{{1}}, IdempotencyKey: key}
		if _, err := g.Append(ctx, request); status.Code(err) != want {
			t.Errorf("an append with the key %q got %v", key, err)
		}
		registration := &api.RegisterRequest{Registration: &api.Registration{Service: "web", Instance: "a"}, IdempotencyKey: key}
		if _, err := g.Register(ctx, registration); status.Code(err) != want {
			t.Errorf("a registration with the key %q got %v", key, err)
		}
		pipeline, err := g.AppendPipeline(ctx)
		check(t, err)
		check(t, pipeline.Send(&api.AppendManyRequest{Appends: []*api.AppendRequest{request}}))
		var message *api.Outcomes
		for len(message.GetOutcomes()) == 0 {
			message, err = pipeline.Recv()
			check(t, err)
		}
		if outcome := message.Outcomes[0]; codes.Code(outcome.Code) != want {
			t.Errorf("an append in a pipeline with the key %q got %v", key, outcome)
		}
	}
}
