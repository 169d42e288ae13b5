// Package web is everything that a node says over HTTP: the public API as JSON,
// watches as server-sent events, service discovery for Prometheus, the status page,
// metrics and health checks.
//
// It only translates. The routes are those of package calls, and each request goes through the
// guard to the public service as a gRPC call does, so it can do nothing that a gRPC caller couldn't.
package web

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/server/guard"
)

const (
	// maxBodyBytes has room for the largest batch in base64.
	maxBodyBytes = 2 * api.MaxBatchBytes
	// AnswerTimeout is how long a caller has to read an answer, counted from its
	// request's headers. A watch has sendTimeout for each event instead.
	AnswerTimeout = 3 * time.Minute
	// longestCall leaves time to send the answer.
	longestCall = AnswerTimeout - 10*time.Second
	// probeTimeout is how long the node gets to answer a health check.
	probeTimeout = 2 * time.Second
)

//go:embed page
var embedded embed.FS

// toJSON keeps the .proto file's names, and spells out zeros.
var toJSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

// Config is what the handler serves.
type Config struct {
	// Service is the node's public service.
	Service api.TidelineServer
	// Guard checks and charges every request.
	Guard *guard.Guard
	// Status asks this node how it is, for the health checks.
	Status  func(context.Context) (*api.NodeStatus, error)
	Metrics http.Handler
	// Profiling serves /debug/pprof/.
	Profiling bool
	// Hosts, unless it is nil, has the host names that requests may be for, besides
	// those that no web site can have. Ports are ignored.
	Hosts []string
}

// Handler returns the handler of every route.
func Handler(c Config) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/v1/", c.forTokens(newRoutes(c.Service).serve))
	mux.Handle("GET /metrics", c.only(monitors, c.Metrics.ServeHTTP))
	mux.HandleFunc("GET /healthz", c.healthz)
	mux.HandleFunc("GET /readyz", c.readyz)
	mux.HandleFunc("GET /servingz", c.servingz)
	mux.Handle("GET /{$}", page())
	mux.Handle("GET /page/", http.StripPrefix("/page", page()))
	if c.Profiling {
		mux.Handle("/debug/pprof/", c.only(admins, pprof.Index))
		mux.Handle("/debug/pprof/profile", c.only(admins, pprof.Profile))
		mux.Handle("/debug/pprof/symbol", c.only(admins, pprof.Symbol))
		mux.Handle("/debug/pprof/trace", c.only(admins, pprof.Trace))
	}
	// Otherwise any site that a developer visits could post to their local cluster.
	return metered(c.forKnownHosts(http.NewCrossOriginProtection().Handler(mux)))
}

func page() http.Handler {
	dir, _ := fs.Sub(embedded, "page") // It fails only for a malformed name.
	files := http.FileServerFS(dir)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The page shows names and payloads that any client may have written.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
}

// healthz fails only if the node's turns have stopped. A restart wouldn't cure anything
// else, and with another node down it could make the cluster wait for that one.
func (c Config) healthz(w http.ResponseWriter, r *http.Request) {
	if c.probe(w, r) != nil {
		fmt.Fprintln(w, "ok")
	}
}

// readyz approves the next step of a rolling restart or replacement, so it fails while the node
// lacks history. With ?serving it does without the epoch store, for where one probe also steers traffic.
func (c Config) readyz(w http.ResponseWriter, r *http.Request) {
	switch status := c.probe(w, r); {
	case status == nil:
	case overview.Complete(status):
		fmt.Fprintln(w, "ready")
	case r.URL.Query().Has("serving") && overview.Serves(status) && status.Incomplete == "":
		fmt.Fprintln(w, "serving")
	case status.Incomplete != "":
		c.failProbe(w, r, "not ready", append([]string{status.Incomplete}, status.Problems...))
	default:
		c.failProbe(w, r, "not ready", status.Problems)
	}
}

// servingz is for load balancers. It says nothing of whether another node may be stopped.
func (c Config) servingz(w http.ResponseWriter, r *http.Request) {
	switch status := c.probe(w, r); {
	case status == nil:
	case overview.Serves(status):
		fmt.Fprintln(w, "serving")
	default:
		c.failProbe(w, r, "not serving", status.Problems)
	}
}

// failProbe gives the reasons only to those who may see the status.
func (c Config) failProbe(w http.ResponseWriter, r *http.Request, verdict string, reasons []string) {
	if c.check(monitors, r) == nil {
		verdict += ": " + strings.Join(reasons, "; ")
	}
	http.Error(w, verdict, http.StatusServiceUnavailable)
}

// probe returns the node's status, or answers with an error and returns nil.
func (c Config) probe(w http.ResponseWriter, r *http.Request) *api.NodeStatus {
	ctx, cancel := context.WithTimeout(r.Context(), probeTimeout)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		http.Error(w, "the node doesn't answer: "+err.Error(), http.StatusServiceUnavailable)
		return nil
	}
	return status
}
