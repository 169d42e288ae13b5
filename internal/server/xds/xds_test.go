package xds

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	corepb "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	endpointpb "github.com/envoyproxy/go-control-plane/envoy/config/endpoint/v3"
	discoverypb "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// patience bounds each test. It is far more than any should need.
const patience = 3 * time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

type cluster struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	client *client.Client
	// conn is to the first node.
	conn *grpc.ClientConn
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns a cluster that serves app/, and has one instance of app/web.
func start(t *testing.T, secure bool, args ...string) cluster {
	t.Parallel()
	c := cluster{Cluster: clustertest.Start(t, localcluster.Config{Shards: 4, Secure: secure, Args: append(args, "--xds-prefix", "app/")}), t: t}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c.ctx = ctx
	config, creds := client.Config{Addrs: c.Addrs(), Timeout: patience}, insecure.NewCredentials()
	var err error
	if secure {
		config.TLS, err = client.TrustFile(c.CA())
		check(t, err)
		config.Token, creds = c.token("admin", client.Rights{Admin: []string{""}}), credentials.NewTLS(config.TLS())
	}
	c.client, err = client.New(config)
	check(t, err)
	t.Cleanup(func() { c.client.Close() })
	c.conn, err = grpc.NewClient(c.Addrs()[0], grpc.WithNoProxy(), grpc.WithTransportCredentials(creds), grpc.WithIdleTimeout(0))
	check(t, err)
	t.Cleanup(func() { c.conn.Close() })
	c.register(client.Instance{Service: "app/web", Name: "a", Endpoint: "192.0.2.1:80"})
	return c
}

func (c cluster) token(name string, rights client.Rights) string {
	token, err := c.CreateToken(c.ctx, name, rights)
	check(c.t, err)
	return token
}

func (c cluster) register(in client.Instance) {
	in.TTL = time.Hour
	_, err := c.client.RegisterOnce(c.ctx, in, false)
	check(c.t, err)
}

// A caller speaks the bare protocol. Like a stock one, it calls again when a node says UNAVAILABLE, as one may that is short of CPU.
type caller struct {
	cluster
	// Envoy has its token in a header, and gRPC in its node's metadata.
	header, inNode string
	request        *discoverypb.DiscoveryRequest

	// version is that of the last answer.
	version string
	call    discoverypb.AggregatedDiscoveryService_StreamAggregatedResourcesClient
}

func asking(kind string, names ...string) *discoverypb.DiscoveryRequest {
	return &discoverypb.DiscoveryRequest{TypeUrl: kind, ResourceNames: names}
}

// once returns the next answer as text, or the error that ends the stream. It begins one if there is none.
func (c *caller) once() (string, error) {
	if c.call == nil {
		ctx := c.ctx
		if c.header != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.header)
		}
		call, err := discoverypb.NewAggregatedDiscoveryServiceClient(c.conn).StreamAggregatedResources(ctx, grpc.WaitForReady(true))
		if err != nil {
			return "", err
		}
		if c.call = call; c.inNode != "" {
			c.request.Node = &corepb.Node{Metadata: &structpb.Struct{Fields: map[string]*structpb.Value{"tideline_token": structpb.NewStringValue(c.inNode)}}}
		}
		_ = call.Send(c.request) // Recv has the error.
	}
	answer, err := c.call.Recv()
	if err != nil {
		c.call = nil
		return "", err
	}
	c.version = answer.VersionInfo
	var parts []string
	for _, refusal := range answer.ResourceErrors {
		parts = append(parts, fmt.Sprint(refusal.ResourceName.Name, " is ", codes.Code(refusal.ErrorDetail.Code)))
	}
	for _, resource := range answer.Resources {
		var all endpointpb.ClusterLoadAssignment
		check(c.t, resource.UnmarshalTo(&all))
		parts = append(parts, all.ClusterName+" ["+describe(&all)+"]")
	}
	return strings.Join(parts, ", "), nil
}

func (c *caller) next() (string, error) {
	for ; ; time.Sleep(50 * time.Millisecond) {
		if answer, err := c.once(); status.Code(err) != codes.Unavailable {
			return answer, err
		}
	}
}

// gets reads until an answer is the wanted one, and returns those before it.
func (c *caller) gets(want string) (before []string) {
	c.t.Helper()
	for {
		answer, err := c.next()
		if err != nil {
			c.t.Fatalf("waiting for %q after %q: %v", want, before, err)
		}
		if answer == want {
			return before
		}
		before = append(before, answer)
	}
}

// ends reads until the stream ends, and returns the answers before that.
func (c *caller) ends(want codes.Code) (before []string) {
	c.t.Helper()
	for {
		answer, err := c.next()
		if err == nil {
			before = append(before, answer)
			continue
		}
		if status.Code(err) != want {
			c.t.Fatalf("after %q the stream ended with %v, want %v", before, err, want)
		}
		return before
	}
}

const first = "app/web [*1 192.0.2.1:80]"

func TestAStreamFollowsTheServicesThatItNames(t *testing.T) {
	c := start(t, false)
	envoy := &caller{cluster: c, request: asking(endpointsKind, "app/web")}
	// Envoy names all its extensions.
	envoy.request.Node = &corepb.Node{Extensions: slices.Repeat([]*corepb.Extension{{Name: strings.Repeat("x", 100), Category: "x", TypeUrls: []string{"x"}}}, 500)}
	envoy.gets(first)
	c.register(client.Instance{Service: "app/web", Name: "b", Endpoint: "192.0.2.2:80", Meta: map[string]string{"zone": "z"}})
	envoy.gets("app/web [*1 192.0.2.1:80 z*1 192.0.2.2:80]")

	envoy.request = asking(endpointsKind, "app/none")
	_ = envoy.call.Send(envoy.request)
	envoy.gets("app/none []")
	c.register(client.Instance{Service: "app/web", Name: "a", Draining: true})
	c.register(client.Instance{Service: "app/none", Name: "a", Endpoint: "192.0.2.3:80"})
	if before := envoy.gets("app/none [*1 192.0.2.3:80]"); strings.Contains(fmt.Sprint(before), "app/web") {
		t.Errorf("it was also sent %q", before)
	}
	c.register(client.Instance{Service: "app/none", Name: "a", Draining: true})
	envoy.gets("app/none []")

	for request, want := range map[*discoverypb.DiscoveryRequest]codes.Code{
		asking(clusterKind):                                          codes.Unimplemented,
		asking(listenerKind, "*"):                                    codes.Unimplemented,
		asking("secrets", "app/web"):                                 codes.Unimplemented,
		asking(listenerKind, "other/web"):                            codes.PermissionDenied,
		asking(clusterKind, "app/ "):                                 codes.InvalidArgument,
		asking(endpointsKind, make([]string, maxNames+1)...):         codes.InvalidArgument,
		asking(endpointsKind, strings.Repeat("x", 600<<10)):          codes.InvalidArgument,
		{Node: &corepb.Node{ClientFeatures: make([]string, 10_000)}}: codes.InvalidArgument,
	} {
		if answers := (&caller{cluster: c, request: request}).ends(want); len(answers) > 0 {
			t.Errorf("%.100s got %q", request, answers)
		}
	}
}

func TestANodeThatCannotConfirmAListEndsTheStreamAndSendsNone(t *testing.T) {
	c := start(t, false)
	old, late := &caller{cluster: c, request: asking(endpointsKind, "app/web")}, &caller{cluster: c, request: asking(endpointsKind, "app/unseen")}
	old.gets(first)
	// This follows nothing, and so ends only with the connection.
	bystander := &caller{cluster: c, request: asking(endpointsKind, "unserved")}
	bystander.gets("unserved is PermissionDenied")
	c.register(client.Instance{Service: "app/unseen", Name: "a", Endpoint: "192.0.2.2:80"})
	localcluster.Kill(c.Node(1), c.Node(2))
	if answer, err := late.once(); status.Code(err) != codes.Unavailable {
		t.Errorf("a new caller got %q, %v", answer, err)
	}
	if answer, err := old.once(); status.Code(err) != codes.Unavailable {
		t.Errorf("the old caller got %q, %v", answer, err)
	}
	if _, err := bystander.once(); status.Code(err) != codes.Unavailable {
		t.Fatalf("the node kept the connection, so its callers would try no other: %v", err)
	}

	check(t, c.Node(1).Start())
	check(t, c.Node(2).Start())
	if before := slices.Concat(old.gets(first), late.gets("app/unseen [*1 192.0.2.2:80]")); len(before) > 0 {
		t.Errorf("the callers were first sent %q", before)
	}
}

func TestACallerFromAnotherClusterKeepsItsListUntilThereIsOne(t *testing.T) {
	c := start(t, false)
	moved := &caller{cluster: c, request: asking(endpointsKind, "app/web", "app/empty")}
	moved.request.VersionInfo = "0123456789abcdef-/7"
	before := moved.gets(first)
	local := &caller{cluster: c, request: asking(endpointsKind, "app/empty")}
	local.gets("app/empty []")
	local.call, local.request.VersionInfo = nil, local.version // It calls again.
	local.gets("app/empty []")
	c.register(client.Instance{Service: "app/empty", Name: "a", Endpoint: "192.0.2.2:80"})
	if before = append(before, moved.gets("app/empty [*1 192.0.2.2:80]")...); slices.Contains(before, "app/empty []") {
		t.Errorf("it was sent %q", before)
	}
}

func TestAStreamHasTheRightsOfItsTokenForAsLongAsThatLasts(t *testing.T) {
	c := start(t, true)
	c.register(client.Instance{Service: "app/secret", Name: "a", Endpoint: "192.0.2.8:80"})
	c.register(client.Instance{Service: "unserved", Name: "a", Endpoint: "192.0.2.9:80"})
	rights := client.Rights{Read: []string{"app/web", "unserved"}}
	token := c.token("reader", rights)
	// Another token's list is no way around the rights.
	(&caller{cluster: c, header: c.token("all", client.Rights{Read: []string{""}}), request: asking(endpointsKind, "app/secret")}).gets("app/secret [*1 192.0.2.8:80]")

	for _, stranger := range []*caller{{}, {header: "wrong"}, {inNode: "wrong"}, {header: "wrong", inNode: token}} {
		stranger.cluster, stranger.request = c, asking(endpointsKind, "app/web")
		if answers := stranger.ends(codes.Unauthenticated); len(answers) > 0 {
			t.Errorf("a stranger got %q", answers)
		}
	}
	(&caller{cluster: c, inNode: token, request: asking(listenerKind, "app/secret")}).ends(codes.PermissionDenied)

	const refusal = "app/secret is PermissionDenied, unserved is PermissionDenied"
	readers := []*caller{{header: token}, {inNode: token}}
	for _, reader := range readers {
		reader.cluster, reader.request = c, asking(endpointsKind, "app/web", "app/secret", "unserved")
		if before := reader.gets(first); !slices.Equal(slices.Compact(before), []string{refusal}) {
			t.Errorf("before its list, it got %q", before)
		}
	}
	check(t, c.client.RevokeToken(c.ctx, "reader"))
	for _, reader := range readers {
		reader.ends(codes.Unauthenticated)
	}

	// A slow machine may take longer to begin than the token lasts.
	for life := 2 * time.Second; ; life *= 2 {
		brief, err := c.client.CreateTokenWith(c.ctx, fmt.Sprint("brief", life.Seconds()), rights, client.TokenOptions{ExpiresAfter: life})
		check(t, err)
		if answers := (&caller{cluster: c, inNode: brief, request: asking(endpointsKind, "app/web")}).ends(codes.Unauthenticated); slices.Contains(answers, first) {
			break
		}
	}
}

func TestATokenPaysForWhatItFollowsAndGetsItBack(t *testing.T) {
	c := start(t, true, "--max-token-memory", "64MiB")
	token := c.token("greedy", client.Rights{Read: []string{"app/"}})
	names := func(n int) (all []string) {
		for i := range n {
			all = append(all, fmt.Sprint("app/", i))
		}
		return all
	}
	// Many streams share one service's list.
	for range 100 {
		(&caller{cluster: c, inNode: token, request: asking(endpointsKind, "app/web")}).gets(first)
	}
	(&caller{cluster: c, inNode: token, request: asking(endpointsKind, names(maxNames)...)}).ends(codes.ResourceExhausted)
	(&caller{cluster: c, inNode: c.token("other", client.Rights{Read: []string{"app/"}}), request: asking(endpointsKind, "app/web")}).gets(first)

	modest := &caller{cluster: c, inNode: token, request: asking(endpointsKind, names(300)...)}
	for seen := map[string]bool{}; len(seen) < 300; {
		if answer, err := modest.next(); status.Code(err) == codes.ResourceExhausted { // The room comes back a moment after the stream has ended.
			clear(seen)
			time.Sleep(100 * time.Millisecond)
		} else {
			check(t, err)
			seen[answer] = true
		}
	}
}
