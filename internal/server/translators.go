package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/metrics"
	"github.com/harborline/tideline/internal/server/nameserver"
	"github.com/harborline/tideline/internal/server/web"
)

const (
	// innerBufferBytes is the size of the in-memory connection, each way, and the
	// most that it buffers for a watch whose caller isn't reading.
	innerBufferBytes = 64 << 10
	// maxHeaderBytes bounds what is read of an HTTP request before its token is checked.
	// It has room for the cursor of a prefix watch, which HTTP carries in a header.
	maxHeaderBytes = 256 << 10
)

// translators are the ways in that aren't gRPC. They call the node's own gRPC
// server over a connection in memory, so whatever that checks, it checks for them.
type translators struct {
	// inner is for the gRPC server to serve.
	inner *bufconn.Listener
	conn  *grpc.ClientConn
	http  *http.Server
	dns   *nameserver.Server
}

func newTranslators(c Config, g *guard.Guard, node metrics.Source) (t *translators, err error) {
	t = &translators{inner: bufconn.Listen(innerBufferBytes)}
	t.conn, err = grpc.NewClient("passthrough:///"+c.Node.Addr,
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return t.inner.DialContext(ctx) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(innerBufferBytes),
		grpc.WithStaticConnWindowSize(4<<20),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	if err != nil {
		return nil, err
	}
	service := api.NewTidelineClient(t.conn)
	t.http = &http.Server{
		Handler: web.Handler(web.Config{
			Service: service, Guard: g, Status: node.Status, Metrics: metrics.Handler(node),
			Profiling: c.Profiling, Hosts: c.httpHosts(),
		}),
		ConnContext:       web.ConnContext,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       guard.RequestTimeout,
		WriteTimeout:      web.AnswerTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(c.Log.Handler(), slog.LevelWarn),
	}
	if c.DNS.Listen != "" {
		published := bearerConn{t.conn, g, g.Issue(access.Rights{Read: c.DNS.Prefixes})}
		if t.dns, err = nameserver.Start(c.DNS, api.NewTidelineClient(published), g.Listen); err != nil {
			return nil, errors.Join(fmt.Errorf("serving DNS: %w", err), t.conn.Close())
		}
	}
	return t, nil
}

// httpHosts is web.Config.Hosts. With TLS, a browser checks the name against the certificate.
func (c Config) httpHosts() []string {
	if c.Certs != "" {
		return nil
	}
	return append([]string{c.Listen, c.Node.Addr}, c.HTTPHosts...)
}

// A bearerConn adds a token to unary calls, and charges it for each answer until that is decoded.
type bearerConn struct {
	*grpc.ClientConn
	guard *guard.Guard
	token string
}

func (c bearerConn) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	pass, err := c.guard.Admit(c.token)
	if err != nil {
		return err
	}
	ctx, release := c.guard.KeepAnswer(ctx, pass)
	defer release()
	return c.ClientConn.Invoke(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.token), method, request, response, options...)
}

func (t *translators) close() {
	if t.dns != nil {
		t.dns.Close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushLimit)
	defer cancel()
	if t.http.Shutdown(ctx) != nil { // Requests under way get to hear their outcome.
		t.http.Close()
	}
	t.conn.Close()
}
