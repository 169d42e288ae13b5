package server

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/harborline/tideline/internal/netdial"
	"github.com/harborline/tideline/internal/server/guard"
)

// idleTimeout closes a gRPC or HTTP connection that has no call. Clients dial again by themselves.
const idleTimeout = time.Minute

// newGRPCServer returns the server for callers on the port.
func newGRPCServer(g *guard.Guard) guard.Server {
	return g.NewServer(
		grpc.MaxConcurrentStreams(4096),
		grpc.ConnectionTimeout(10*time.Second),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: idleTimeout, Time: 30 * time.Second, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		// Fixed windows spare each connection the pings that would size them. The guard sets a stream's.
		grpc.StaticConnWindowSize(4<<20),
	)
}

// dialGRPC is gateway.Gateway.DialNode.
func (c Config) dialGRPC(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := (&netdial.Dialer{Socket: c.dialer()}).Dial(ctx, addr)
	if err != nil || c.clientTLS == nil {
		return conn, err
	}
	config := c.clientTLS().Clone()
	config.ServerName, _, _ = net.SplitHostPort(addr)
	config.NextProtos = []string{"h2"}
	config.Certificates = nil // The caller's token is its only credential.
	secure := tls.Client(conn, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secure, nil
}
