package guard

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harborline/tideline/api"
)

// brief sends as much as gRPC takes without waiting for a reader, and ends the watch.
type brief struct {
	api.UnimplementedTidelineServer
}

func (brief) Watch(_ *api.WatchRequest, stream api.Tideline_WatchServer) error {
	for range 60 {
		stream.Send(&api.Event{Data: make([]byte, 1000)})
	}
	return nil
}

// A rawCaller writes its own frames, and reads nothing.
type rawCaller struct {
	*http2.Framer
	id uint32
}

func callRaw(t *testing.T, g *Guard, deaf bool, settings ...http2.Setting) *rawCaller {
	return callServiceRaw(t, brief{}, g, deaf, settings...)
}

func callServiceRaw(t *testing.T, service api.TidelineServer, g *Guard, deaf bool, settings ...http2.Setting) *rawCaller {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := socket
	if deaf {
		listener = deafListener{socket}
	}
	server := g.NewServer()
	api.RegisterTidelineServer(server, service)
	healthpb.RegisterHealthServer(server, healthpb.UnimplementedHealthServer{})
	go server.Serve(g.Listen(listener))
	t.Cleanup(server.Stop)
	conn, err := net.Dial("tcp", socket.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(t.Context(), func() { conn.Close() })
	io.WriteString(conn, http2.ClientPreface)
	c := &rawCaller{Framer: http2.NewFramer(conn, nil)}
	c.WriteSettings(settings...)
	return c
}

// begin opens a call with so many more headers.
func (c *rawCaller) begin(method string, headers int) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, h := range [][2]string{{":method", "POST"}, {":path", method}, {":authority", "node"}, {"content-type", "application/grpc"}} {
		encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]})
	}
	for i := range headers {
		encoder.WriteField(hpack.HeaderField{Name: fmt.Sprint(i)})
	}
	c.id = (c.id + 1) | 1
	c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.id, BlockFragment: block.Bytes(), EndHeaders: true})
}

var emptyMessage, oversizeMessage = []byte{0, 0, 0, 0, 0}, []byte{0, 127, 0, 0, 0}

func TestACallThatHasEndedIsChargedUntilItsEndIsWritten(t *testing.T) {
	const calls = 100
	fill := func(c *rawCaller) {
		c.begin(healthpb.Health_Check_FullMethodName, 0)
		c.WriteData(c.id, false, oversizeMessage)
		for range 15 {
			c.WriteData(c.id, false, make([]byte, maxFrameBytes))
		}
	}
	for name, call := range map[string]struct {
		make  func(*rawCaller)
		holds int
	}{
		"its headers": {holds: 40 << 10, make: func(c *rawCaller) {
			c.begin(healthpb.Health_Check_FullMethodName, 450)
			c.WriteData(c.id, true, emptyMessage)
		}},
		"what is sent to it": {holds: 200 << 10, make: fill},
		"though it is reset": {holds: 200 << 10, make: func(c *rawCaller) {
			fill(c)
			c.WriteRSTStream(c.id, http2.ErrCodeCancel)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			g := New(false, Limits{})
			g.strangers.bytes.limit, g.strangers.bytes.useLimit = 200*megabyte, 100*megabyte
			c := callRaw(t, g, true)
			for range calls {
				call.make(c)
			}
			waitUntilUsed(t, &g.strangers.bytes, Answers, calls*call.holds, 2*calls*call.holds)
		})
	}
}

func TestAWatchThatHasEndedIsChargedUntilItIsRead(t *testing.T) {
	const calls = 100
	g := New(true, Limits{})
	c := callRaw(t, g, false, http2.Setting{ID: http2.SettingInitialWindowSize})
	for range calls {
		c.begin(api.Tideline_Watch_FullMethodName, 0)
		c.WriteData(c.id, true, emptyMessage)
	}
	waitUntilUsed(t, &g.anyone.bytes, Deliveries, calls*60_000, 2*calls*60_000)
}

func TestACallerThatReadsToTheEndOfItsCallsOwesNothing(t *testing.T) {
	g := New(true, Limits{})
	service := api.NewTidelineClient(serve(t, g)())
	for range 100 {
		service.Read(t.Context(), &api.ReadRequest{})
		ctx, cancel := context.WithCancel(t.Context())
		if watch, err := service.Watch(ctx, &api.WatchRequest{}); err == nil {
			watch.Recv()
		}
		cancel()
	}
	// A reset is paid for by the next write.
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end) && used(&g.anyone.bytes, Answers)+used(&g.anyone.bytes, Deliveries) > 0; {
		service.LoadCursor(t.Context(), &api.LoadCursorRequest{})
	}
	waitUntilUsed(t, &g.anyone.bytes, Answers, 0, 0)
	waitUntilUsed(t, &g.anyone.bytes, Deliveries, 0, 0)
}

func used(q *quota, use Use) int {
	q.pool.mu.Lock()
	defer q.pool.mu.Unlock()
	return q.byUse[use].used
}
