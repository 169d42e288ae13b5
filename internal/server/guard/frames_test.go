package guard

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
)

// deafListener has connections whose writes block after the greeting, as if the caller had stopped reading.
type deafListener struct{ net.Listener }

type deafConn struct {
	net.Conn
	writes atomic.Int32
	life   context.Context
	end    func()
}

func (l deafListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	life, end := context.WithCancel(context.Background())
	return &deafConn{Conn: conn, life: life, end: end}, err
}

func (c *deafConn) Write(p []byte) (int, error) {
	if c.writes.Add(1) > 1 {
		<-c.life.Done()
	}
	return c.Conn.Write(p)
}

func (c *deafConn) Close() error {
	defer c.end()
	return c.Conn.Close()
}

func TestUnreadErrorsAreCharged(t *testing.T) {
	long := strings.Repeat("\xff", 3500)
	calls := func(name, value string) func(*http2.Framer) {
		return func(framer *http2.Framer) {
			var block bytes.Buffer
			encoder := hpack.NewEncoder(&block)
			for i := range uint32(2000) {
				block.Reset()
				fields := map[string]string{":method": "POST", ":path": healthpb.Health_Check_FullMethodName, ":authority": "node", "content-type": "application/grpc"}
				fields[name] = value
				for _, field := range []string{":method", ":path", ":authority", "content-type", "grpc-encoding", "trace-bin"} {
					if fields[field] != "" {
						encoder.WriteField(hpack.HeaderField{Name: field, Value: fields[field]})
					}
				}
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: true})
			}
		}
	}
	for name, flood := range map[string]func(*http2.Framer){
		"a wrong content type": calls("content-type", long),
		"an unknown encoding":  calls("grpc-encoding", long),
		"malformed metadata":   calls("trace-bin", long),
		"no token":             calls(":path", api.Tideline_Read_FullMethodName),
		"settings": func(framer *http2.Framer) {
			for range 200 {
				framer.WriteSettings(make([]http2.Setting, 1000)...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := New(false, Limits{})
			g.strangers.bytes.useLimit = megabyte
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			server := g.NewServer()
			healthpb.RegisterHealthServer(server, healthpb.UnimplementedHealthServer{})
			go server.Serve(g.Listen(deafListener{listener}))
			defer server.Stop()

			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			sent := bytes.NewBufferString(http2.ClientPreface)
			framer := http2.NewFramer(sent, nil)
			framer.WriteSettings()
			flood(framer)
			conn.Write(sent.Bytes()) // It fails if the node has hung up already.
			for end := time.Now().Add(20 * time.Second); g.hits[Answers].Load() == 0; time.Sleep(time.Millisecond) {
				if time.Now().After(end) {
					t.Fatal("the connection is still open")
				}
			}
			waitUntilUsed(t, &g.strangers.connections, Connections, 0, 0)
		})
	}
}

func TestHeadersThatNeverEndAreCutOff(t *testing.T) {
	var sent bytes.Buffer
	framer := http2.NewFramer(&sent, nil)
	sent.WriteString(http2.ClientPreface)
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1})
	for sent.Len() < megabyte {
		framer.WriteContinuation(1, false, nil)
	}
	m := newFrameMeter(nil, nil)
	m.in.Reset(&sent)
	if io.Copy(io.Discard, m); m.decoded.Len() > maxHeaderFrameBytes {
		t.Errorf("%d bytes were kept", m.decoded.Len())
	}
}

func TestACallerThatReadsItsErrorsOwesNothing(t *testing.T) {
	g := New(false, Limits{})
	g.strangers.bytes.useLimit = megabyte
	service := api.NewTidelineClient(serve(t, g)())
	ctx := metadata.AppendToOutgoingContext(t.Context(), "trace-bin", strings.Repeat("x", 1000))
	for range 500 {
		service.Read(ctx, &api.ReadRequest{})
	}
	if hits := g.hits[Answers].Load(); hits > 0 {
		t.Errorf("it was cut off %d times", hits)
	}
}

func (generous) LoadCursor(_ context.Context, r *api.LoadCursorRequest) (*api.LoadCursorResponse, error) {
	return nil, status.Errorf(codes.NotFound, "there is no %q", r.Name)
}

func TestAnErrorQuotesLittleOfItsRequest(t *testing.T) {
	service := api.NewTidelineClient(serve(t, New(true, Limits{}))())
	_, err := service.LoadCursor(t.Context(), &api.LoadCursorRequest{Name: strings.Repeat("é", 100_000)})
	if s := status.Convert(err); s.Code() != codes.NotFound || len(s.Message()) > 2*maxErrorBytes {
		t.Errorf("the error is %v, with %d bytes", s.Code(), len(s.Message()))
	}
}
