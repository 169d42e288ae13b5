package gateway

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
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
			Cluster: 1, Version: 1, ShardCount: 2, MaxEventBytes: 1 << 20, Nodes: []string{nodeAddr},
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
	appends, err := serveInMemory(t, slowGateway(t, silence, reach)).AppendPipeline(t.Context())
	check(t, err)
	return appends
}

func slowGateway(t *testing.T, silence time.Duration, reach node.Reach) *Gateway {
	g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
		return slowConn{fakeConn{new(fakeNode), make(chan *api.Response, 4*windowRequests)}, time.Now().Add(silence)}
	}, func() node.Reach { return reach })
	t.Cleanup(g.Close)
	return g
}

func serveInMemory(t *testing.T, g api.TidelineServer) api.TidelineClient {
	gate, listener := guard.New(true, guard.Limits{Bytes: guard.MinBytes}), bufconn.Listen(1<<20)
	server := gate.NewServer()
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

// stallOrders has more appends wait for the shard of "orders" than may, and returns once it has stalled.
func stallOrders(t *testing.T, c api.TidelineClient) {
	for range 4 {
		sendOnNewCall(t, c, numberedAppends("", 0))
	}
	time.Sleep(time.Second)
}

func sendOnNewCall(t *testing.T, c api.TidelineClient, m *api.AppendManyRequest) api.Tideline_AppendPipelineClient {
	call, err := c.AppendPipeline(t.Context())
	check(t, err)
	check(t, call.Send(m))
	synctest.Wait()
	return call
}

// soundStream returns one of the other shard.
func soundStream() (name string) {
	for name = "a"; api.ShardOf(name, 2) == api.ShardOf("orders", 2); {
		name += "a"
	}
	return name
}

// Together the messages are more than the token may have under way.
func TestPipelinesThatWaitLeaveRoomForRenewalsAndForOtherShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := serveInMemory(t, slowGateway(t, time.Minute, node.Reach{}))
		stallOrders(t, c)
		for count := api.MaxManyRequests; count > 0; count -= 5 {
			m := numberedAppends("", 0)
			m.Appends = m.Appends[:count]
			sendOnNewCall(t, c, m)
		}
		lease := &api.LeaseRequest{Service: soundStream(), Instance: strings.Repeat("i", 40), Incarnation: 1}
		if _, err := c.RenewMany(t.Context(), &api.RenewManyRequest{Leases: slices.Repeat([]*api.LeaseRequest{lease}, api.MaxManyRequests)}); err != nil {
			t.Errorf("renewals got %v", err)
		}
		if _, err := c.Append(t.Context(), &api.AppendRequest{Stream: soundStream(), Events: slices.Repeat([][]byte{make([]byte, 100)}, api.MaxBatchEvents)}); err != nil {
			t.Errorf("an append to the other shard got %v", err)
		}
	})
}

// They come before the shard counts as stalled, and are more than the token may have under way.
func TestAppendsThatADeadShardHoldsLeaveRoomForRenewals(t *testing.T) {
	for name, fill := range map[string]func(*testing.T, api.TidelineClient){
		"on pipelines": func(t *testing.T, c api.TidelineClient) {
			for range 70 {
				sendOnNewCall(t, c, numberedAppends("", 0))
			}
		},
		"in single calls": func(t *testing.T, c api.TidelineClient) {
			for range 1700 {
				go c.Append(t.Context(), &api.AppendRequest{Stream: "orders", Events: [][]byte{make([]byte, 40<<10)}})
				synctest.Wait()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := serveInMemory(t, slowGateway(t, time.Minute, node.Reach{}))
				fill(t, c)
				time.Sleep(20 * time.Second)
				lease := &api.LeaseRequest{Service: soundStream(), Instance: strings.Repeat("i", 100), Incarnation: 1}
				m := &api.RenewManyRequest{Leases: slices.Repeat([]*api.LeaseRequest{lease}, api.MaxManyRequests)}
				renewals, err := c.RenewPipeline(t.Context())
				check(t, err)
				renewals.Send(m) // If it fails, Recv says why.
				for left := len(m.Leases); left > 0; {
					got, err := renewals.Recv()
					check(t, err)
					left -= len(got.Outcomes)
				}
				_, err = c.RenewMany(t.Context(), m)
				check(t, err)
			})
		})
	}
}

// Such is the first message of a caller that has just moved.
func TestAShardBeyondReachHoldsUpNoOtherInItsMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := serveInMemory(t, slowGateway(t, time.Minute, node.Reach{Beyond: []uint32{api.ShardOf("orders", 2)}}))
		stallOrders(t, c)
		m, began := numberedAppends("", 0), time.Now()
		m.Appends[1].Stream = soundStream()
		for call := sendOnNewCall(t, c, m); ; {
			got, err := call.Recv()
			check(t, err)
			if slices.ContainsFunc(got.Outcomes, func(o *api.Outcome) bool { return o.Write != nil }) {
				break
			}
		}
		if waited := time.Since(began); waited > api.PulseInterval {
			t.Errorf("the append to the other shard took %v", waited)
		}
	})
}

// A pulseless gateway sends nothing on a pipeline, as if it were frozen.
type pulseless struct{ *Gateway }

type pulselessStream struct {
	api.Tideline_AppendPipelineServer
}

func (g pulseless) AppendPipeline(s api.Tideline_AppendPipelineServer) error {
	return g.Gateway.AppendPipeline(pulselessStream{s})
}

func (s pulselessStream) Send(*api.Outcomes) error {
	<-s.Context().Done()
	return s.Context().Err()
}

// Its caller has sent them elsewhere, perhaps longer ago than their keys are kept.
func TestAPipelineThatLapsesWhileItWaitsStoresNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stored atomic.Bool
		g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
			return spiedConn{slowConn{fakeConn{new(fakeNode), make(chan *api.Response, 4*windowRequests)}, time.Now().Add(8 * time.Second)}, &stored}
		}, func() node.Reach { return node.Reach{} })
		defer g.Close()
		c := serveInMemory(t, pulseless{g})
		stallOrders(t, c)
		m := numberedAppends("", 0)
		m.Appends[0].IdempotencyKey, m.Appends[1].IdempotencyKey, m.Appends[1].Stream = "first", "second", soundStream()
		sendOnNewCall(t, c, m)
		if time.Sleep(time.Minute); stored.Load() {
			t.Error("an append was sent to its shard after the lapse")
		}
	})
}

// A spiedConn notes whether it has had a write with a key.
type spiedConn struct {
	slowConn
	keyed *atomic.Bool
}

func (c spiedConn) Send(r *api.Request) {
	if len(r.Write.GetIdempotencyKey()) > 0 {
		c.keyed.Store(true)
	}
	c.slowConn.Send(r)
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

func TestAnAppendThatIsReadAfterItsTimeIsNotStarted(t *testing.T) {
	const producer, zero = "a producer's long name", 1 << 40
	for name, c := range map[string]struct {
		// ahead is how many messages go first. Five fill the window, until their writer answers after two seconds.
		ahead  int
		pause  time.Duration
		sentMs *uint64
		resent bool
		want   codes.Code
	}{
		"late":                          {ahead: 5, sentMs: new(uint64(zero)), want: codes.Aborted},
		"late and resent":               {ahead: 5, sentMs: new(uint64(zero)), resent: true, want: codes.Unknown},
		"late, with time left":          {ahead: 5, pause: 1500 * time.Millisecond, sentMs: new(uint64(zero + 1500))},
		"undated":                       {ahead: 5},
		"the clock stood still":         {ahead: 1, pause: 3 * time.Second, sentMs: new(uint64(zero))},
		"it stood still in a hold, too": {ahead: 5, pause: 3*time.Second + heldBackMemory, sentMs: new(uint64(zero))},
		"the clock went back":           {ahead: 5, sentMs: new(uint64(0))},
	} {
		synctest.Test(t, func(t *testing.T) {
			call := openAppends(t, 2*time.Second, node.Reach{})
			go func() {
				for i := range c.ahead + 1 {
					m := numberedAppends(producer, i*api.MaxManyRequests)
					if m.SentMs = new(uint64(zero)); i == c.ahead {
						time.Sleep(c.pause)
						m.Appends, m.TimeoutMs, m.SentMs, m.Resent = m.Appends[:1], 1000, c.sentMs, c.resent
					}
					call.Send(m) // If it fails, Recv says why.
				}
			}()
			last := uint64(c.ahead * api.MaxManyRequests)
			for left := int(last) + 1; left > 0; {
				answer, err := call.Recv()
				check(t, err)
				left -= len(answer.Outcomes)
				if i := slices.IndexFunc(answer.Outcomes, func(o *api.Outcome) bool { return o.Index == last }); i >= 0 {
					if got := codes.Code(answer.Outcomes[i].Code); got != c.want {
						t.Errorf("%s: got %v, want %v", name, got, c.want)
					}
				}
			}
		})
	}
}
