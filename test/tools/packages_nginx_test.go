//go:build tools

package tools

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
)

// checkFrozenNodeBehindNginx wants every call to go where the client has found a node that works.
func checkFrozenNodeBehindNginx(t *testing.T, l language, dir string) {
	const calls = 9
	c := startCluster(t)
	grpcAddr, httpAddr := c.startNginx()
	await(t, func() string { return attempt(t, "curl", "-s", "http://"+httpAddr+"/servingz") }, "serving")
	_, err := c.client.Put(t.Context(), "key", []byte("the value"), client.PutOptions{})
	check(t, err)
	c.Node(0).Pause()
	// The driver has both ends of the pipe, so its input never ends.
	driver := start(t, "env", script(dir, fmt.Sprintf(`mkfifo gets; exec <>gets
		printf '{"id": %%d, "do": "get", "name": "key"}\n' {1..%d} >gets
		`, calls)+l.exec("driver"), addrVariable(grpcAddr))...)
	await(t, func() string {
		return fmt.Sprint(strings.Count(driver.output(), `"id"`), " replies:\n", driver.output())
	}, fmt.Sprint(calls, " replies"))
	if output := driver.output(); strings.Count(output, "the value") != calls {
		t.Errorf("some calls failed:\n%s", output)
	}
}

// A package keeps a connection for as long as its pipeline has a pulse.
func TestBehindNginxAPackagesCallsGoToTheNodeOfItsPipeline(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	grpcAddr, httpAddr := c.startNginx()
	await(t, func() string { return attempt(t, "curl", "-s", "http://"+httpAddr+"/servingz") }, "serving")
	check(t, c.Node(0).Stop(t.Context()))
	connect := func(agent string) (*grpc.ClientConn, error) {
		conn, err := grpc.NewClient(grpcAddr, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithUserAgent(agent))
		check(t, err)
		t.Cleanup(func() { conn.Close() })
		pipeline, err := api.NewTidelineClient(conn).AppendPipeline(t.Context())
		if err == nil {
			_, err = pipeline.Recv()
		}
		return conn, err
	}
	var kept []*grpc.ClientConn
	for range 30 { // About a third of them belong to the stopped node.
		if conn, err := connect("tideline-python"); err == nil {
			kept = append(kept, conn)
		}
	}
	if len(kept) == 0 {
		t.Fatal("no pipeline had a pulse")
	}
	for range 6 { // Other callers still get the next node.
		_, err := connect("other")
		check(t, err)
	}
	check(t, c.Node(0).Start())
	check(t, c.WaitRepaired(t.Context()))
	c.Node(0).Pause()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for _, conn := range kept {
		if _, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, new(grpc_health_v1.HealthCheckRequest)); err != nil {
			t.Fatalf("a call beside a sound pipeline failed: %v", err)
		}
	}
}
