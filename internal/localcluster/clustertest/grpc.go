package clustertest

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/harborline/tideline/api"
)

// DialGRPC returns a connection without TLS, which lasts until the test ends.
func DialGRPC(t testing.TB, addr string) *grpc.ClientConn {
	t.Helper()
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// StockGRPC returns a client with a connection of its own and gRPC's default settings, so it takes no message over 4 MiB.
func StockGRPC(t testing.TB, addr string) api.TidelineClient {
	t.Helper()
	return api.NewTidelineClient(DialGRPC(t, addr))
}
