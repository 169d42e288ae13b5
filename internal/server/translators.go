package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	discoverypb "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/server/calls"
	"github.com/harborline/tideline/internal/server/gateway"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/metrics"
	"github.com/harborline/tideline/internal/server/nameserver"
	"github.com/harborline/tideline/internal/server/web"
	"github.com/harborline/tideline/internal/server/xds"
)

// maxHeaderBytes bounds what is read of an HTTP request before its token is checked.
// It has room for the cursor of a prefix watch, which HTTP carries in a header.
const maxHeaderBytes = 256 << 10

// translators are the ways into the public service that aren't gRPC.
type translators struct {
	http *http.Server
	dns  *nameserver.Server
}

func newTranslators(c Config, g *guard.Guard, service api.TidelineServer, node metrics.Source) (t *translators, err error) {
	t = new(translators)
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
		pass, err := g.Admit(g.Issue(access.Rights{Read: c.DNS.Prefixes}))
		if err == nil {
			t.dns, err = nameserver.Start(c.DNS, published{service, pass}, g.Listen)
		}
		if err != nil {
			return nil, fmt.Errorf("serving DNS: %w", err)
		}
	}
	return t, nil
}

// serveXDS adds xDS to the port's gRPC server, if any prefix is to be served.
func (c Config) serveXDS(on grpc.ServiceRegistrar, g *guard.Guard, service *gateway.Gateway) {
	history := func() string { return api.ClusterName(g.Cluster()) + "-" + g.LaterHistory(0) }
	if len(c.XDSPrefixes) > 0 {
		discoverypb.RegisterAggregatedDiscoveryServiceServer(on, xds.New(xds.Config{Prefixes: c.XDSPrefixes, Follow: service.Follow, History: history}))
	}
}

// httpHosts is web.Config.Hosts. With TLS, a browser checks the name against the certificate.
func (c Config) httpHosts() []string {
	if c.Certs != "" {
		return nil
	}
	return append([]string{c.Listen, c.Node.Addr}, c.HTTPHosts...)
}

// published is the registry as DNS sees it: through a pass that may read only the published prefixes.
type published struct {
	service api.TidelineServer
	pass    *guard.Pass
}

func (p published) Discover(ctx context.Context, r *api.DiscoverRequest) (listing *api.DiscoverResponse, err error) {
	keep := func(answer any) { listing = answer.(*api.DiscoverResponse) }
	err = p.pass.Call(ctx, p.service, calls.Of(api.Tideline_Discover_FullMethodName), r, keep)
	return listing, err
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
}
