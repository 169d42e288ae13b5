package test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestAMonitorSeesTenantsAndCanDoNothingElse(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Args: []string{"--pprof"}})
	as := func(token string, args ...string) *process {
		return c.start(append(args, "--ca", c.CA(), "--token", token)...)
	}
	monitor := as(c.root, "token", "create", "prometheus", "--monitor").finish(0)[0].Token
	check(t, c.admin.SetNamespace(deadline(t), "app/", client.NamespaceOptions{Rate: new(uint64(1e6))}))
	check(t, c.admin.CreateGroup(deadline(t), client.Group{Name: "billing", Streams: "app/"}, client.Start{}))

	eventually(t, "top and the metrics show the stream, its namespace and the group's lag", func() bool {
		check(t, errOf(c.admin.Append(deadline(t), "app/hot", make([][]byte, 100)...)))
		var top struct {
			Streams    []struct{ Stream string }
			Namespaces []struct{ Prefix string }
			Groups     []struct{ Lag int }
		}
		check(t, json.Unmarshal([]byte(<-as(monitor, "top", "--interval", "100ms").lines), &top))
		var metrics strings.Builder
		for node := range c.addrs {
			io.Copy(&metrics, c.https(node, monitor, "/metrics", "").Body)
		}
		for _, series := range []string{`hot_stream_events_per_second{stream="app/hot"}`, `namespace_rate_limit{prefix="app/*"} 1e+06`, `group_lag_events{group="billing"}`} {
			if !strings.Contains(metrics.String(), series) {
				return false
			}
		}
		return len(top.Streams) == 1 && top.Streams[0].Stream == "app/hot" && len(top.Namespaces) == 2 && len(top.Groups) == 1 && top.Groups[0].Lag >= 100
	})

	for _, ways := range [][]way{c.sessionWays(), c.grpcWays(), c.httpWays()} {
		for _, w := range ways {
			name := strings.ToLower(w.name)
			sees := strings.Contains(name, "status") || strings.Contains(name, "metrics") || strings.Contains(name, "namespaces")
			if got := w.try(monitor); got != verdict(sees, !sees, nil) {
				t.Errorf("%s with a monitor's token: %s", w.name, got)
			}
		}
	}
	// A request that also asks for the status gets that, and nothing more.
	smuggled := &api.Admin{Status: true, SetNamespace: &api.NamespaceChange{Id: 1, Revision: new(uint64(1)), Request: &api.SetNamespaceRequest{Prefix: "x"}}}
	if answer := ask(c.session(c.addrs[0], monitor), &api.Request{Id: 2, Admin: smuggled}); answer.GetRevision() != 0 {
		t.Errorf("a change beside a request for the status got %v", answer)
	}
}

func TestATokenExpiresAndNoneThatItMadeGoesOn(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	var lead, made string
	var watch *client.Watcher
	var earliestEnd time.Time
	// On a starved machine, a short life may be over before it has been used.
	for life := 2 * time.Second; watch == nil; life *= 2 {
		var err error
		earliestEnd = time.Now().Add(life - 10*time.Millisecond)
		lead, err = c.admin.CreateTokenWith(deadline(t), "lead-"+life.String(), client.Rights{Admin: []string{"app/"}}, client.TokenOptions{ExpiresAfter: life})
		check(t, err)
		holder := c.connect(lead)
		if made, err = holder.CreateTokenWith(deadline(t), "worker-"+life.String(), writesApp, client.TokenOptions{ExpiresAfter: life / 2}); err == nil {
			watch, err = holder.WatchStream(deadline(t), "app/s", client.WatchOptions{})
		}
		if err != nil && time.Until(earliestEnd) > life/2 {
			t.Fatal(err)
		}
	}
	var err error
	for ctx := deadline(t); err == nil; {
		_, err = watch.Next(ctx)
	}
	if early := time.Until(earliestEnd); !errors.Is(err, client.ErrDenied) || early > 0 {
		t.Fatalf("%v before the token's end, its watch ended with %v", early, err)
	}
	eventually(t, "the token leaves the list", func() bool {
		tokens, err := c.admin.Tokens(deadline(t))
		return err == nil && tokens[len(tokens)-1].Expires.IsZero()
	})
	for node := range c.addrs {
		if got := c.https(node, lead, "/v1/read?stream=app/s", "").StatusCode; got != http.StatusUnauthorized {
			t.Errorf("node %d answered an expired token with %d", node, got)
		}
	}
	if _, err := c.connect(made).Append(deadline(t), "app/s", []byte("x")); !errors.Is(err, client.ErrDenied) {
		t.Errorf("the token that it made got %v", err)
	}
}
