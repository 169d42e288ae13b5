package resolver_test

import (
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/resolver"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// instance starts a gRPC server and registers it. It serves until the test ends, so
// only the registry can make a caller leave it.
func instance(t *testing.T, c *client.Client, ttl time.Duration) (string, *client.Lease) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := grpc.NewServer()
	healthpb.RegisterHealthServer(server, health.NewServer())
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	addr := listener.Addr().String()
	lease, err := c.Register(t.Context(), client.Instance{Service: "payments/api", Name: addr, Endpoint: addr, TTL: ttl}, client.LeaseOptions{})
	check(t, err)
	return addr, lease
}

// awaitCallsTo waits until a run of calls reaches exactly these addresses.
func awaitCallsTo(t *testing.T, conn *grpc.ClientConn, want ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for slices.Sort(want); ; time.Sleep(20 * time.Millisecond) {
		reached := map[string]bool{}
		for range 20 {
			var p peer.Peer
			if _, err := healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{}, grpc.Peer(&p), grpc.WaitForReady(true)); err != nil {
				t.Fatalf("waiting for calls to go to %v: %v", want, err)
			}
			reached[p.Addr.String()] = true
		}
		if slices.Equal(slices.Sorted(maps.Keys(reached)), want) {
			return
		}
	}
}

func TestCallsFollowTheRegistry(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	conn, err := grpc.NewClient("tideline:///payments/api", grpc.WithResolvers(resolver.New(c)), grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer conn.Close()
	conn.Connect() // Before there is any instance.

	staying, _ := instance(t, c, time.Hour)
	draining, drainingLease := instance(t, c, time.Hour)
	expiring, expiringLease := instance(t, c, 5*time.Second)
	awaitCallsTo(t, conn, staying, draining, expiring)

	expiringLease.Abandon()
	awaitCallsTo(t, conn, staying, draining)

	subset := client.Subset{Key: "caller", Size: 1}
	narrow, err := grpc.NewClient("tideline:///payments/api", grpc.WithResolvers(resolver.NewSubset(c, subset)), grpc.WithTransportCredentials(insecure.NewCredentials()))
	check(t, err)
	defer narrow.Close()
	share, err := c.Discover(t.Context(), "payments/api", client.DiscoverOptions{Subset: subset})
	check(t, err)
	awaitCallsTo(t, narrow, share.Instances[0].Endpoint)

	_, err = drainingLease.Update(t.Context(), draining, nil, true)
	check(t, err)
	awaitCallsTo(t, conn, staying)
	awaitCallsTo(t, narrow, staying)

	localcluster.Kill(cluster.Nodes()...)
	awaitCallsTo(t, conn, staying)
}

func TestAConnectionThatWakesInAnOutageHasTheLastList(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Shards: 1})
	c, err := client.New(client.Config{Addrs: cluster.Addrs(), Timeout: time.Minute})
	check(t, err)
	defer c.Close()
	conn, err := grpc.NewClient("tideline:///payments/api", grpc.WithResolvers(resolver.New(c)),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithIdleTimeout(200*time.Millisecond))
	check(t, err)
	defer conn.Close()
	awaitSleep := func() {
		for state := conn.GetState(); state != connectivity.Idle; state = conn.GetState() {
			conn.WaitForStateChange(t.Context(), state)
		}
	}

	old, oldLease := instance(t, c, time.Hour)
	awaitCallsTo(t, conn, old)
	awaitSleep()

	// The list changes while the connection sleeps.
	_, err = oldLease.Update(t.Context(), old, nil, true)
	check(t, err)
	current, _ := instance(t, c, time.Hour)
	time.Sleep(time.Second)

	localcluster.Kill(cluster.Nodes()...)
	awaitCallsTo(t, conn, current)
	awaitSleep()
	awaitCallsTo(t, conn, current)
}

func TestATargetIsNotTakenForAServiceWithAShorterName(t *testing.T) {
	c, err := client.New(client.Config{Addrs: clustertest.Start(t, localcluster.Config{Shards: 1}).Addrs()})
	check(t, err)
	defer c.Close()
	instance(t, c, time.Hour)
	for _, service := range []string{"payments/api#v2", "payments/api?v2"} {
		conn, err := grpc.NewClient("tideline:///"+service, grpc.WithResolvers(resolver.New(c)), grpc.WithTransportCredentials(insecure.NewCredentials()))
		check(t, err)
		defer conn.Close()
		if _, err := healthpb.NewHealthClient(conn).Check(t.Context(), &healthpb.HealthCheckRequest{}); err == nil || !strings.Contains(err.Error(), "%23") {
			t.Errorf("a call to %s got %v", service, err)
		}
	}
}
