// Package xds serves the registry to Envoy and to gRPC's own resolvers: version 3 of the
// aggregated discovery service, with whole lists, for the services that a caller names.
//
// xDS can't say how stale a list is, and a caller that is sent an empty one fails all its calls.
// So this package keeps one rule, X1: send only a list that the registry has just confirmed. If
// there is none, end the stream. The caller then keeps the list that it has, and calls again.
//
//	client.View --> feed (one for each token and service) --> stream (one for each call) --> caller
package xds

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	discoverypb "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
)

const (
	// maxStaleness is the most for a list that is sent. A view is confirmed every api.ProgressInterval, and read every lookInterval.
	maxStaleness = 5 * time.Second
	lookInterval = time.Second
	// giveUpAfter is the staleness at which streams end. After 15 s without a first answer, gRPC would say that the service doesn't exist.
	giveUpAfter = 10 * time.Second
	// settleTime is how long instances get to register again after a restore or a recovery, before a caller from before it is told that there are none.
	settleTime = 5 * time.Minute
)

// Config is what a Server needs of its node.
type Config struct {
	// Prefixes pick the services to serve, by the start of their names.
	Prefixes []string
	// Follow runs work with the client of a call's token, until the node sends its watchers elsewhere. Its errors have gRPC codes.
	Follow func(call context.Context, work func(context.Context, *client.Client) error) error
	// History names the node's cluster and history.
	History func() string
}

// A Server's calls must have come through the guard.
type Server struct {
	discoverypb.UnimplementedAggregatedDiscoveryServiceServer
	config Config

	mu    sync.Mutex // guards feeds, and the readers of each
	feeds map[source]*feed
}

// New returns a server, which holds nothing while it has no calls.
func New(c Config) *Server { return &Server{config: c, feeds: map[source]*feed{}} }

// allow fails, with a gRPC code, unless a service is served to the holder of these rights.
func (s *Server) allow(rights *access.Rights, service string) error {
	if err := api.CheckName("service", service); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if err := rights.Need(access.Read, service); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	if !slices.ContainsFunc(s.config.Prefixes, func(prefix string) bool { return strings.HasPrefix(service, prefix) }) {
		return status.Errorf(codes.PermissionDenied, "service %q is not under this node's --xds-prefix", service)
	}
	return nil
}
