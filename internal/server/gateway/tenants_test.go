package gateway

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/clientcore"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/guard"
)

const nodeAddr = "node:7400"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A fakeNode writes the one shard of its cluster, and says OK to every request.
type fakeNode struct{ sessions atomic.Int64 }

type fakeConn struct {
	node    *fakeNode
	answers chan *api.Response
}

func newGateway(t *testing.T) (*Gateway, *fakeNode) {
	n := new(fakeNode)
	g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
		n.sessions.Add(1)
		return fakeConn{n, make(chan *api.Response, 16)}
	}, func() node.Reach { return node.Reach{} })
	t.Cleanup(g.Close)
	return g, n
}

// clientOf returns a token's client, whose node is what wrap makes of a fake one.
func clientOf(t *testing.T, wrap func(fakeConn) clientcore.LocalConn) *client.Client {
	g := New(nodeAddr, func(*guard.Pass) clientcore.LocalConn {
		return wrap(fakeConn{new(fakeNode), make(chan *api.Response, 16)})
	}, func() node.Reach { return node.Reach{} })
	t.Cleanup(g.Close)
	pass, err := guard.New(true, guard.Limits{}).Admit("")
	check(t, err)
	tenant, err := g.enterAs(pass)
	check(t, err)
	return tenant.client
}

func (c fakeConn) Send(r *api.Request) {
	answer := &api.Response{Id: r.Id}
	if r.Hello != nil {
		route := &api.Route{Epoch: 1, Replicas: []uint32{0}}
		answer.Routes = &api.Routes{Cluster: 1, Version: 1, ShardCount: 1, MaxEventBytes: 1, Nodes: []string{nodeAddr}, Shards: []*api.Route{route}}
	}
	c.answers <- answer
}

func (c fakeConn) Receive() ([]*api.Response, error) {
	if answer := <-c.answers; answer != nil {
		return []*api.Response{answer}, nil
	}
	return nil, io.EOF
}

// Close leaves the channel open, since a timer of the test's may still send an answer.
func (c fakeConn) Close() {
	c.node.sessions.Add(-1)
	go func() { c.answers <- nil }()
}

func TestATokenHasOneSessionUntilItIsIdleOrRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, n := newGateway(t)
		gate := guard.New(false, guard.Limits{})
		tokens := access.Tokens{}
		enter := func(text string) *tenant {
			pass, err := gate.Admit(text)
			check(t, err)
			entered, err := g.enterAs(pass)
			check(t, err)
			return entered
		}
		expectSessions := func(when string, want int64) {
			t.Helper()
			synctest.Wait()
			g.mu.Lock()
			defer g.mu.Unlock()
			if got := n.sessions.Load(); got != want || len(g.tenants) != int(want) {
				t.Fatalf("%s there are %d sessions and %d tenants, want %d", when, got, len(g.tenants), want)
			}
		}
		text := access.Text(1, 1, "secret")
		tokens = tokens.Apply(access.Change{Create: &access.Token{Serial: 1, Hash: access.Hash(text)}})
		gate.Update(1, tokens)

		brief := enter(gate.Issue(access.All()))
		enter(text)
		enter(text)
		time.Sleep(idleAfter - time.Second)
		g.leave(brief)
		time.Sleep(longestTimeout)
		expectSessions("while the requests of an ended call may be under way", 2)
		time.Sleep(2 * idleAfter)
		expectSessions("with one token idle", 1)
		gate.Update(1, tokens.Apply(access.Change{Revoke: 1}))
		expectSessions("after the revocation", 0)
	})
}

// openRenewals opens a pipeline to a gateway behind the gate.
func openRenewals(t *testing.T, gate *guard.Guard) api.Tideline_RenewPipelineClient {
	g, _ := newGateway(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := gate.NewServer()
	api.RegisterTidelineServer(server, g)
	go server.Serve(gate.Listen(listener))
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	renewals, err := api.NewTidelineClient(conn).RenewPipeline(t.Context())
	check(t, err)
	return renewals
}

// A busy machine delays some pulses, so any ten in a row will do.
func TestAnIdlePipelinesPulseHasTimeToSpare(t *testing.T) {
	const pulses = 10
	renewals := openRenewals(t, guard.New(true, guard.Limits{}))
	var times []time.Time
	for i := range 20 * pulses {
		_, err := renewals.Recv()
		check(t, err)
		if times = append(times, time.Now()); i >= pulses && times[i].Sub(times[i-pulses]) < (pulses-1)*api.PulseInterval {
			return
		}
	}
	t.Errorf("pulses came every %v", time.Since(times[0])/time.Duration(len(times)-1))
}

func TestATokenWhoseBytesAreUsedUpCanStillRenew(t *testing.T) {
	gate := guard.New(true, guard.Limits{})
	renewals := openRenewals(t, gate)
	message, err := renewals.Recv()
	check(t, err)

	pass, err := gate.Admit("")
	check(t, err)
	for pass.NewReservation(guard.Requests, func() {}).Take(1 << 20) {
	}
	check(t, renewals.Send(&api.RenewManyRequest{Leases: []*api.LeaseRequest{{Service: "web", Instance: "a", Incarnation: 1}}}))
	for len(message.Outcomes) == 0 {
		message, err = renewals.Recv()
		check(t, err)
	}
	if outcome := message.Outcomes[0]; outcome.Code != 0 {
		t.Errorf("the renewal got %v", outcome)
	}
}

// A deadShardConn's node answers only for itself.
type deadShardConn struct{ fakeConn }

func (c deadShardConn) Send(r *api.Request) {
	if r.Epoch == 0 {
		c.fakeConn.Send(r)
	}
}

func TestATokensClientTurnsWritesAwayFromADeadShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, c := t.Context(), clientOf(t, func(conn fakeConn) clientcore.LocalConn { return deadShardConn{conn} })
		event, ignore := []byte{1}, func(client.Ack, error) {}
		for range windowRequests {
			check(t, c.AppendAsync(ctx, "orders", ignore, event))
		}
		time.Sleep(time.Second)
		expect := func(what string, err error, want codes.Code) {
			t.Helper()
			if !errors.Is(err, clientcore.ErrStalled) || status.Code(toStatus(err)) != want {
				t.Errorf("%s got %v, want %v", what, err, want)
			}
		}
		for key, want := range map[string]codes.Code{"": codes.Aborted, "k": codes.Unavailable} {
			options := client.AppendOptions{IdempotencyKey: key}
			_, err := c.AppendWith(ctx, "orders", options, event)
			expect("an append with the key "+key, err, want)
			expect("a pipeline's append with the key "+key, c.AppendAsyncWith(ctx, "orders", options, ignore, event), want)
			_, err = c.RegisterWith(ctx, client.Instance{Service: "web", Name: "a", TTL: time.Minute}, client.RegisterOptions{IdempotencyKey: key})
			expect("a registration with the key "+key, err, want)
		}

		producer, err := c.Producer("a producer's long name")
		check(t, err)
		mark, err := c.Mark(ctx)
		check(t, err)
		numbering := client.Numbering{Sequence: 1, Mark: mark}
		expect("a producer's append", producer.AppendAsync(ctx, "orders", numbering, client.AppendOptions{}, ignore, event), codes.Aborted)
		numbering.Resent = true
		check(t, producer.AppendAsync(ctx, "orders", numbering, client.AppendOptions{}, ignore, event))
	})
}

func TestTheCodesOfWhatATokensSessionTurnsAway(t *testing.T) {
	for failure, want := range map[clientcore.Error]codes.Code{
		{Cause: clientcore.ErrStalled}:                                    codes.Unavailable,
		{Cause: clientcore.ErrStalled, Outcome: client.ErrRefused}:        codes.Aborted,
		{Cause: clientcore.ErrStalled, Outcome: client.ErrOutcomeUnknown}: codes.Unavailable,
		{Cause: client.ErrClosed, Outcome: client.ErrOutcomeUnknown}:      codes.Unknown,
		{Cause: client.ErrDenied, Outcome: client.ErrOutcomeUnknown}:      codes.Unknown,
		{Cause: client.ErrDenied}:                                         codes.Unauthenticated,
		{Cause: client.ErrDenied, Detail: api.TooManyWatches}:             codes.ResourceExhausted,
	} {
		if got := status.Code(toStatus(&failure)); got != want {
			t.Errorf("%q is %v, want %v", &failure, got, want)
		}
	}
}
