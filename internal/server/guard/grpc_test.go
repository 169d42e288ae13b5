package guard

import (
	"cmp"
	"context"
	"errors"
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
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/harborline/tideline/api"
)

const megabyte = 1 << 20

// generous answers a read with a megabyte, and a watch without end.
type generous struct {
	api.UnimplementedTidelineServer
}

func (generous) Read(ctx context.Context, _ *api.ReadRequest) (*api.ReadResponse, error) {
	if !RoomOf(ctx).Take(megabyte / 4) {
		return nil, errors.New("dropped")
	}
	return &api.ReadResponse{Events: []*api.Event{{Data: make([]byte, megabyte)}}}, nil
}

func (generous) Watch(_ *api.WatchRequest, stream api.Tideline_WatchServer) (err error) {
	for err == nil {
		err = stream.Send(&api.Event{Data: make([]byte, 1000)})
	}
	return err
}

// serve starts a server behind g, and returns a function that makes a new connection to it.
func serve(t *testing.T, g *Guard) func() *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := g.NewServer()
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

func waitUntilUsed(t *testing.T, q *quota, use Use, least, most int) {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		q.pool.mu.Lock()
		used := q.byUse[use].used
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
	g.strangers.bytes.useLimit = megabyte
	stream := send(t, serve(t, g)(), healthpb.Health_Check_FullMethodName, &healthpb.HealthCheckRequest{Service: string(make([]byte, 2*megabyte))})
	if err := stream.RecvMsg(new(healthpb.HealthCheckResponse)); status.Code(err) != codes.Unavailable {
		t.Errorf("the connection was not closed: %v", err)
	}
	waitUntilUsed(t, &g.strangers.connections, Connections, 0, 0)
}

func TestAnAnswerIsChargedUntilItIsRead(t *testing.T) {
	t.Parallel()
	g := New(true, Limits{})
	bytes := &g.anyone.bytes
	bytes.useLimit = 3 * megabyte / 2
	dial := serve(t, g)
	stalled := send(t, dial(), api.Tideline_Read_FullMethodName, &api.ReadRequest{})
	stalled.CloseSend()
	waitUntilUsed(t, bytes, Answers, megabyte/2, bytes.useLimit)

	reader := api.NewTidelineClient(dial())
	for range 3 {
		if _, err := reader.Read(t.Context(), &api.ReadRequest{}); err != nil {
			t.Fatalf("a caller that reads got %v", err)
		}
		waitUntilUsed(t, bytes, Answers, 0, 0)
	}
	if err := stalled.RecvMsg(new(api.ReadResponse)); err == nil {
		t.Error("the caller that didn't read kept its answer")
	}
}

func TestStalledStreamsAreBounded(t *testing.T) {
	t.Parallel()
	g := New(true, Limits{})
	g.anyone.bytes.useLimit = 3 * blockedStreamBytes / 2
	conn := serve(t, g)()
	for range 3 {
		send(t, conn, api.Tideline_Watch_FullMethodName, &api.WatchRequest{}).CloseSend()
	}
	for end := time.Now().Add(time.Minute); g.Hits()["answers"] < 2; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the node kept all three")
		}
	}
	waitUntilUsed(t, &g.anyone.bytes, Watches, CallBytes, CallBytes)
}

// RenewPipeline charges half a megabyte for each lease, and never gives it back.
func (generous) RenewPipeline(stream api.Tideline_RenewPipelineServer) error {
	budget := NewInFlight(stream.Context())
	for {
		r, err := stream.Recv()
		if err == nil {
			err = budget.Take(len(r.Leases) * megabyte / 2)
		}
		if err != nil {
			return err
		}
	}
}

func TestAPipelinesMessagesAndRequestsAreCharged(t *testing.T) {
	g := New(true, Limits{})
	g.anyone.bytes.useLimit = megabyte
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

func TestALargeHealthRequestIsRefused(t *testing.T) {
	g := New(false, Limits{})
	conn := serve(t, g)()
	padded := new(healthpb.HealthCheckRequest)
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 9, protowire.BytesType), make([]byte, megabyte)))
	for name, c := range map[string]struct {
		request *healthpb.HealthCheckRequest
		want    codes.Code
	}{
		"a plain request":  {new(healthpb.HealthCheckRequest), codes.OK},
		"a long name":      {&healthpb.HealthCheckRequest{Service: strings.Repeat("s", megabyte)}, codes.InvalidArgument},
		"an unknown field": {padded, codes.InvalidArgument},
	} {
		for _, compressor := range []string{"identity", "gzip"} {
			_, err := healthpb.NewHealthClient(conn).Check(t.Context(), c.request, grpc.UseCompressor(compressor))
			if status.Code(err) != c.want {
				t.Errorf("a check with %s and %s gave %.200v", name, compressor, err)
			}
			watch, err := healthpb.NewHealthClient(conn).Watch(t.Context(), c.request, grpc.UseCompressor(compressor))
			if err == nil {
				_, err = watch.Recv()
			}
			if status.Code(err) != c.want {
				t.Errorf("a watch with %s and %s gave %.200v", name, compressor, err)
			}
		}
	}
}

// It is a kilobyte on the wire, and gRPC would keep it decoded until the caller ended its side of the call.
func TestACompressedRequestIsChargedThoughItsCallerNeverEndsIt(t *testing.T) {
	g := New(true, Limits{})
	g.anyone.bytes.useLimit = megabyte
	ctx, cancel := context.WithTimeout(t.Context(), RequestTimeout/2)
	defer cancel()
	both := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	watch, err := serve(t, g)().NewStream(ctx, both, api.Tideline_Watch_FullMethodName, grpc.UseCompressor("gzip"))
	if err != nil {
		t.Fatal(err)
	}
	watch.SendMsg(&api.WatchRequest{After: strings.Repeat("x", 2*megabyte)})
	if err := watch.RecvMsg(new(api.Event)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("got %v", err)
	}
}

func TestAWatchTakesOneRequest(t *testing.T) {
	watch := send(t, serve(t, New(true, Limits{}))(), api.Tideline_Watch_FullMethodName, new(api.WatchRequest))
	watch.SendMsg(new(api.WatchRequest))
	if err := watch.RecvMsg(new(api.Event)); status.Code(err) != codes.InvalidArgument {
		t.Errorf("got %v", err)
	}
}

// Update is refused, and tells of a present registration that is like the new one.
func (generous) Update(_ context.Context, r *api.UpdateRequest) (*api.WriteResponse, error) {
	refusal, err := status.New(codes.FailedPrecondition, "changed").WithDetails(&api.Conflict{Revision: 7, Registration: r.Registration})
	return nil, cmp.Or(err, refusal.Err())
}

func TestAConflictFitsInTheTrailersThatStockClientsTake(t *testing.T) {
	caller := api.NewTidelineClient(serve(t, New(true, Limits{}))())
	for size, whole := range map[int]bool{4000: true, 7000: false, 60_000: false} {
		_, err := caller.Update(t.Context(), &api.UpdateRequest{Registration: &api.Registration{Endpoint: strings.Repeat("x", size)}})
		s := status.Convert(err)
		if s.Code() != codes.FailedPrecondition || len(s.Details()) != 1 {
			t.Fatalf("%d bytes gave %v", size, err)
		}
		if conflict := s.Details()[0].(*api.Conflict); conflict.Revision != 7 || (conflict.Registration != nil) != whole {
			t.Errorf("%d bytes gave revision %d, in a conflict of %d bytes", size, conflict.Revision, conflict.SizeVT())
		}
	}
}
