//go:build slow

package resolver_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/resolver"
)

func TestAConnectionHasItsLastListHoweverManyOthersWentIdle(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	builder := resolver.New(c)
	dial := func(service string, idleAfter time.Duration) *grpc.ClientConn {
		conn, err := grpc.NewClient("tideline:///"+service, grpc.WithResolvers(builder),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithIdleTimeout(idleAfter))
		check(t, err)
		return conn
	}
	await := func(conn *grpc.ClientConn, want connectivity.State) {
		for state := conn.GetState(); state != want; state = conn.GetState() {
			conn.WaitForStateChange(t.Context(), state)
		}
	}

	addr, _ := instance(t, c, time.Hour)
	first := dial("payments/api", 500*time.Millisecond)
	defer first.Close()
	awaitCallsTo(t, first, addr)
	await(first, connectivity.Idle)
	for i := range 1024 {
		other := dial(fmt.Sprint("other/", i), 0)
		other.Connect()
		await(other, connectivity.TransientFailure) // Its list is empty.
		other.Close()
	}
	for end := time.Now().Add(time.Minute); resolver.CountLastLists() > 10; runtime.GC() {
		if time.Now().After(end) {
			t.Fatalf("%d lists are kept for one connection", resolver.CountLastLists())
		}
	}

	localcluster.Kill(cluster.Nodes()...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := healthpb.NewHealthClient(first).Check(ctx, &healthpb.HealthCheckRequest{}, grpc.WaitForReady(true)); err != nil {
		t.Fatalf("the first connection woke in an outage with no list: %v", err)
	}
	awaitCallsTo(t, first, addr)
}
