//go:build tools

package tools

import (
	"net"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestGrpcurl(t *testing.T) {
	t.Parallel()
	grpcurl := strings.TrimSpace(run(t, "go", "tool", "-modfile=tools/go.mod", "-n", "grpcurl"))
	c := startCluster(t)
	call := func(method, request string) string {
		return run(t, grpcurl, "-plaintext", "-d", request, c.addr, method)
	}

	expect(t, run(t, grpcurl, "-plaintext", c.addr, "list"), "tideline.v1.Tideline")
	await(t, func() string { return call("grpc.health.v1.Health/Check", "{}") }, `"SERVING"`)
	expect(t, call("tideline.v1.Tideline/Append", `{"stream": "orders", "events": ["aGk="]}`), "cursor")
	expect(t, call("tideline.v1.Tideline/Read", `{"stream": "orders"}`), "aGk=")
}

func TestCurl(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	first := c.append("orders", "one")
	expect(t, run(t, "curl", "-sSf", c.addr+"/v1/append", "-d", `{"stream": "orders", "events": ["dHdv"]}`), "cursor")
	expect(t, run(t, "curl", "-sSf", c.addr+"/v1/read?stream=orders"), "b25l", "dHdv")

	watch := start(t, "curl", "-sSN", "-H", "Last-Event-ID: "+string(first.Cursor()), c.Addrs()[1]+"/v1/watch?stream=orders")
	third := c.append("orders", "six")
	if events := await(t, watch.output, "dHdv", "c2l4", "id: "+string(third.Cursor())); strings.Contains(events, "b25l") {
		t.Errorf("the watch delivered the event before its cursor:\n%s", events)
	}
}

func TestDig(t *testing.T) {
	t.Parallel()
	c, host := startCluster(t), ownHost()
	c.register(client.Instance{Service: "payments/api", Name: "a", Endpoint: "192.0.2.1:8001"})
	c.register(client.Instance{Service: "payments/api", Name: "b", Endpoint: "[2001:db8::2]:8002"})
	c.register(client.Instance{Service: "secret", Name: "a", Endpoint: "192.0.2.9:1"})
	start(t, clustertest.Binary(t), "serve", "--data", t.TempDir(), "--listen", net.JoinHostPort(host, "17400"),
		"--join", strings.Join(c.Addrs(), ","), "--dns-listen", net.JoinHostPort(host, "15300"), "--dns-prefix", "payments/")
	dig := func(args ...string) func() string {
		return func() string { return attempt(t, "dig", append([]string{"@" + host, "-p", "15300"}, args...)...) }
	}

	await(t, dig("+short", "api.payments.tideline", "A"), "192.0.2.1")
	await(t, dig("+short", "+tcp", "api.payments.tideline", "AAAA"), "2001:db8::2")
	await(t, dig("+short", "_grpc._tcp.api.payments.tideline", "SRV"), "8001 ip--c0000201.tideline.", "8002 ip--20010db8")
	await(t, dig("+short", "ip--c0000201.tideline", "A"), "192.0.2.1")
	await(t, dig("secret.tideline", "A"), "NXDOMAIN")
	await(t, dig("secret.example", "A"), "REFUSED")
	await(t, dig("+short", "tideline", "SOA"), "tideline.")
	await(t, dig("+short", "tideline", "NS"), "tideline.")
	await(t, dig("payments.tideline", "A"), "NOERROR")

	localcluster.Kill(c.Nodes()...)
	await(t, dig("api.payments.tideline", "A"), "SERVFAIL")
}

func TestShellCompletion(t *testing.T) {
	t.Parallel()
	script := run(t, clustertest.Binary(t), "completion", "bash")
	expect(t, run(t, "bash", "-c", script+"\ncomplete -p tideline"), "__start_tideline")
	expect(t, run(t, clustertest.Binary(t), "__complete", "serve", "--log-format", ""), "json")
}
