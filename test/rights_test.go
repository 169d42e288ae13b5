package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/operator"
)

// A way is one operation through one way in. try returns "allowed", "denied", or what else happened.
type way struct {
	name string
	// needs is the least that is allowed.
	needs client.Rights
	try   func(token string) string
}

var (
	readsApp   = client.Rights{Read: []string{"app/"}}
	writesApp  = client.Rights{Write: []string{"app/"}}
	readsAll   = client.Rights{Read: everyName}
	runsAll    = client.Rights{Admin: everyName}
	anInstance = client.Instance{Service: "app/api", Name: "a", Endpoint: "192.0.2.1:1", TTL: time.Hour}
)

func verdict(allowed, denied bool, otherwise any) string {
	switch {
	case allowed:
		return "allowed"
	case denied:
		return "denied"
	}
	return fmt.Sprint(otherwise)
}

// first returns the error of a watch's first event.
func first(ctx context.Context) func(*client.Watcher, error) error {
	return func(w *client.Watcher, err error) error {
		if err == nil {
			defer w.Close()
			_, err = w.Next(ctx)
		}
		return err
	}
}

func errOf[T any](_ T, err error) error { return err }

func (c secureCluster) sessionWays() (ways []way) {
	watch, discover := client.WatchOptions{}, client.DiscoverOptions{}
	add := func(name string, needs client.Rights, do func(*client.Client) error) {
		ways = append(ways, way{"session " + name, needs, func(token string) string {
			cl := c.connect(token)
			defer cl.Close()
			err := do(cl)
			// The lease and the member don't exist, which only a caller with the right is told.
			absent := errors.Is(err, client.ErrNoLease) || errors.Is(err, client.ErrReplaced)
			return verdict(err == nil || absent, errors.Is(err, client.ErrDenied), err)
		}})
	}
	add("append", writesApp, func(cl *client.Client) error { return errOf(cl.Append(deadline(c.t), "app/s", []byte("x"))) })
	add("register", writesApp, func(cl *client.Client) error { return errOf(cl.RegisterOnce(deadline(c.t), anInstance, false)) })
	add("renew", writesApp, func(cl *client.Client) error { return cl.Renew(deadline(c.t), "app/api", "b", 1) })
	add("deregister", writesApp, func(cl *client.Client) error { return errOf(cl.Deregister(deadline(c.t), "app/api", "b", 1)) })
	add("save cursor", writesApp, func(cl *client.Client) error { return errOf(cl.SaveCursor(deadline(c.t), "app/c", "")) })
	add("load cursor", readsApp, func(cl *client.Client) error { return errOf(cl.LoadCursor(deadline(c.t), "app/c")) })
	fence := client.KeptFence{Name: "app/s", Fence: client.Fence{Lock: "job", Token: 1}}
	add("raise fence", writesApp, func(cl *client.Client) error { return errOf(cl.RaiseFence(deadline(c.t), fence)) })
	add("remove fence", writesApp, func(cl *client.Client) error { return errOf(cl.RemoveFence(deadline(c.t), fence)) })
	add("fences", readsApp, func(cl *client.Client) error { return errOf(cl.Fences(deadline(c.t), "app/")) })
	add("wider fences", readsAll, func(cl *client.Client) error { return errOf(cl.Fences(deadline(c.t), "ap")) })
	add("all cursors", readsAll, func(cl *client.Client) error { return errOf(cl.SavedCursors(deadline(c.t))) })
	add("read", readsApp, func(cl *client.Client) error { return errOf(cl.Read(deadline(c.t), "app/s", client.ReadOptions{})) })
	add("read shard", readsAll, func(cl *client.Client) error { return errOf(cl.ReadShard(deadline(c.t), 0, client.ReadOptions{})) })
	add("discover", readsApp, func(cl *client.Client) error { return errOf(cl.Discover(deadline(c.t), "app/api", discover)) })
	add("discover prefix", readsApp, func(cl *client.Client) error { return errOf(cl.DiscoverPrefix(deadline(c.t), "app/", discover)) })
	add("discover wider prefix", readsAll, func(cl *client.Client) error { return errOf(cl.DiscoverPrefix(deadline(c.t), "ap", discover)) })
	add("watch stream", readsApp, func(cl *client.Client) error {
		return first(deadline(c.t))(cl.WatchStream(deadline(c.t), "app/s", watch))
	})
	add("watch prefix", readsApp, func(cl *client.Client) error {
		return first(deadline(c.t))(cl.WatchPrefix(deadline(c.t), "app/", watch))
	})
	add("watch wider prefix", readsAll, func(cl *client.Client) error { return first(deadline(c.t))(cl.WatchPrefix(deadline(c.t), "ap", watch)) })
	add("watch streams", readsApp, func(cl *client.Client) error {
		return first(deadline(c.t))(cl.WatchStreams(deadline(c.t), "app/", watch))
	})
	add("watch more streams", readsAll, func(cl *client.Client) error {
		return first(deadline(c.t))(cl.WatchStreams(deadline(c.t), "ap", watch))
	})
	add("watch shard", readsAll, func(cl *client.Client) error { return first(deadline(c.t))(cl.WatchShard(deadline(c.t), 0, watch)) })
	usesApp := client.Rights{Read: []string{"app/"}, Write: []string{"app/"}}
	add("create group", usesApp, func(cl *client.Client) error {
		return cl.CreateGroup(deadline(c.t), client.Group{Name: "app/own/" + rand.Text(), Streams: "app/"}, client.StartAt(time.Now()))
	})
	add("create wider group", client.Rights{Read: everyName, Write: usesApp.Write}, func(cl *client.Client) error {
		return cl.CreateGroup(deadline(c.t), client.Group{Name: "app/" + rand.Text(), Streams: "ap"}, client.Start{})
	})
	add("values", readsApp, func(cl *client.Client) error { return errOf(cl.Values(deadline(c.t), "app/")) })
	add("watch more values", readsAll, func(cl *client.Client) error { return first(deadline(c.t))(cl.WatchValues(deadline(c.t), "ap", watch)) })
	add("groups", readsApp, func(cl *client.Client) error { return errOf(cl.GroupStatuses(deadline(c.t), "app/own/")) })
	add("all groups", readsAll, func(cl *client.Client) error { return errOf(cl.Groups(deadline(c.t), "")) })
	add("status", runsAll, func(cl *client.Client) error { return errOf(cl.Status(deadline(c.t))) })
	add("namespaces", readsApp, func(cl *client.Client) error { return errOf(cl.Namespaces(deadline(c.t), "app/")) })
	add("all namespaces", readsAll, func(cl *client.Client) error { return errOf(cl.Namespaces(deadline(c.t), "")) })
	add("set namespace", runsAll, func(cl *client.Client) error {
		return cl.SetNamespace(deadline(c.t), "app/", client.NamespaceOptions{})
	})
	add("create a monitor", runsAll, func(cl *client.Client) error {
		return errOf(cl.CreateToken(deadline(c.t), "sees", client.Rights{Monitor: true}))
	})
	add("accept loss", runsAll, func(cl *client.Client) error {
		return operator.New(cl).AcceptLoss(deadline(c.t), nil, operator.LossOptions{})
	})
	add("create token", runsAll, func(cl *client.Client) error { return errOf(cl.CreateToken(deadline(c.t), "made", readsAll)) })
	add("revoke token", runsAll, func(cl *client.Client) error {
		if err := cl.RevokeToken(deadline(c.t), "made"); !errors.Is(err, client.ErrInvalid) {
			return err
		}
		return client.ErrDenied // An admin of fewer names is not even shown the token.
	})
	return ways
}

func (c secureCluster) grpcWays() (ways []way) {
	add := func(name string, needs client.Rights, do func(context.Context, api.TidelineClient) error) {
		ways = append(ways, way{"gRPC " + name, needs, func(token string) string {
			ctx, conn := c.grpc(token)
			defer conn.Close()
			err := do(ctx, api.NewTidelineClient(conn))
			code := status.Code(err)
			return verdict(err == nil, code == codes.Unauthenticated || code == codes.PermissionDenied, err)
		}})
	}
	watch := func(r *api.WatchRequest) func(context.Context, api.TidelineClient) error {
		return func(ctx context.Context, s api.TidelineClient) error {
			stream, err := s.Watch(ctx, r)
			if err != nil {
				return err
			}
			return errOf(stream.Recv())
		}
	}
	add("append", writesApp, func(ctx context.Context, s api.TidelineClient) error {
		return errOf(s.Append(ctx, &api.AppendRequest{Stream: "app/s", Events: [][]byte{{1}}}))
	})
	add("watch prefix", readsApp, watch(&api.WatchRequest{Source: &api.WatchRequest_Prefix{Prefix: "app/"}}))
	add("watch values", readsApp, watch(&api.WatchRequest{Source: &api.WatchRequest_Values{Values: "app/"}}))
	add("put", writesApp, func(ctx context.Context, s api.TidelineClient) error {
		return errOf(s.Put(ctx, &api.PutRequest{Key: "app/k", Data: new(api.PutRequest_Text)}))
	})
	add("more values", readsAll, func(ctx context.Context, s api.TidelineClient) error {
		return errOf(s.ListValues(ctx, &api.ListValuesRequest{Prefix: "ap"}))
	})
	add("create wider group", client.Rights{Read: everyName, Write: writesApp.Write}, func(ctx context.Context, s api.TidelineClient) error {
		return errOf(s.CreateGroup(ctx, &api.Group{Group: "app/" + rand.Text(), Streams: new("ap")}))
	})
	add("watch streams", readsApp, watch(&api.WatchRequest{Source: &api.WatchRequest_Streams{Streams: "app/"}}))
	add("watch shard", readsAll, watch(&api.WatchRequest{Source: &api.WatchRequest_Shard{}}))
	add("backup", runsAll, func(ctx context.Context, s api.TidelineClient) error {
		stream, err := s.Backup(ctx, &api.BackupRequest{Format: api.BackupFormat})
		if err != nil {
			return err
		}
		return errOf(stream.Recv())
	})
	return ways
}

func (c secureCluster) httpWays() (ways []way) {
	const registration = `{"registration": {"service": "app/api", "instance": "b", "incarnation": 1, "ttl_ms": 60000}}`
	const lease = `{"service": "app/api", "instance": "b", "incarnation": 1}`
	add := func(needs client.Rights, path, body string) {
		ways = append(ways, way{"HTTP " + path, needs, func(token string) string {
			r := c.https(0, token, path, body)
			defer r.Body.Close()
			absent := body != "" && (r.StatusCode == http.StatusNotFound || r.StatusCode == http.StatusConflict)
			return verdict(r.StatusCode == http.StatusOK || absent, r.StatusCode == http.StatusUnauthorized || r.StatusCode == http.StatusForbidden, r.Status)
		}})
	}
	add(writesApp, "/v1/append", `{"stream": "app/s", "events": ["eA=="]}`)
	add(writesApp, "/v1/renew", lease)
	add(writesApp, "/v1/deregister", lease)
	add(writesApp, "/v1/update", registration)
	add(writesApp, "/v1/register", registration)
	add(writesApp, "/v1/save-cursor", `{"name": "app/c"}`)
	add(writesApp, "/v1/raise-fence", `{"stream": "app/s", "fence": {"lock": "job", "token": 1}}`)
	add(writesApp, "/v1/remove-fence", `{"cursor_name": "app/c", "fence": {"lock": "job", "token": 1}, "force": true}`)
	add(writesApp, "/v1/set-timer", `{"stream": "app/s", "id": "t", "after_ms": 3600000, "force": true}`)
	add(writesApp, "/v1/cancel-timer", `{"stream": "app/s", "id": "t", "force": true}`)
	for _, path := range []string{
		"timers?prefix=app/", "timers?stream=app/s",
		"fences?prefix=app/", "read?stream=app/s", "read-last?stream=app/s&count=1", "load-cursor?name=app/c", "discover?service=app/api",
		"discover?prefix=app/", "prometheus?prefix=app/", "watch?stream=app/s", "watch?service=app/api", "watch?prefix=app/",
	} {
		add(readsApp, "/v1/"+path, "")
	}
	for _, path := range []string{"timers", "timers?prefix=ap", "fences?prefix=ap", "read?shard=0", "discover?prefix=ap", "prometheus?prefix=ap", "watch?prefix=ap", "watch?shard=0"} {
		add(readsAll, "/v1/"+path, "")
	}
	for _, path := range []string{"/v1/status", "/metrics", "/debug/pprof/heap", "/debug/pprof/symbol"} {
		add(runsAll, path, "")
	}
	return ways
}

func TestEveryWayInChecksItsToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Args: []string{"--pprof"}})
	revoked := c.token("revoked", runsAll)
	c.revoke("revoked")
	bad := map[string]string{
		"missing": "", "garbled": "letmein", "revoked": revoked,
		"wrong": c.root[:len(c.root)-4] + "0000", "foreign": strings.Replace(c.root, "tl_", "tl_1", 1),
	}
	// For each set of rights, a token that has it, and one with as much as can be had without it.
	enough, short := map[string]string{}, map[string]string{}
	for i, pair := range [][2]client.Rights{
		{readsApp, {Read: []string{"app/x", "apq"}, Write: everyName, Admin: []string{"other/"}}},
		{writesApp, {Read: everyName, Write: []string{"app/x", "apq"}, Admin: []string{"other/"}}},
		{{Read: readsApp.Read, Write: writesApp.Write}, {Read: everyName, Write: []string{"app/x", "apq"}, Admin: []string{"other/"}}},
		{{Read: everyName, Write: writesApp.Write}, {Write: everyName, Admin: []string{"app/"}}},
		{readsAll, {Write: everyName, Admin: []string{"app/"}}},
		{runsAll, {Read: everyName, Write: everyName, Admin: []string{"app/"}}},
	} {
		enough[fmt.Sprintf("%#v", pair[0])] = c.token(fmt.Sprint("enough", i), pair[0])
		short[fmt.Sprintf("%#v", pair[0])] = c.token(fmt.Sprint("short", i), pair[1])
	}

	for _, ways := range [][]way{c.sessionWays(), c.grpcWays(), c.httpWays()} {
		for _, w := range ways {
			needs := fmt.Sprintf("%#v", w.needs)
			if enough[needs] == "" {
				t.Fatalf("%s needs the rights %s, for which no token was made", w.name, needs)
			}
			bad["under-privileged"] = short[needs]
			for kind, token := range bad {
				if got := w.try(token); got != "denied" {
					t.Errorf("%s with a %s token: %s", w.name, kind, got)
				}
			}
			if got := w.try(enough[needs]); got != "allowed" {
				t.Errorf("%s with the rights %s: %s", w.name, needs, got)
			}
		}
	}
	writer, err := c.Writer(deadline(t), api.ShardOf("app/s", shards))
	check(t, err)
	for token, want := range map[string]api.Code{short[fmt.Sprintf("%#v", readsApp)]: api.Code_DENIED, enough[fmt.Sprintf("%#v", readsApp)]: api.Code_OK} {
		if answer := ask(c.session(c.otherThan(writer.Addr), token), forwardedWatch(2, writer.Addr)); answer == nil || answer.Code != want {
			t.Errorf("a forwarded watch got %v, want %v", answer, want)
		}
	}
	if answer := ask(c.session(c.addrs[0], c.root), &api.Request{Id: 2, Ping: true, To: "127.0.0.1:1"}); answer.GetCode() != api.Code_UNREACHABLE {
		t.Errorf("a request for a node that is no member got %v", answer)
	}
	// Three appends were allowed, one through each way.
	if page, err := c.admin.Read(deadline(t), "app/s", client.ReadOptions{}); err != nil || len(page.Events) != 3 {
		t.Errorf("the stream has %d events (%v), want 3", len(page.Events), err)
	}

	for _, path := range []string{"/", "/page/main.js", "/healthz", "/readyz"} {
		if r := c.https(0, "", path, ""); r.StatusCode != http.StatusOK {
			t.Errorf("%s needs no token, and got %s", path, r.Status)
		}
	}
	ctx, conn := c.grpc("")
	check(t, errOf(healthpb.NewHealthClient(conn).Check(ctx, &healthpb.HealthCheckRequest{})))
	health, err := healthpb.NewHealthClient(conn).Watch(ctx, &healthpb.HealthCheckRequest{})
	check(t, err)
	check(t, errOf(health.Recv()))
}

func TestTokensFromTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	as := func(token string, args ...string) *process {
		return c.start(append(args, "--ca", c.CA(), "--token", token)...)
	}
	first := c.run("token", "create", "first", "--admin", "*", "--certs", c.Node(1).Certs())[0].Token
	team := as(first, "token", "create", "team", "--admin", "team/*").finish(0)[0].Token
	worker := as(team, "token", "create", "worker", "--write", "team/jobs/").finish(0)[0].Token

	as(team, "token", "create", "wider", "--read", "tea").fails("admin right")
	as(team, "token", "create", "worker", "--read", "team/").fails("there is a token named")
	as(first, "token", "create", "careless", "--read", "").finish(2)
	as(team, "token", "revoke", "first").fails("no token named")
	if listed := as(team, "token", "list").finish(0); len(listed) != 2 {
		t.Errorf("the team's admin sees %d tokens, want its own two", len(listed))
	}
	as(worker, "token", "list").fails("no admin right")

	as(worker, "append", "team/jobs/1", "x").finish(0)
	as(worker, "append", "team/secrets", "x").fails("lacks the write right")
	c.start("append", "team/jobs/1", "x").fails("needs TLS")
	as(first, "backup", filepath.Join(t.TempDir(), "backup")).finish(0)

	as(team, "token", "revoke", "team", "--descendants", "keep").fails("another admin's token")
	as(first, "token", "revoke", "team", "--descendants", "revoke").finish(0)
	as(team, "token", "list").fails("revoked")
	as(worker, "append", "team/jobs/1", "x").fails("revoked")
}

func TestARebuildRevokesEveryToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	asNode := func(args ...string) []string { return append(args, "--certs", c.Node(2).Certs()) }
	lost := c.Nodes()[:2]
	localcluster.Kill(lost...)
	for _, n := range lost {
		check(t, os.RemoveAll(n.Dir))
		check(t, n.Start())
	}
	problems := func() string { return fmt.Sprint(c.run(asNode("status")...)[0].Problems) }
	eventually(t, "status reports the loss", func() bool { return strings.Contains(problems(), "has no quorum") })
	if listed := c.run(asNode("token", "list", "--unconfirmed")...); len(listed) != 1 {
		t.Errorf("the operator sees %d tokens to check, want one", len(listed))
	}
	c.run(asNode("recover", lostFlag(lost))...)
	eventually(t, "status has no problems", func() bool { return problems() == "[]" })

	c.start("append", "s", "x", "--ca", c.CA(), "--token", c.root).fails("revoked")
	fresh := c.run(asNode("token", "create", "fresh", "--write", "*")...)[0].Token
	c.start("append", "s", "x", "--ca", c.CA(), "--token", fresh).finish(0)
}
