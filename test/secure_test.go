package test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/frame"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/server/guard"
)

var everyName = []string{""}

// A secureCluster has TLS and tokens on.
type secureCluster struct {
	cluster
	trust func() *tls.Config
	// root has every right, and admin presents it.
	root  string
	admin *client.Client
}

func startSecure(t *testing.T, config localcluster.Config) secureCluster {
	t.Helper()
	config.Secure = true
	return withTokens(t, startCluster(t, config))
}

// withTokens makes the first token of a cluster that has TLS on.
func withTokens(t *testing.T, started cluster) secureCluster {
	t.Helper()
	c := secureCluster{cluster: started}
	var err error
	c.trust, err = client.TrustFile(c.CA())
	check(t, err)
	c.root, err = c.CreateToken(deadline(t), "root", client.Rights{Admin: everyName})
	check(t, err)
	c.admin = c.connect(c.root)
	return c
}

func (c secureCluster) token(name string, rights client.Rights) string {
	c.t.Helper()
	text, err := c.admin.CreateToken(deadline(c.t), name, rights)
	check(c.t, err)
	return text
}

func (c secureCluster) revoke(name string) {
	c.t.Helper()
	check(c.t, c.admin.RevokeToken(deadline(c.t), name))
}

func (c secureCluster) connect(token string) *client.Client {
	cl, err := client.New(client.Config{Addrs: c.addrs, TLS: c.trust, Token: token, Timeout: patience})
	check(c.t, err)
	c.t.Cleanup(func() { cl.Close() })
	return cl
}

// grpc returns a connection to node 0, and the context that presents token.
func (c secureCluster) grpc(token string) (context.Context, *grpc.ClientConn) {
	conn, err := grpc.NewClient(c.addrs[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(c.trust())))
	check(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	if token == "" {
		return deadline(c.t), conn
	}
	return metadata.AppendToOutgoingContext(deadline(c.t), "authorization", "Bearer "+token), conn
}

// https gets a path from a node, or posts to it if there is a body.
func (c secureCluster) https(node int, token, path, body string) *http.Response {
	c.t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(deadline(c.t), method, "https://"+c.addrs[node]+path, strings.NewReader(body))
	check(c.t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	transport := &http.Transport{TLSClientConfig: c.trust(), ForceAttemptHTTP2: true, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	check(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	return response
}

// dialTLS connects to addr, for no longer than the test.
func dialTLS(t *testing.T, addr string, config *tls.Config) (net.Conn, error) {
	ctx := deadline(t)
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err == nil {
		t.Cleanup(func() { conn.Close() })
		end, _ := ctx.Deadline()
		err = conn.SetDeadline(end) // A caller that is making progress may put it off.
	}
	return conn, err
}

// ask sends one request of a session, and returns its answer, or nil if the connection ends.
func ask(conn net.Conn, r *api.Request) *api.Response {
	conn.Write(frame.AppendMessage(nil, r)) // If this fails, so does the read.
	for {
		answer := new(api.Response)
		if payload, err := frame.Read(conn, api.MaxResponseBytes); err != nil || answer.UnmarshalVT(payload) != nil {
			return nil
		}
		if answer.Id == r.Id {
			return answer
		}
	}
}

// greet begins a session on conn, and reports whether the node took the token.
func greet(conn net.Conn, token string) bool {
	io.WriteString(conn, api.SessionPreamble)
	return hello(conn, token, guard.ErrBehind, access.ErrTooNew).GetRoutes() != nil
}

// hello presents a token. Like a client, it asks again while the node says to, but only for
// one of these reasons. The node hangs up if that lasts. new_token_test.go says when each is right.
func hello(conn net.Conn, token string, passing ...error) *api.Response {
	for ; ; time.Sleep(20 * time.Millisecond) {
		answer := ask(conn, &api.Request{Id: 1, Hello: &api.Hello{Version: api.Version, Token: token}})
		if answer.GetCode() != api.Code_RETRY || !slices.ContainsFunc(passing, func(why error) bool { return why.Error() == answer.Message }) {
			return answer
		}
	}
}

// otherThan returns the address of a node that is not at addr.
func (c secureCluster) otherThan(addr string) string {
	return c.addrs[(slices.Index(c.addrs, addr)+1)%len(c.addrs)]
}

// forwardedWatch returns a request to watch the stream app/s at another node.
func forwardedWatch(id uint64, to string) *api.Request {
	subscribe := &api.Subscribe{Filter: &api.Filter{Kind: api.Filter_STREAM, Name: "app/s"}, Credit: 1 << 20, CountsHeaders: true}
	return &api.Request{Id: id, Shard: api.ShardOf("app/s", shards), To: to, Subscribe: subscribe}
}

func TestTheDocumentedTokenCanRunANamedConsumer(t *testing.T) {
	text, err := os.ReadFile("../docs/security.md")
	check(t, err)
	example := regexp.MustCompile(`(?m)^tideline (token create billing [^#\n]*)`).FindSubmatch(text)
	if example == nil {
		t.Fatal("the example is gone")
	}
	c := startSecure(t, localcluster.Config{})
	t.Setenv("TIDELINE_CA", c.CA())
	t.Setenv("TIDELINE_TOKEN", c.root)
	t.Setenv("TIDELINE_TOKEN", c.run(strings.Fields(string(example[1]))...)[0].Token)
	consumer := c.start("watch", "--stream", "orders/new", "--name", "billing/invoicer", "--", "cat")
	consumer.next("progress")
	consumer.signal(syscall.SIGTERM).finish(0)
}
