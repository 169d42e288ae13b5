package guard

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

const megabyte = 1 << 20

// generous answers with a megabyte at a time.
type generous struct {
	api.UnimplementedTidelineServer
}

func (generous) Read(context.Context, *api.ReadRequest) (*api.ReadResponse, error) {
	return &api.ReadResponse{Events: []*api.Event{{Data: make([]byte, megabyte)}}}, nil
}

func (generous) Watch(_ *api.WatchRequest, stream api.Tideline_WatchServer) (err error) {
	for err == nil {
		err = stream.Send(&api.Event{Data: make([]byte, megabyte)})
	}
	return err
}

// serve starts a server behind g, and returns a function that makes a new connection to it.
func serve(t *testing.T, g *Guard) func() *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(g.ServerOptions()...)
	api.RegisterTidelineServer(server, generous{})
	healthpb.RegisterHealthServer(server, health.NewServer())
	go server.Serve(g.Listen(listener))
	t.Cleanup(server.Stop)
	return func() *grpc.ClientConn {
		conn, err := grpc.NewClient(listener.Addr().String(),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

// send begins a call and sends its request, but neither ends the request nor reads the answer.
func send(t *testing.T, conn *grpc.ClientConn, method string, request any) grpc.ClientStream {
	stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		t.Fatal(err)
	}
	stream.SendMsg(request) // If the server has hung up, RecvMsg says so.
	return stream
}

func waitUntilUsed(t *testing.T, q *Quota, least, most int) {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		q.pool.mu.Lock()
		used := q.used
		q.pool.mu.Unlock()
		if least <= used && used <= most {
			return
		}
		if time.Now().After(end) {
			t.Fatalf("%d is used, want %d to %d", used, least, most)
		}
	}
}

func TestAStrangersUnfinishedRequestsAreBounded(t *testing.T) {
	g := New(false, Limits{})
	g.strangers.PartialBytes.limit = megabyte
	stream := send(t, serve(t, g)(), healthpb.Health_Check_FullMethodName, &healthpb.HealthCheckRequest{Service: string(make([]byte, 2*megabyte))})
	if err := stream.RecvMsg(new(healthpb.HealthCheckResponse)); status.Code(err) != codes.Unavailable {
		t.Errorf("the connection was not closed: %v", err)
	}
	waitUntilUsed(t, &g.strangers.Connections, 0, 0)
}

func TestAnAnswerIsChargedUntilItIsRead(t *testing.T) {
	g := New(true, Limits{})
	unread := &g.anyone.UnreadBytes
	unread.limit = 3 * megabyte / 2
	dial := serve(t, g)
	stalled := send(t, dial(), api.Tideline_Read_FullMethodName, &api.ReadRequest{})
	stalled.CloseSend()
	waitUntilUsed(t, unread, megabyte/2, unread.limit)

	reader := api.NewTidelineClient(dial())
	for range 3 {
		if _, err := reader.Read(t.Context(), &api.ReadRequest{}); err != nil {
			t.Fatalf("a caller that reads got %v", err)
		}
		waitUntilUsed(t, unread, 0, 0)
	}
	if err := stalled.RecvMsg(new(api.ReadResponse)); err == nil {
		t.Error("the caller that didn't read kept its answer")
	}
}

func TestStalledStreamsAreBounded(t *testing.T) {
	g := New(true, Limits{})
	g.anyone.StalledStreams.limit = 1
	conn := serve(t, g)()
	for range 3 {
		send(t, conn, api.Tideline_Watch_FullMethodName, &api.WatchRequest{}).CloseSend()
	}
	for end := time.Now().Add(time.Minute); g.Hits()["stalled_streams"] < 2; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the node kept all three")
		}
	}
	waitUntilUsed(t, &g.anyone.Streams, 1, 1)
}

func TestReadsOfPagesWaitForRoomAndLookupsDoNotWaitForThem(t *testing.T) {
	a := New(false, Limits{}).tokenAccount()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for admitted := 0; ; admitted++ {
		if _, err := a.AwaitRead(ended, &api.ReadLastRequest{}); err != nil {
			break
		}
		if admitted*api.MaxReadLastBytes > MaxUnreadBytes {
			t.Fatal("the answers under way have no bound")
		}
	}
	if _, err := a.AwaitRead(ended, &api.DiscoverRequest{}); err != nil {
		t.Errorf("a look-up got %v", err)
	}
}

// RenewPipeline charges a kilobyte for each lease, and never gives it back.
func (generous) RenewPipeline(stream api.Tideline_RenewPipelineServer) error {
	budget := NewInFlight(stream.Context())
	for {
		r, err := stream.Recv()
		if err == nil {
			err = budget.Take(len(r.Leases) << 10)
		}
		if err != nil {
			return err
		}
	}
}

func TestAPipelinesMessagesAndRequestsAreCharged(t *testing.T) {
	g := New(true, Limits{})
	g.anyone.PartialBytes.limit, g.anyone.RequestBytes.limit = megabyte, 2<<10
	conn := serve(t, g)()
	for name, leases := range map[string][]*api.LeaseRequest{
		"a large message": {{Service: strings.Repeat("x", 2*megabyte)}},
		"many requests":   {{}, {}, {}},
	} {
		call := send(t, conn, api.Tideline_RenewPipeline_FullMethodName, &api.RenewManyRequest{Leases: leases})
		if err := call.RecvMsg(new(api.Outcomes)); status.Code(err) != codes.ResourceExhausted {
			t.Errorf("%s got %v", name, err)
		}
	}
}

// The call may repeat one that is stored, so it must not get the code of a refusal.
func TestANodeThatCannotCheckTokensYetIsUnavailable(t *testing.T) {
	_, err := New(false, Limits{}).Bearer("Bearer any")
	if status.Code(err) != codes.Unavailable {
		t.Errorf("got %v", err)
	}
}
