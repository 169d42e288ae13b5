//go:build tools

package tools

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestHAProxyCarriesAsMuchAsANodeDoes(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.register(client.Instance{Service: "web", Name: "a", Meta: map[string]string{"k": strings.Repeat("v", 3900)}})
	addr := c.startHAProxy()
	service, probe := clustertest.StockGRPC(t, addr), "http://"+addr+"/healthz"

	t.Run("a conflict that quotes a large registration", func(t *testing.T) {
		_, err := service.Register(t.Context(), &api.RegisterRequest{Registration: &api.Registration{Service: "web", Instance: "a", TtlMs: 60_000}, IfAbsent: true})
		if s := status.Convert(err); s.Code() != codes.FailedPrecondition || len(s.Details()) != 1 || s.Details()[0].(*api.Conflict).Registration == nil {
			t.Errorf("got %v", err)
		}
	})
	t.Run("a header as long as a cursor of many shards", func(t *testing.T) {
		expect(t, attempt(t, "curl", "-si", "-H", "Last-Event-ID: "+strings.Repeat("c", 60_000), probe), "200 OK")
	})
	t.Run("hundreds of watches on one connection", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), patience/2)
		defer cancel()
		for i := range 200 {
			watch, err := service.Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "orders"}})
			if err == nil {
				_, err = watch.Recv()
			}
			if err != nil {
				t.Fatalf("after %d: %v", i, err)
			}
		}
	})
}

// A plain caller keeps its connection, however many of its calls time out. So the balancer must end that connection.
func TestRenewalsBehindHAProxyGoRoundAFrozenNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	addr := c.startHAProxy()
	registered, err := c.client.RegisterOnce(t.Context(), client.Instance{Service: "web", Name: "a", TTL: time.Hour}, false)
	check(t, err)
	renew := func(service api.TidelineClient) {
		t.Helper()
		await(t, func() string {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := service.Renew(ctx, &api.LeaseRequest{Service: "web", Instance: "a", Incarnation: registered.Incarnation()})
			return status.Code(err).String()
		}, "OK")
	}
	var callers []api.TidelineClient
	for range 2 * len(c.Nodes()) { // Two are at each node.
		service := clustertest.StockGRPC(t, addr)
		renew(service)
		callers = append(callers, service)
	}
	c.Node(0).Pause()
	for _, service := range callers {
		renew(service)
	}
	for range 2 * len(c.Nodes()) { // HAProxy has noticed by now, so the frozen node gets no new connection.
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		_, err := clustertest.StockGRPC(t, addr).Renew(ctx, &api.LeaseRequest{Service: "web", Instance: "a", Incarnation: registered.Incarnation()})
		cancel()
		if status.Code(err) == codes.DeadlineExceeded {
			t.Fatal("a renewal had no answer")
		}
	}
}

// A package judges its connection's node by its pipeline, so no other node may serve that connection's calls.
func TestBehindHAProxyAConnectionsCallsGoToTheNodeOfItsPipeline(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	addr := c.startHAProxy()
	nodeOf := func(service api.TidelineClient) string {
		pipeline, err := service.AppendPipeline(t.Context())
		check(t, err)
		first, err := pipeline.Recv()
		check(t, err)
		return first.Node
	}
	check(t, c.Node(0).Stop(t.Context()))
	nodes := map[api.TidelineClient]string{}
	for range 30 { // A third of them have the stopped node's turn.
		service := connectThrough(t, addr)
		nodes[service] = nodeOf(service)
	}
	check(t, c.Node(0).Start())
	check(t, c.WaitRepaired(t.Context()))
	for service, node := range nodes {
		if now := nodeOf(service); now != node {
			t.Errorf("a connection's calls went to %s and to %s", node, now)
		}
	}
}
