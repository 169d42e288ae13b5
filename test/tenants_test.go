package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestTenantsOfOneShardDoNotHarmEachOther(t *testing.T) {
	c := startSecure(t, leastState)
	tokens := map[string]string{}
	for _, tenant := range []string{"red", "blue"} {
		tokens[tenant] = c.token(tenant, client.Rights{Write: []string{tenant + "/"}})
	}

	// All that the tenants write goes to shard 0.
	cluster, err := c.admin.Cluster(deadline(t))
	check(t, err)
	names := map[string]string{}
	for tenant := range tokens {
		for i := 0; names[tenant] == "" || api.ShardOf(names[tenant], cluster.Shards) != 0; i++ {
			names[tenant] = fmt.Sprint(tenant, "/", i)
		}
	}

	t.Log("both use the same producer id")
	appendAsProducerOne := func(tenant string) {
		eventually(t, "the writer takes the append", func() bool {
			for _, addr := range c.addrs {
				conn, err := dialTLS(t, addr, c.trust())
				if err != nil || !greet(conn, tokens[tenant]) {
					continue
				}
				w := &api.Write{Producer: 1, Sequence: 1, Floor: 1, Name: names[tenant], Events: [][]byte{{1}}}
				if answer := ask(conn, &api.Request{Id: 2, Write: w}); answer != nil && answer.Code == api.Code_OK {
					return true
				}
			}
			return false
		})
	}
	for tenant := range tokens {
		appendAsProducerOne(tenant)
		appendAsProducerOne(tenant) // A retry, on another connection.
		page, err := c.admin.Read(deadline(t), names[tenant], client.ReadOptions{})
		if err != nil || len(page.Events) != 1 {
			t.Errorf("%s has %d events, want 1: %v", tenant, len(page.Events), err)
		}
	}

	t.Log("one registers all that it can, through the gateway and the Go client by turns")
	endpoint := strings.Repeat("x", api.MaxInstanceBytes-100)
	redCtx, conn := c.grpc(tokens["red"])
	overGRPC := func(name string) error {
		in := &api.Registration{Service: names["red"], Instance: name, Endpoint: endpoint, TtlMs: 3_600_000}
		return errOf(api.NewTidelineClient(conn).Register(redCtx, &api.RegisterRequest{Registration: in}))
	}
	red := c.connect(tokens["red"])
	overGo := func(name string) error {
		return errOf(red.RegisterOnce(deadline(t), client.Instance{Service: names["red"], Name: name, Endpoint: endpoint, TTL: time.Hour}, false))
	}
	ways := []func(string) error{overGo, overGRPC}
	for i := 0; ways[i%2](fmt.Sprint(i)) == nil; i++ {
		if i*len(endpoint) > api.MinShardStateBytes/2 {
			t.Fatal("one token took over half of the shard")
		}
	}
	if err := overGo("more"); !errors.Is(err, client.ErrStateFull) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("the Go client got %v", err)
	}
	if err := overGRPC("more"); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("gRPC got %v", err)
	}
	overHTTP := func(tenant string) int {
		body := fmt.Sprintf(`{"registration": {"service": %q, "instance": "more", "endpoint": %q}}`, names[tenant], endpoint)
		return c.https(0, tokens[tenant], "/v1/register", body).StatusCode
	}
	if got := overHTTP("red"); got != http.StatusTooManyRequests {
		t.Errorf("HTTP got %d", got)
	}
	if got := overHTTP("blue"); got != http.StatusOK {
		t.Errorf("the other tenant got %d", got)
	}
	check(t, overGo("0")) // It replaces one of the same size.

	t.Log("a lack of room is no final answer to a call with a key")
	keyed := fmt.Sprintf(`{"registration": {"service": %q, "instance": "keyed", "endpoint": %q}, "idempotency_key": "k"}`, names["red"], endpoint)
	if got := c.https(0, tokens["red"], "/v1/register", keyed).StatusCode; got != http.StatusServiceUnavailable {
		t.Errorf("in a full shard, HTTP got %d", got)
	}
	listing, err := c.admin.Discover(deadline(t), names["red"], client.DiscoverOptions{})
	check(t, err)
	for _, in := range listing.Instances[:2] {
		check(t, errOf(red.Deregister(deadline(t), in.Service, in.Name, in.Incarnation)))
	}
	if got := c.https(0, tokens["red"], "/v1/register", keyed).StatusCode; got != http.StatusOK {
		t.Errorf("once there was room, HTTP got %d", got)
	}
}

func TestTokensOfOneTenantHaveOneShareButTheirOwnProducers(t *testing.T) {
	c := startSecure(t, leastState)
	const name = "red/s"
	lead := c.connect(c.token("lead", client.Rights{Admin: []string{"red/"}}))
	var tokens [2]string
	for i := range tokens {
		var err error
		tokens[i], err = lead.CreateToken(deadline(t), fmt.Sprint("made-", i), client.Rights{Write: []string{"red/"}})
		check(t, err)
	}

	t.Log("both use the same producer id")
	cluster, err := c.admin.Cluster(deadline(t))
	check(t, err)
	for _, token := range tokens {
		w := &api.Write{Producer: 1, Sequence: 1, Floor: 1, Name: name, Events: [][]byte{{1}}}
		request := &api.Request{Id: 2, Shard: api.ShardOf(name, cluster.Shards), Write: w}
		eventually(t, "the writer takes the append", func() bool {
			return slices.ContainsFunc(c.addrs, func(addr string) bool {
				conn, err := dialTLS(t, addr, c.trust())
				if err != nil || !greet(conn, token) {
					return false
				}
				answer := ask(conn, request)
				return answer != nil && answer.Code == api.Code_OK
			})
		})
	}
	if page, err := c.admin.Read(deadline(t), name, client.ReadOptions{}); err != nil || len(page.Events) != len(tokens) {
		t.Errorf("the stream has %d events, want one from each token: %v", len(page.Events), err)
	}

	t.Log("the first registers all that it can, which leaves nothing for the second")
	endpoint := strings.Repeat("x", api.MaxInstanceBytes-100)
	register := func(holder *client.Client, instance string) error {
		return errOf(holder.RegisterOnce(deadline(t), client.Instance{Service: name, Name: instance, Endpoint: endpoint, TTL: time.Hour}, false))
	}
	first := c.connect(tokens[0])
	for i := 0; register(first, fmt.Sprint(i)) == nil; i++ {
		if i*len(endpoint) > api.MinShardStateBytes/2 {
			t.Fatal("one token took over half of the shard")
		}
	}
	if err := register(c.connect(tokens[1]), "over-go"); !errors.Is(err, client.ErrStateFull) {
		t.Errorf("the Go client got %v", err)
	}
	body := fmt.Sprintf(`{"registration": {"service": %q, "instance": "over-http", "endpoint": %q}}`, name, endpoint)
	if got := c.https(0, tokens[1], "/v1/register", body).StatusCode; got != http.StatusTooManyRequests {
		t.Errorf("HTTP got %d", got)
	}
}

// leastState is for tests that fill a shard's state.
var leastState = localcluster.Config{Args: []string{"--max-shard-state", fmt.Sprint(api.MinShardStateBytes)}}
