package test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// A writer and its follower are left alone of five nodes. They still answer, but mark and expire
// nothing, so every way in must warn that a dead instance may be listed, and status must say why.
func TestAWarningShowsEverywhere(t *testing.T) {
	t.Parallel()
	const service, reason = "fleet", string(api.HoldMinority)
	c := startCluster(t, localcluster.Config{Nodes: 5})
	goClient, err := client.New(client.Config{Addrs: c.Addrs(), Timeout: patience})
	check(t, err)
	defer goClient.Close()
	check(t, errOf(goClient.RegisterOnce(deadline(t), client.Instance{Service: service, Name: "dead", TTL: time.Hour}, false)))
	view, err := goClient.View(deadline(t), service)
	check(t, err)

	var pair []string
	eventually(t, "the shard has three replicas", func() bool {
		check(t, errOf(goClient.Discover(deadline(t), service, client.DiscoverOptions{})))
		_, pair = goClient.Route(api.ShardOf(service, shards))
		return len(pair) == 3
	})
	pair = pair[:2]
	writer, follower := c.Node(slices.Index(c.addrs, pair[0])), c.Node(slices.Index(c.addrs, pair[1]))
	gateway := api.NewTidelineClient(dialGRPC(t, follower))
	watch, err := gateway.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Service{Service: service}})
	check(t, err)
	localcluster.Kill(slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *localcluster.Node) bool { return n == writer || n == follower })...)

	get := func(n *localcluster.Node, path string) string {
		response, err := (&http.Client{Timeout: patience}).Get("http://" + n.Addr + path)
		check(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		check(t, err)
		return string(text)
	}
	for way, warns := range map[string]func() bool{
		"a Go view": func() bool { return view.Listing().ExpiryHeldReason == api.HoldMinority },
		"a gRPC look-up": func() bool {
			l, err := gateway.Discover(deadline(t), &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: service}})
			check(t, err)
			return l.ExpiryHeld && l.ExpiryHeldReason == reason
		},
		"a gRPC watch": func() bool {
			e, err := watch.Recv()
			check(t, err)
			return e.ExpiryHeld && e.ExpiryHeldReason == reason
		},
		"an HTTP look-up":   func() bool { return strings.Contains(get(follower, "/v1/discover?service="+service), reason) },
		"tideline discover": func() bool { return c.run("discover", service)[0].HeldFor == reason },
		"tideline watch":    func() bool { return c.start("watch", "--service", service).next("registered").HeldFor == reason },
		"tideline status": func() bool {
			return strings.Contains(strings.Join(c.run("status")[0].Problems, " "), api.HoldMinority.Explain())
		},
		"a metric": func() bool {
			return strings.Contains(get(writer, "/metrics"), `tideline_expiry_held_reason{reason="minority"} 1`)
		},
	} {
		eventually(t, way+" warns of the hold", warns)
	}
}
