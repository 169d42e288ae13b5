package test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/protocol/timing"
)

func TestRevokingEndsWhatIsOpen(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	token := c.token("reader", readsApp)

	ctx, conn := c.grpc(token)
	watcher, err := c.connect(token).WatchStream(ctx, "app/s", client.WatchOptions{})
	check(t, err)
	check(t, errOf(watcher.Next(ctx)))
	stream, err := api.NewTidelineClient(conn).Watch(ctx, &api.WatchRequest{Source: &api.WatchRequest_Stream{Stream: "app/s"}})
	check(t, err)
	nextEvent(t, stream, api.Event_PROGRESS)
	events := c.https(1, token, "/v1/watch?stream=app/s", "")
	writer, err := c.Writer(ctx, api.ShardOf("app/s", shards))
	check(t, err)
	forwarder := c.session(c.otherThan(writer.Addr), token)
	if answer := ask(forwarder, forwardedWatch(2, writer.Addr)); answer == nil || answer.Code != api.Code_OK {
		t.Fatalf("a forwarded watch with a good token got %v", answer)
	}

	c.revoke("reader")
	check(t, errOf(c.admin.Append(ctx, "app/s", []byte("secret"))))

	for err == nil {
		var e client.Event
		if e, err = watcher.Next(ctx); len(e.Data) > 0 {
			t.Errorf("the session got %q", e.Data)
		}
	}
	if !errors.Is(err, client.ErrDenied) {
		t.Errorf("the session's watch ended with %v", err)
	}
	for err = nil; err == nil; {
		var e *api.Event
		if e, err = stream.Recv(); len(e.GetData()) > 0 {
			t.Errorf("gRPC got %q", e.Data)
		}
	}
	expectCode(t, err, codes.Unauthenticated)
	if text, err := io.ReadAll(events.Body); err != nil || strings.Contains(string(text), "c2VjcmV0") || !strings.Contains(string(text), "UNAUTHENTICATED") {
		t.Errorf("the events ended with %v:\n%s", err, text)
	}
	if forwarded, _ := io.ReadAll(forwarder); ctx.Err() != nil || strings.Contains(string(forwarded), "secret") {
		t.Errorf("the forwarded watch got %q, and ended with %v", forwarded, ctx.Err())
	}
}

func TestAnOldDiskDoesNotBringATokenBack(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	token, old := c.token("leaked", runsAll), c.Node(0)
	check(t, c.WaitRepaired(deadline(t)))
	check(t, old.Stop(deadline(t)))
	c.revoke("leaked")

	// Alone, the node has no way to learn what it missed.
	c.Node(1).Pause()
	c.Node(2).Pause()
	check(t, old.Start())
	eventually(t, "the node is up", func() bool { return errOf(old.Status(deadline(t))) == nil })
	if r := c.https(0, token, "/metrics", ""); r.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a node that is behind answered a revoked token with %s", r.Status)
	}

	c.Node(1).Resume()
	c.Node(2).Resume()
	eventually(t, "the node has caught up", func() bool {
		r := c.https(0, token, "/metrics", "")
		if r.StatusCode == http.StatusOK {
			t.Fatal("a node that was catching up took a revoked token")
		}
		return r.StatusCode == http.StatusUnauthorized
	})
	if r := c.https(0, c.root, "/metrics", ""); r.StatusCode != http.StatusOK {
		t.Errorf("a good token got %s", r.Status)
	}
	if log, err := os.ReadFile(old.Log); err != nil || strings.Contains(string(log), c.root) {
		t.Errorf("a token is in the log (%v)", err)
	}
}

// The requests wait in the node's sockets, beside the news of the revocation.
func TestANodeThatThawsTakesNoRevokedToken(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	token, frozen := c.token("leaked", runsAll), c.Node(0)
	var waiting []net.Conn
	for range 8 {
		conn, err := dialTLS(t, frozen.Addr, c.trust())
		check(t, err)
		waiting = append(waiting, conn)
	}
	frozen.Pause()
	c.revoke("leaked")
	for _, conn := range waiting {
		check(t, errOf(fmt.Fprintf(conn, "GET /metrics HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", frozen.Addr, token)))
	}
	frozen.Resume()
	for _, conn := range waiting {
		if r, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil && r.StatusCode == http.StatusOK {
			t.Error("the node took a revoked token")
		}
	}
	eventually(t, "the node takes a good token", func() bool { return c.https(0, c.root, "/metrics", "").StatusCode == http.StatusOK })
}

// A node that refuses connections may be a writer behind a firewall, which trusts its last confirmation for a while.
func TestARevocationOutlastsTheTrustOfANodeThatRefusesConnections(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	c.token("writer", runsAll)
	leader, err := c.Leader(deadline(t))
	check(t, err)
	for _, n := range c.Nodes() {
		if n != leader {
			n.Kill()
			break
		}
	}
	began := time.Now()
	c.run("token", "revoke", "writer", "--certs", leader.Certs())
	if took := time.Since(began); took < timing.RevocationWait {
		t.Errorf("the revocation returned after %v", took)
	}
}

// For all that the cluster can tell, those two are cut off together. They find the same when they wake without the others.
func TestAWriterAndItsFollowerThatMissARevocationTakeNoToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 5})
	leaked := c.token("leaked", runsAll)
	own := c.connect(c.token("own", runsAll))
	writer, follower := c.pairWithoutMostVoters()
	others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *localcluster.Node) bool { return n == writer || n == follower })
	takesToken := func() bool {
		return c.https(slices.Index(c.addrs, writer.Addr), leaked, "/metrics", "").StatusCode == http.StatusOK
	}
	eventually(t, "the writer takes the token", takesToken)
	follower.Pause() // First, or it would take over between the two signals.
	writer.Pause()
	c.revoke("leaked")
	if err := own.RevokeToken(deadline(t), "own"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("a token that revoked itself got %v", err)
	}
	if _, err := own.Tokens(deadline(t)); !errors.Is(err, client.ErrDenied) {
		t.Errorf("afterwards that token got %v", err)
	}

	localcluster.Kill(others...)
	writer.Resume()
	follower.Resume()
	for began := time.Now(); time.Since(began) < 2*timing.RevocationWait; time.Sleep(50 * time.Millisecond) {
		if takesToken() {
			t.Fatalf("the writer took the revoked token %v after it woke", time.Since(began))
		}
	}
}

func TestANodeInAMinorityTakesNoTokenAndListsNone(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	last := c.Node(0)
	c.Node(1).Pause()
	c.Node(2).Pause()
	eventually(t, "the node refuses a good token", func() bool { return c.https(0, c.root, "/metrics", "").StatusCode == http.StatusServiceUnavailable })
	c.start("token", "list", "--certs", last.Certs(), "--timeout", "3s").fails("can't check tokens")
	c.run("status", "--certs", last.Certs())
	c.Node(1).Resume()
	eventually(t, "it takes the token again", func() bool { return c.https(0, c.root, "/metrics", "").StatusCode == http.StatusOK })
}

func TestRevokingATokenThatHasMadeOthersNeedsAChoice(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	team := client.Rights{Admin: []string{"team/"}}
	tokens := map[string]string{"lead": c.token("lead", team), "bystander": c.token("bystander", team)}
	for _, pair := range [][2]string{{"lead", "deputy"}, {"deputy", "intern"}} {
		var err error
		tokens[pair[1]], err = c.connect(tokens[pair[0]]).CreateToken(deadline(t), pair[1], team)
		check(t, err)
	}
	expectLive := func(want ...string) {
		t.Helper()
		for name, text := range tokens {
			if _, err := c.connect(text).Append(deadline(t), "team/log", nil); errors.Is(err, client.ErrDenied) == slices.Contains(want, name) {
				t.Errorf("%s got %v, though the live tokens should be %v", name, err, want)
			}
		}
	}
	revoke := func(args ...string) *process {
		return c.start(append([]string{"token", "revoke", "--ca", c.CA(), "--token", c.root}, args...)...)
	}

	if refusal, ok := errors.AsType[*client.DescendantsError](c.admin.RevokeToken(deadline(t), "lead")); !ok || len(refusal.Tokens) != 2 {
		t.Errorf("the Go client got %v", refusal)
	}
	revoke("lead").fails(`has made "deputy", "intern"`)
	revoke("lead", "--descendants", "all").finish(2)
	// A client from before this choice asks the node directly.
	conn, err := dialTLS(t, c.addrs[0], c.trust())
	check(t, err)
	_, serial := access.Parse(tokens["lead"])
	if !greet(conn, c.root) || ask(conn, &api.Request{Id: 2, Tokens: &api.Tokens{Revoke: uint64(serial)}}).GetCode() != api.Code_INVALID {
		t.Error("the node took a revocation that says nothing of descendants")
	}
	expectLive("lead", "deputy", "intern", "bystander")

	if lines := revoke("deputy", "--descendants", "keep").finish(0); len(lines) != 2 || lines[1].Type != "kept" {
		t.Errorf("keeping printed %+v", lines)
	}
	expectLive("lead", "intern", "bystander")
	if lines := revoke("lead", "--descendants", "revoke").finish(0); len(lines) != 2 || lines[1].Type != "revoked" {
		t.Errorf("revoking printed %+v", lines)
	}
	expectLive("bystander")
}

// pairWithoutMostVoters returns a shard's writer and one of its followers, without which the epoch store goes on.
func (c secureCluster) pairWithoutMostVoters() (writer, follower *localcluster.Node) {
	eventually(c.t, "a writer and its follower hold at most one of three votes", func() bool {
		status, err := c.admin.Status(deadline(c.t))
		check(c.t, err)
		var voters []string
		for _, m := range status.Nodes[0].Members {
			if m.Voter {
				voters = append(voters, m.Address)
			}
		}
		for shard := range uint32(shards) {
			_, r := c.admin.Route(shard)
			if len(voters) == 3 && len(r) == 3 && !(slices.Contains(voters, r[0]) && slices.Contains(voters, r[1])) {
				writer, follower = c.Node(slices.Index(c.addrs, r[0])), c.Node(slices.Index(c.addrs, r[1]))
			}
		}
		return writer != nil
	})
	return writer, follower
}

func TestAClientThatReachesOneNodeRevokesAToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	c.token("leaked", runsAll)
	admin, err := client.New(client.Config{Addrs: c.addrs[:1], OnlyAddrs: true, TLS: c.trust, Token: c.root, Timeout: patience})
	check(t, err)
	defer admin.Close()
	check(t, admin.RevokeToken(t.Context(), "leaked"))
}

// Through one node it can't learn that the others have heard. They may have been cut off just before the revocation.
func TestATokenRevokesItselfThroughAllNodesOrOne(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	check(t, c.connect(c.token("first", runsAll)).RevokeToken(deadline(t), "first"))
	own, err := client.New(client.Config{Addrs: c.addrs[:1], OnlyAddrs: true, TLS: c.trust, Token: c.token("own", runsAll), Timeout: patience})
	check(t, err)
	defer own.Close()
	if err := own.RevokeToken(t.Context(), "own"); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("through one node it got %v", err)
	}
	if _, err := own.Tokens(t.Context()); !errors.Is(err, client.ErrDenied) {
		t.Errorf("afterwards that token got %v", err)
	}
}

// It must wait two seconds for the node that is down, so it can't succeed in one.
func TestARevocationKeepsToTheClientsTimeout(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	c.token("writer", runsAll)
	leader, err := c.Leader(deadline(t))
	check(t, err)
	for _, n := range c.Nodes() {
		if n != leader {
			n.Kill()
			break
		}
	}
	admin, err := client.New(client.Config{Addrs: c.addrs, TLS: c.trust, Token: c.root, Timeout: time.Second})
	check(t, err)
	defer admin.Close()
	if err := admin.RevokeToken(t.Context(), "writer"); err == nil {
		t.Error("the revocation went on beyond its timeout")
	}
}

func TestCloseEndsARevocationsLastWait(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	ctx := deadline(t)
	c.token("writer", runsAll)
	leader, err := c.Leader(ctx)
	check(t, err)
	for _, n := range c.Nodes() {
		if n != leader {
			n.Kill()
			break
		}
	}
	admin, revoked, began := c.connect(c.root), make(chan error, 1), time.Now()
	go func() { revoked <- admin.RevokeToken(ctx, "writer") }()
	time.Sleep(time.Second)
	admin.Close()
	inTime := time.Since(began) < 2*time.Second // A starved test may be too late to end it.
	if err := <-revoked; inTime && !errors.Is(err, client.ErrClosed) {
		t.Errorf("a revocation that had two seconds to wait, and was closed after one, gave %v", err)
	}
}

func TestRevokingEndsALease(t *testing.T) {
	c := startSecure(t, localcluster.Config{})
	ctx := deadline(t)
	lease, err := c.connect(c.token("holder", runsAll)).Register(ctx, client.Instance{Service: "app/s", Name: "1"}, client.LeaseOptions{})
	check(t, err)
	c.revoke("holder")
	select {
	case <-lease.Done():
	case <-ctx.Done():
	}
	if status := lease.Status(); !errors.Is(status.Err, client.ErrDenied) {
		t.Errorf("the lease is %+v", status)
	}
}
