package server

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/gateway"
	"github.com/harborline/tideline/internal/transport"
)

// flushLimit is how long a stopped node's last messages get to leave.
const flushLimit = 500 * time.Millisecond

// A port is everything that a node serves on its one listener.
type port struct {
	peers   *transport.Peers
	gateway *gateway.Gateway
	grpc    *grpc.Server
	http    *http.Server
	stopMux context.CancelFunc
	serving sync.WaitGroup
}

func openPort(c Config, listener net.Listener, l *loop, peers *transport.Peers) *port {
	status := &statusCache{loop: l}
	p := &port{
		peers:   peers,
		gateway: gateway.New(c.Node.Addr, c.dialer()),
		grpc:    newGRPCServer(),
		http:    newHTTPServer(c),
	}
	api.RegisterSessionsServer(p.grpc, sessions{loop: l})
	api.RegisterTidelineServer(p.grpc, p.gateway)
	healthpb.RegisterHealthServer(p.grpc, health{status: status})
	reflection.Register(p.grpc)

	relay := &transport.Relay{Dialer: c.dialer(), IsMember: status.isMember}
	mux := transport.NewMux(listener, c.Log)
	mux.Handle(transport.PeerPreamble, peers.Serve)
	mux.Handle(api.RelayPreamble, relay.Serve)
	grpcListener := mux.Listen(transport.HTTP2Preamble)
	httpListener := mux.Listen("")

	var ctx context.Context
	ctx, p.stopMux = context.WithCancel(context.Background())
	p.serving.Go(func() { mux.Serve(ctx) })
	// These listeners fail only by being closed.
	p.serving.Go(func() { _ = p.grpc.Serve(grpcListener) })
	p.serving.Go(func() { _ = p.http.Serve(httpListener) })
	return p
}

// close lets out what the stopped node had still to say, and closes the port.
func (p *port) close() {
	defer time.AfterFunc(flushLimit, p.grpc.Stop).Stop()
	p.gateway.EndWatches()
	p.serving.Go(p.grpc.GracefulStop)
	// Peers take a closed port for a dead node, so their messages go first.
	p.peers.Close(flushLimit)
	p.stopMux()
	p.http.Close()
	p.serving.Wait()
	p.gateway.Close()
}
