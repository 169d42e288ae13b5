package server

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/server/gateway"
	"github.com/harborline/tideline/internal/server/guard"
	"github.com/harborline/tideline/internal/server/metrics"
	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/internal/server/storage"
	"github.com/harborline/tideline/internal/server/transport"
)

// flushLimit is how long a stopped node's last messages get to leave.
const flushLimit = 500 * time.Millisecond

// A port is everything that a node serves on its one listener.
type port struct {
	peers   *transport.Peers
	gateway *gateway.Gateway
	guard   *guard.Guard
	grpc    guard.Server
	others  *translators
	stopMux context.CancelFunc
	serving sync.WaitGroup
}

func openPort(c Config, listener net.Listener, l *eventLoop, peers *transport.Peers, store *storage.Store) (*port, error) {
	status := &statusCache{build: l.status}
	l.recentStatus = status
	service := gateway.New(c.Node.Addr, l.dialLocal, l.reach)
	service.Standbys = &l.standbys
	service.DialNode = c.dialGRPC
	service.NoteMessage = (&pipelineMeter{loop: l}).noteMessage
	service.NewCounter = func() func(int, uint32) {
		var caller poller.Outsider
		return func(appends int, shard uint32) { l.poller.Count(&caller, appends, shard) }
	}
	service.ClusterVersion = func() api.ClusterVersion { return api.ClusterVersion(l.clusterVersion.Load()) }
	others, err := newTranslators(c, l.guard, service, metrics.Source{Status: status.get, Measures: l.measures, Disk: store.Stats, LimitHits: l.guard.Hits, Stalls: l.stalls, SocketThreads: l.poller.SocketThreads, CertificateEnds: c.certEnds})
	if err != nil {
		listener.Close()
		peers.Close(0)
		service.Close()
		return nil, err
	}
	p := &port{peers: peers, gateway: service, guard: l.guard, grpc: newGRPCServer(l.guard), others: others}
	api.RegisterTidelineServer(p.grpc, p.gateway)
	healthpb.RegisterHealthServer(p.grpc, health{status: status})
	c.serveXDS(p.grpc, l.guard, service)
	reflection.Register(p.grpc)

	if room := l.guard.FitDescriptors(); room < cmp.Or(c.Limits.Connections, guard.DefaultLimits.Connections) {
		c.Log.Warn("the limit on open files leaves room for fewer clients than --max-connections: raise it with ulimit -n", "connections", room)
	}
	mux := transport.NewMux(l.guard.Listen(poller.Listener{Listener: l.poller.Beating(listener)}), c.Log)
	mux.TLS, l.handshakeLag = c.serverTLS, mux.HandshakeLag
	mux.Handle(transport.PeerPreamble, l.admitPeers(peers.Serve))
	mux.Handle(api.SessionPreamble, l.serveSession)
	grpcListener := poller.PacedListener{Listener: mux.Listen(transport.HTTP2Preamble)}
	httpListener := guard.CountLines(mux.Listen(""))

	var ctx context.Context
	ctx, p.stopMux = context.WithCancel(context.Background())
	p.serving.Go(func() { mux.Serve(ctx) })
	// These listeners fail only by being closed.
	p.serving.Go(func() { _ = p.grpc.Serve(grpcListener) })
	p.serving.Go(func() { _ = others.http.Serve(httpListener) })
	return p, nil
}

// close lets out what the stopped node had still to say, and closes the port.
func (p *port) close() {
	p.gateway.EndWatches()
	defer time.AfterFunc(flushLimit, p.endCalls).Stop()
	p.serving.Go(p.grpc.GracefulStop)
	// Peers take a closed port for a dead node, so their messages go first.
	p.peers.Close(flushLimit)
	p.stopMux()
	p.others.close()
	p.serving.Wait()
	p.gateway.Close()
}

// endCalls ends all that gRPC would wait for: handlers that still use their clients, and connections that are half open.
func (p *port) endCalls() {
	p.guard.DropStrangers()
	p.gateway.Close()
	p.grpc.Stop()
}
