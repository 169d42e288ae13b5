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
	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestTheBalancersCarryAsMuchAsANodeDoes(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.register(client.Instance{Service: "web", Name: "a", Meta: map[string]string{"k": strings.Repeat("v", 3900)}})
	haproxy := c.startHAProxy()
	nginxGRPC, nginxHTTP := c.startNginx()
	for name, addrs := range map[string][2]string{"HAProxy": {haproxy, haproxy}, "nginx": {nginxGRPC, nginxHTTP}} {
		service, probe := clustertest.StockGRPC(t, addrs[0]), "http://"+addrs[1]+"/healthz"
		await(t, func() string { return attempt(t, "curl", "-si", probe) }, "200 OK")

		t.Run(name+"/a conflict that quotes a large registration", func(t *testing.T) {
			_, err := service.Register(t.Context(), &api.RegisterRequest{Registration: &api.Registration{Service: "web", Instance: "a", TtlMs: 60_000}, IfAbsent: true})
			if s := status.Convert(err); s.Code() != codes.FailedPrecondition || len(s.Details()) != 1 || s.Details()[0].(*api.Conflict).Registration == nil {
				t.Errorf("got %v", err)
			}
		})
		t.Run(name+"/a header as long as a cursor of many shards", func(t *testing.T) {
			expect(t, attempt(t, "curl", "-si", "-H", "Last-Event-ID: "+strings.Repeat("c", 60_000), probe), "200 OK")
		})
		t.Run(name+"/hundreds of watches on one connection", func(t *testing.T) {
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
}

func TestRenewalsBehindNginxGoRoundAFrozenNode(t *testing.T) {
	if knownbug.Expect(t, "nginx-keeps-calling-a-frozen-node", `a renewal had no answer`) {
		return
	}
	c := startCluster(t)
	grpcAddr, httpAddr := c.startNginx()
	await(t, func() string { return attempt(t, "curl", "-s", "http://"+httpAddr+"/servingz") }, "serving")
	registered, err := c.client.RegisterOnce(t.Context(), client.Instance{Service: "web", Name: "a", TTL: time.Hour}, false)
	check(t, err)
	c.Node(0).Pause()
	service := clustertest.StockGRPC(t, grpcAddr)
	for range 2 * len(c.Nodes()) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err := service.Renew(ctx, &api.LeaseRequest{Service: "web", Instance: "a", Incarnation: registered.Incarnation()})
		if cancel(); status.Code(err) == codes.DeadlineExceeded {
			t.Fatal("a renewal had no answer")
		}
	}
}
