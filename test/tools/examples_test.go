//go:build tools

package tools

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
)

func TestGoExampleOutlivesAWorker(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	run(t, "go", "build", "-o", bin, "./examples/go/...")
	c, listen := startCluster(t), net.JoinHostPort(ownHost(), "18080")
	start(t, filepath.Join(bin, "gateway"), "-addr", c.addr, "-listen", listen)
	await(t, func() string { return attempt(t, "curl", "-sS", listen) }, "404")

	stuck := start(t, filepath.Join(bin, "worker"), "-addr", c.addr, "-step", "1h")
	caller := start(t, "curl", "-sSN", "-X", "POST", listen+"/executions/17")
	await(t, func() string { return attempt(t, "curl", "-sS", c.addr+"/v1/discover?service=executions/17") }, "owner")
	stuck.kill()
	start(t, filepath.Join(bin, "worker"), "-addr", c.addr, "-step", "10ms")

	output := await(t, caller.output, "done at")
	if steps := regexp.MustCompile(`(?m)^\w+`).FindAllString(output, -1); !slices.Equal(steps, []string{"fetched", "built", "tested", "done"}) {
		t.Errorf("the caller got:\n%s", output)
	}
}

func TestGoExampleRepeatsNoStepWhenTheFirstAreTrimmed(t *testing.T) {
	t.Parallel()
	bin := t.TempDir()
	run(t, "go", "build", "-o", bin, "./examples/go/...")
	c, listen := startCluster(t), net.JoinHostPort(ownHost(), "18080")
	start(t, filepath.Join(bin, "gateway"), "-addr", c.addr, "-listen", listen)
	start(t, filepath.Join(bin, "worker"), "-addr", c.addr, "-step", "10ms")
	await(t, func() string { return attempt(t, "curl", "-sS", listen) }, "404")

	c.append("executions/17", "tested at another worker") // All that retention has left.
	output := await(t, start(t, "curl", "-sSN", "-X", "POST", listen+"/executions/17").output, "done at")
	if steps := regexp.MustCompile(`(?m)^\w+`).FindAllString(output, -1); !slices.Equal(steps, []string{"tested", "done"}) {
		t.Errorf("the caller got:\n%s", output)
	}
}

func TestPythonExampleGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	consume := func() process { return start(t, "python3", "examples/python/consumer.py", "--addr", c.addr, "orders") }
	c.append("orders", "order 1")
	first := consume()
	saved := c.append("orders", "order 2").Cursor()
	await(t, first.output, "order 1\n", "order 2\n")
	await(t, func() string { return attempt(t, "curl", "-sS", c.addr+"/v1/load-cursor?name=consumers/orders") }, string(saved))
	await(t, func() string { return attempt(t, "curl", "-sS", c.addr+"/v1/discover?service=consumers/orders") }, "pid-")
	first.kill()

	c.append("orders", "order 3")
	if output := await(t, consume().output, "order 3\n"); regexp.MustCompile(`order [12]`).MatchString(output) {
		t.Errorf("the second run handled old events:\n%s", output)
	}
}

// Otherwise retention would overtake the saved cursor, and the next run would report a loss.
func TestPythonExampleMovesItsCursorWhileItsStreamIsQuiet(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	cluster, err := c.client.Cluster(t.Context())
	check(t, err)
	neighbour := "n"
	for cluster.ShardOf(neighbour) != cluster.ShardOf("orders") {
		neighbour += "n"
	}
	c.append("orders", "order 1")
	await(t, start(t, "python3", "examples/python/consumer.py", "--addr", c.addr, "orders").output, "order 1\n")
	other := c.append(neighbour, "other")
	await(t, func() string {
		saved, _ := c.client.LoadCursor(t.Context(), "consumers/orders")
		_, next, _ := cluster.Locate(saved)
		return fmt.Sprint(next > other.Offset)
	}, "true")
}

// A proxy turns away the first two calls of each route, as a node does at a limit.
func TestPythonExampleRepeatsACallThatIsTurnedAway(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.addr})
	var mu sync.Mutex
	calls := map[string]int{}
	count := func(path string, more int) int {
		mu.Lock()
		defer mu.Unlock()
		calls[path] += more
		return calls[path]
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch count(r.URL.Path, 1) {
		case 1:
			http.Error(w, `{"code": "RESOURCE_EXHAUSTED", "message": "no room"}`, http.StatusTooManyRequests)
		case 2:
			http.Error(w, `{"code": "CANCELLED", "message": "evicted"}`, 499)
		default:
			node.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	c.append("orders", "order 1")
	consumer := start(t, "python3", "examples/python/consumer.py", "--addr", proxy.Listener.Addr().String(), "orders")
	defer consumer.kill()
	await(t, func() string { return fmt.Sprint(count("/v1/renew", 0) > 2) }, "true")
	if output := await(t, consumer.output, "order 1\n"); strings.Contains(output, "registering again") {
		t.Errorf("its lease never ended, and it said:\n%s", output)
	}
}

func TestPythonExampleKeepsItsLeaseWhenItsNodeFreezes(t *testing.T) {
	c := startCluster(t)
	// Freezing the writer would give the lease a new TTL, so the example gets a follower first.
	const service = "consumers/orders"
	_, replicas := c.client.Route(c.append(service, "").Shard)
	slices.Reverse(replicas)
	watcher, err := c.client.WatchService(t.Context(), service, client.WatchOptions{})
	check(t, err)
	consumer := start(t, "python3", "examples/python/consumer.py", "--addr", strings.Join(replicas, ","), "orders")
	await(t, func() string { return attempt(t, "curl", "-sS", c.addr+"/v1/discover?service="+service) }, "pid-")
	for _, n := range c.Nodes() {
		if n.Addr == replicas[0] {
			n.Pause()
		}
	}

	twoTTLs, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	for twoTTLs.Err() == nil {
		if e, _ := watcher.Next(twoTTLs); e.Type == client.Expired {
			t.Fatal("the lease expired")
		}
	}
	c.append("orders", "order 1")
	await(t, consumer.output, "order 1\n")
}
