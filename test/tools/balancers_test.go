//go:build tools

package tools

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/grpcclient"
)

// shippedConfig writes a file of deploy/ with the cluster's addresses, and returns its path.
func (c cluster) shippedConfig(name string, replacements ...string) string {
	text, err := os.ReadFile(filepath.Join(root, "deploy", name))
	check(c.t, err)
	for i, addr := range c.Addrs() {
		replacements = append(replacements, fmt.Sprintf("node%d.example:7400", i+1), addr)
	}
	path := filepath.Join(c.t.TempDir(), name)
	check(c.t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600))
	return path
}

func TestCallersBehindHAProxyOutlastARollingRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.restartUnderCallers(c.startHAProxy())
}

// startHAProxy returns its address, once a node has answered there.
func (c cluster) startHAProxy() string {
	addr := ownHost() + ":7400"
	start(c.t, "haproxy", "-db", "-f", c.shippedConfig("haproxy.cfg", "bind :7400", "bind "+addr, "maxconn 8000", "maxconn 100"))
	await(c.t, func() string { return attempt(c.t, "curl", "-s", "http://"+addr+"/servingz") }, "serving")
	return addr
}

// connectThrough returns a connection that has reached a node. HAProxy closes one that is still trying a stopped node when that fails its check.
func connectThrough(t *testing.T, addr string) (service api.TidelineClient) {
	await(t, func() string {
		service = clustertest.StockGRPC(t, addr)
		_, err := service.RenewMany(t.Context(), new(api.RenewManyRequest))
		return status.Code(err).String()
	}, "OK")
	return service
}

func TestAMemberBehindHAProxyJoinsAgainAtAnotherNode(t *testing.T) {
	t.Parallel()
	addr := startCluster(t).startHAProxy()
	if first, second := joinOverHTTP(t, addr, "node"), joinOverHTTP(t, addr, "node"); first == second {
		t.Errorf("both calls reached %s, which may be frozen", first)
	}
}

// joinOverHTTP makes a member that lasts until the test ends, and returns one field of its first batch, as JSON.
func joinOverHTTP(t *testing.T, addr, field string) (found string) {
	events, err := http.Post("http://"+addr+"/v1/consume", "application/json", strings.NewReader(`{"group": "g", "streams": "s", "ttl_ms": 120000}`))
	check(t, err)
	t.Cleanup(func() { events.Body.Close() })
	for lines := bufio.NewScanner(events.Body); found == "" && lines.Scan(); {
		found = regexp.MustCompile(`"` + field + `": ?"[^"]*"`).FindString(lines.Text())
	}
	return found
}

func TestAMemberBehindHAProxyAcknowledgesAtItsOwnNode(t *testing.T) {
	t.Parallel()
	addr := startCluster(t).startHAProxy()
	service := clustertest.StockGRPC(t, addr)
	batches, err := service.Consume(t.Context(), &api.ConsumeRequest{Group: "g", Streams: new("s"), TtlMs: 120_000})
	check(t, err)
	pulse, err := batches.Recv()
	check(t, err)
	for range 1100 { // Some proxies replace a connection after 1,000 calls.
		_, err := service.Acknowledge(t.Context(), &api.AcknowledgeRequest{Member: pulse.Member})
		check(t, err)
	}

	member := joinOverHTTP(t, addr, "member")
	for range 10 { // Each has a connection of its own, so most reach another node.
		if answer := run(t, "curl", "-s", "http://"+addr+"/v1/acknowledge", "-d", "{"+member+"}"); !strings.Contains(answer, "valid_ms") {
			t.Fatalf("the answer to {%s} was %s", member, answer)
		}
	}
}

func TestAMemberBehindHAProxyOutlastsTheReturnOfAnotherNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	addr := c.startHAProxy()
	check(t, c.Node(0).Stop(t.Context()))
	members := map[string]api.TidelineClient{}
	for range 30 { // A third of them have the stopped node's turn.
		service := connectThrough(t, addr)
		batches, err := service.Consume(t.Context(), &api.ConsumeRequest{Group: "g", Streams: new("s"), TtlMs: 120_000})
		check(t, err)
		pulse, err := batches.Recv()
		check(t, err)
		members[pulse.Member] = service
	}
	check(t, c.Node(0).Start())
	check(t, c.WaitRepaired(t.Context()))
	for member, service := range members {
		if answer, err := service.Acknowledge(t.Context(), &api.AcknowledgeRequest{Member: member}); answer.GetValidMs() == 0 {
			t.Errorf("%s got %v, %v", member, answer, err)
		}
	}
}

func TestAStoppingNodeFailsItsProbeWhileItStillServes(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, localcluster.Config{Shards: 4, Args: []string{"--stop-delay", "1h"}}).Node(0)
	probe := func() string { return attempt(t, "curl", "-s", "-w", "%{http_code}", "http://"+n.Addr+"/servingz") }
	await(t, probe, "200")
	check(t, syscall.Kill(n.PID(), syscall.SIGTERM))
	await(t, probe, "stopping", "503")
	caller, err := client.New(client.Config{Addrs: []string{n.Addr}, OnlyAddrs: true, Timeout: patience})
	check(t, err)
	defer caller.Close()
	_, err = caller.Append(t.Context(), "orders", []byte("late"))
	check(t, err)
}

// expectLongPipeline sends 3 MB in one call, with no retry to hide a proxy that resets it.
func expectLongPipeline(t *testing.T, addr string) {
	pipeline, err := clustertest.StockGRPC(t, addr).AppendPipeline(t.Context())
	check(t, err)
	for range 100 {
		check(t, pipeline.Send(&api.AppendManyRequest{Appends: []*api.AppendRequest{{Stream: "bulk", Events: [][]byte{make([]byte, 30_000)}}}}))
		_, err := pipeline.Recv()
		check(t, err)
	}
}

// restartUnderCallers restarts each node in turn, while a gRPC pipeline appends and a browser's EventSource watches.
func (c cluster) restartUnderCallers(addr string) {
	t := c.t
	expectLongPipeline(t, addr)
	page := openTab(t, "http://"+addr+"/")
	page.eval(`(() => { window.seen = {state: "waiting", count: 0};
		new EventSource("/v1/watch?stream=orders").onmessage = m => {
			const e = JSON.parse(m.data);
			if (seen.state == "waiting") seen.state = "in order";
			if (e.type == "APPENDED" && parseInt(atob(e.data)) != seen.count++) seen.state = "wrong";
		} })()`)()
	seen := page.eval(`seen.state + " " + seen.count + "."`)
	await(t, seen, "in order 0.")

	described, err := c.client.Cluster(t.Context())
	check(t, err)
	producer := grpcclient.New(grpcclient.Config{Addrs: []string{addr}, Timeout: 20 * time.Second, Cluster: described})
	defer producer.Close()
	var appends sync.WaitGroup
	count, restarted := 0, make(chan struct{})
	appends.Go(func() {
		for tick := time.Tick(5 * time.Millisecond); ; count++ {
			select {
			case <-restarted:
				return
			case <-tick:
			}
			appends.Add(1)
			done := func(_ client.Ack, err error) {
				defer appends.Done()
				if err != nil {
					t.Error(err)
				}
			}
			if err := producer.AppendAsync(t.Context(), "orders", done, fmt.Appendf(nil, "%d", count)); err != nil {
				done(client.Ack{}, err)
			}
		}
	})
	stopAppending := sync.OnceFunc(func() {
		close(restarted)
		appends.Wait()
	})
	defer stopAppending()
	for _, n := range c.Nodes() {
		time.Sleep(time.Second)
		check(t, n.Stop(t.Context()))
		check(t, n.Start())
		check(t, c.WaitRepaired(t.Context()))
	}
	stopAppending()
	await(t, seen, fmt.Sprintf("in order %d.", count))
}
