package test

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func dialGRPC(t *testing.T, n *localcluster.Node) *grpc.ClientConn {
	return clustertest.DialGRPC(t, n.Addr)
}

func expectCode(t *testing.T, err error, want codes.Code) {
	t.Helper()
	if status.Code(err) != want {
		t.Errorf("got %v, want the code %v", err, want)
	}
}

func nextEvent(t *testing.T, watch api.Tideline_WatchClient, want api.Event_Type) *api.Event {
	t.Helper()
	for {
		e, err := watch.Recv()
		check(t, err)
		if e.Type == want {
			return e
		}
		if e.Type != api.Event_PROGRESS {
			t.Fatalf("got %v, want a %v", e, want)
		}
	}
}

func payloads(texts ...string) (events [][]byte) {
	for _, text := range texts {
		events = append(events, []byte(text))
	}
	return events
}

func TestGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	// Two nodes, so that at least one is not the writer.
	conn := dialGRPC(t, c.Node(0))
	a, b := api.NewTidelineClient(conn), api.NewTidelineClient(dialGRPC(t, c.Node(1)))

	t.Run("log", func(t *testing.T) { gatewayLog(t, a, b) })
	t.Run("registry", func(t *testing.T) { gatewayRegistry(t, a, b) })
	t.Run("standard services", func(t *testing.T) { standardServices(t, conn) })
	t.Run("malformed session", func(t *testing.T) { malformedSession(t, conn) })

	t.Run("a stopping node sends its watchers away", func(t *testing.T) {
		watch, err := b.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Shard{}})
		check(t, err)
		nextEvent(t, watch, api.Event_PROGRESS)
		check(t, c.Node(1).Stop(deadline(t)))
		for err == nil {
			_, err = watch.Recv()
		}
		expectCode(t, err, codes.Unavailable)
	})
	t.Run("no quorum", func(t *testing.T) {
		localcluster.Kill(c.Node(1), c.Node(2))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := a.Append(ctx, &api.AppendRequest{Stream: "s", Events: payloads("x")})
		if code := status.Code(err); code != codes.Aborted && code != codes.Unknown && code != codes.DeadlineExceeded {
			t.Errorf("an append gave %v", err)
		}
	})
}

func gatewayLog(t *testing.T, a, b api.TidelineClient) {
	batch, err := a.Append(deadline(t), &api.AppendRequest{Stream: "s", Events: payloads("0", "1"), IfLast: new("")})
	check(t, err)
	_, err = b.Append(deadline(t), &api.AppendRequest{Stream: "s", Events: payloads("no"), IfLast: new("")})
	expectCode(t, err, codes.FailedPrecondition)
	_, err = b.Append(deadline(t), &api.AppendRequest{Stream: "s", Events: payloads("2"), IfLast: &batch.Cursor})
	check(t, err)
	_, err = b.Append(deadline(t), &api.AppendRequest{Stream: "s"})
	expectCode(t, err, codes.InvalidArgument)

	stream := &api.ReadRequest_Stream{Stream: "s"}
	page, err := b.Read(deadline(t), &api.ReadRequest{Source: stream})
	check(t, err)
	if len(page.Events) != 3 || page.Events[0].Offset != batch.Offset || page.Events[1].Cursor != batch.Cursor || page.More {
		t.Errorf("after %v, a read gave %v", batch, page)
	}
	last, err := a.ReadLast(deadline(t), &api.ReadLastRequest{Stream: "s", Count: 1})
	check(t, err)
	if len(last.Events) != 1 || string(last.Events[0].Data) != "2" {
		t.Errorf("the last event is %v", last)
	}
	_, err = b.Read(deadline(t), &api.ReadRequest{Source: stream, After: "garbled"})
	expectCode(t, err, codes.InvalidArgument)
	_, err = b.Read(deadline(t), &api.ReadRequest{})
	expectCode(t, err, codes.InvalidArgument)

	_, err = a.SaveCursor(deadline(t), &api.SaveCursorRequest{Name: "consumer", Cursor: batch.Cursor})
	check(t, err)
	saved, err := b.LoadCursor(deadline(t), &api.LoadCursorRequest{Name: "consumer"})
	check(t, err)
	watch, err := b.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "s"}, After: saved.Cursor})
	check(t, err)
	if e := nextEvent(t, watch, api.Event_APPENDED); string(e.Data) != "2" {
		t.Errorf("the watch resumed with %v", e)
	}
}

func gatewayRegistry(t *testing.T, a, b api.TidelineClient) {
	watch, err := b.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Service{Service: "api"}})
	check(t, err)
	nextEvent(t, watch, api.Event_SNAPSHOT)

	instance := &api.Registration{Service: "api", Instance: "a", Endpoint: "10.0.0.1:80", TtlMs: 600_000}
	old, err := a.Register(deadline(t), &api.RegisterRequest{Registration: instance})
	check(t, err)
	_, err = b.Register(deadline(t), &api.RegisterRequest{Registration: instance, IfAbsent: true})
	expectCode(t, err, codes.FailedPrecondition)
	current, err := b.Register(deadline(t), &api.RegisterRequest{Registration: instance, Replaces: &old.Incarnation})
	check(t, err)

	_, err = a.Renew(deadline(t), &api.LeaseRequest{Service: "api", Instance: "a", Incarnation: old.Incarnation})
	expectCode(t, err, codes.AlreadyExists)
	lease := &api.LeaseRequest{Service: "api", Instance: "a", Incarnation: current.Incarnation}
	_, err = a.Renew(deadline(t), lease)
	check(t, err)

	instance.Incarnation, instance.Draining = current.Incarnation, true
	_, err = a.Update(deadline(t), &api.UpdateRequest{Registration: instance})
	check(t, err)
	found, err := b.Discover(deadline(t), &api.DiscoverRequest{Source: &api.DiscoverRequest_Prefix{Prefix: "ap"}})
	check(t, err)
	if len(found.Instances) != 1 || !found.Instances[0].Draining || found.Instances[0].Incarnation != current.Incarnation {
		t.Errorf("discover gave %v", found)
	}

	_, err = b.Deregister(deadline(t), lease)
	check(t, err)
	_, err = a.Renew(deadline(t), lease)
	expectCode(t, err, codes.NotFound)
	for _, change := range []api.Event_Type{api.Event_REGISTERED, api.Event_REGISTERED, api.Event_UPDATED, api.Event_DEREGISTERED} {
		nextEvent(t, watch, change)
	}
	_, err = a.Register(deadline(t), &api.RegisterRequest{})
	expectCode(t, err, codes.InvalidArgument)
}

func standardServices(t *testing.T, conn *grpc.ClientConn) {
	eventually(t, "the node is healthy and sums up the cluster", func() bool {
		health, err := healthpb.NewHealthClient(conn).Check(deadline(t), &healthpb.HealthCheckRequest{})
		check(t, err)
		summary, err := api.NewTidelineClient(conn).Status(deadline(t), &api.StatusRequest{})
		check(t, err)
		return health.Status == healthpb.HealthCheckResponse_SERVING && len(summary.Nodes) == 3 && summary.ShardsServing == shards
	})

	reflection, err := reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(deadline(t))
	check(t, err)
	check(t, reflection.Send(&reflectionpb.ServerReflectionRequest{
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tideline.v1.Tideline"},
	}))
	if answer, err := reflection.Recv(); err != nil || answer.GetFileDescriptorResponse() == nil {
		t.Errorf("reflection gave %v, %v", answer, err)
	}
}

// malformedSession sends what the Go client never would, straight to a node.
func malformedSession(t *testing.T, conn *grpc.ClientConn) {
	session, err := net.Dial("tcp", conn.Target())
	check(t, err)
	defer session.Close()
	defer context.AfterFunc(deadline(t), func() { session.Close() })()
	_, err = session.Write(frame.AppendMessage([]byte(api.SessionPreamble), &api.Request{Id: 1, Hello: &api.Hello{Version: api.Version}}))
	check(t, err)
	for i, request := range []*api.Request{
		{},
		{Shard: 1 << 31, Write: &api.Write{Producer: 1, Sequence: 1, Floor: 1, Name: "s", Events: payloads("x")}},
		{Write: &api.Write{}},
		{Shard: api.ShardOf("s", shards), Write: &api.Write{Producer: 1, Sequence: 1, Floor: 1, Name: "s", Events: [][]byte{make([]byte, api.DefaultMaxEventBytes+1)}}},
		{Renew: &api.Renew{}},
		{Lookup: &api.Lookup{}},
		{Scan: &api.Scan{Filter: &api.Filter{Kind: 99}, KnowsHeaders: true}},
		{Subscribe: &api.Subscribe{Filter: &api.Filter{Kind: api.Filter_CURSOR}, CountsHeaders: true}},
		{Admin: &api.Admin{}},
	} {
		request.Id = uint64(i + 2)
		_, err := session.Write(frame.AppendMessage(nil, request))
		check(t, err)
		for answered := false; !answered; {
			payload, err := frame.Read(session, api.MaxResponseBytes)
			check(t, err)
			response := new(api.Response)
			check(t, response.UnmarshalVT(payload))
			if answered = response.Id == request.Id; answered && response.Code != api.Code_INVALID && response.Code != api.Code_MOVED {
				t.Errorf("malformed request %d was answered %v", i, response)
			}
		}
	}
}
