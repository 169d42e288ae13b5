package gateway

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/session"
)

// A slowConn's node has two shards, and answers no write to "orders" before a certain time.
type slowConn struct {
	fakeConn
	until time.Time
}

func (c slowConn) Send(r *api.Request) {
	switch wait := time.Until(c.until); {
	case r.Hello != nil:
		c.answers <- &api.Response{Id: r.Id, Routes: &api.Routes{
			Cluster: 1, Version: 1, ShardCount: 2, MaxEventBytes: 1, Nodes: []string{nodeAddr},
			Shards: []*api.Route{{Epoch: 1, Replicas: []uint32{0}}, {Shard: 1, Epoch: 1, Replicas: []uint32{0}}},
		}}
	case r.Write.GetName() == "orders" && wait > 0:
		time.AfterFunc(wait, func() { c.fakeConn.Send(r) })
	default:
		c.fakeConn.Send(r)
	}
}

// openAppends opens a pipeline in memory, to a node whose writer is silent at first.
func openAppends(t *testing.T, silence time.Duration, reach node.Reach) api.Tideline_AppendPipelineClient {
	g := New(nodeAddr, func(*guard.Pass) session.LocalConn {
		return slowConn{fakeConn{new(fakeNode), make(chan *api.Response, 4*windowRequests)}, time.Now().Add(silence)}
	}, func() node.Reach { return reach })
	t.Cleanup(g.Close)
	appends, err := serveInMemory(t, g).AppendPipeline(t.Context())
	check(t, err)
	return appends
}

func serveInMemory(t *testing.T, g *Gateway) api.TidelineClient {
	gate, listener := guard.New(true, guard.Limits{}), bufconn.Listen(1<<20)
	server := grpc.NewServer(gate.ServerOptions()...)
	api.RegisterTidelineServer(server, g)
	go server.Serve(gate.Listen(listener))
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient("passthrough:"+nodeAddr, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return api.NewTidelineClient(conn)
}

// The fourth and later messages come once the shard has stalled, and are more than may wait for it.
func TestAPipelineWaitsForAWriterThatIsSlowButNotForOneThatIsDead(t *testing.T) {
	const messages, stalledAt = 10, time.Second
	beyond, elsewhere := node.Reach{Beyond: []uint32{api.ShardOf("orders", 2)}}, "a"
	for api.ShardOf(elsewhere, 2) == beyond.Beyond[0] {
		elsewhere += "a"
	}
	for name, c := range map[string]struct {
		silence   time.Duration
		reach     node.Reach
		timeoutMs uint32
		// shared is set if the first append is for the other shard.
		shared bool
		// refusedBy is how long the last refusal may take once the shard has stalled. With 0 there may be none.
		refusedBy time.Duration
	}{
		"slow":                 {silence: 4 * time.Second},
		"slow, beyond reach":   {silence: 4 * time.Second, reach: beyond},
		"slow, shared":         {silence: 4 * time.Second, shared: true},
		"beyond reach, shared": {silence: 4 * time.Second, reach: beyond, shared: true, refusedBy: time.Millisecond},
		"silent for long":      {silence: 20 * time.Second, refusedBy: 10 * time.Second},
		"with a short limit":   {silence: 9 * time.Second, timeoutMs: 4000, refusedBy: 2 * time.Second},
	} {
		for _, producer := range []string{"", "a producer's long name"} {
			t.Run(name+"/"+producer, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					call, began := openAppends(t, c.silence, c.reach), time.Now()
					go func() {
						for i := range messages {
							m := numberedAppends(producer, i*api.MaxManyRequests)
							if i == 0 && c.shared {
								m.Appends[0].Stream = elsewhere
							}
							if i >= 3 {
								m.TimeoutMs = c.timeoutMs
								time.Sleep(time.Until(began.Add(stalledAt)))
							}
							call.Send(m) // If it fails, Recv says why.
						}
					}()
					var refusedAt []time.Duration
					for left := messages * api.MaxManyRequests; left > 0; {
						m, err := call.Recv()
						check(t, err)
						left -= len(m.Outcomes)
						if slices.ContainsFunc(m.Outcomes, func(o *api.Outcome) bool { return codes.Code(o.Code) == codes.Aborted }) {
							refusedAt = append(refusedAt, time.Since(began)-stalledAt)
						}
					}
					if n := len(refusedAt); (n > 0) != (c.refusedBy > 0) || (n > 0 && refusedAt[n-1] > c.refusedBy) {
						t.Errorf("appends were refused after %v", slices.Compact(refusedAt))
					}
				})
			})
		}
	}
}

// numberedAppends returns a full message, which follows so many appends. It has no numbers without a producer.
func numberedAppends(producer string, after int) *api.AppendManyRequest {
	m := &api.AppendManyRequest{Producer: producer, Mark: append(markAt(1), 1), Floor: 1}
	for i := range api.MaxManyRequests {
		m.Appends = append(m.Appends, &api.AppendRequest{Stream: "orders", Events: [][]byte{{1}}})
		if producer != "" {
			m.Appends[i].Sequence = uint64(after + i + 1)
		}
	}
	return m
}
