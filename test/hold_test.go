package test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// Twelve holders use one node, half of them over HTTP and half over one gRPC connection, as
// behind a proxy, and fall silent together.
// Neither half is enough for a hold. Every way in must then show them as unheard, and status must pass.
func TestAHoldCoversTheGatewayAndShowsEverywhere(t *testing.T) {
	t.Parallel()
	const service, reason = "fleet", string(api.HoldMassSilence)
	c := startCluster(t, localcluster.Config{})
	fetch := func(via *http.Client, n *localcluster.Node, route, body string) string {
		method, path, _ := strings.Cut(route, " ")
		request, err := http.NewRequestWithContext(deadline(t), method, "http://"+n.Addr+path, strings.NewReader(body))
		check(t, err)
		response, err := via.Do(request)
		check(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		check(t, err)
		return string(text)
	}
	proxy := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	// The calls go together, since on a starved machine a series of them can outlast the first lease.
	var calls errgroup.Group
	began := time.Now()
	for i := range 6 {
		calls.Go(func() error {
			registration := &api.Registration{Service: service, Instance: fmt.Sprint("grpc-", i), TtlMs: 6000}
			return errOf(proxy.Register(deadline(t), &api.RegisterRequest{Registration: registration}))
		})
		calls.Go(func() error {
			own := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: patience}
			body := fmt.Sprintf(`{"registration": {"service": %q, "instance": "http-%d", "ttl_ms": 6000}}`, service, i)
			response, err := own.Post("http://"+c.Node(0).Addr+"/v1/register", "application/json", strings.NewReader(body))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("a registration over HTTP got %s", response.Status)
			}
			return nil
		})
	}
	check(t, calls.Wait())
	gateway := api.NewTidelineClient(dialGRPC(t, c.Node(1)))
	discover := func() *api.DiscoverResponse {
		listing, err := gateway.Discover(deadline(t), &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: service}})
		check(t, err)
		return listing
	}
	listed := discover().Instances
	if len(listed) != 12 {
		t.Fatalf("%d of 12 are listed, %v after the registrations began", len(listed), time.Since(began))
	}
	for _, in := range listed {
		calls.Go(func() error {
			return errOf(gateway.Renew(deadline(t), &api.LeaseRequest{Service: service, Instance: in.Instance, Incarnation: in.Incarnation}))
		})
	}
	if err := calls.Wait(); err != nil {
		t.Fatalf("a renewal, %v after the registrations began: %v", time.Since(began), err)
	}

	goClient, err := client.New(client.Config{Addrs: c.Addrs()})
	check(t, err)
	defer goClient.Close()
	view, err := goClient.View(deadline(t), service)
	check(t, err)
	watch, err := gateway.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Prefix{}})
	check(t, err)

	allUnheard := func(instances []*api.Registration) bool {
		return len(instances) == 12 && !slices.ContainsFunc(instances, func(in *api.Registration) bool { return !in.Unheard })
	}
	eventually(t, "a gRPC look-up has all twelve as unheard", func() bool { return allUnheard(discover().Instances) })
	for way, shows := range map[string]func() bool{
		"a Go view": func() bool {
			return slices.ContainsFunc(view.Listing().Instances, func(in client.Instance) bool { return in.Unheard })
		},
		"a gRPC watch": func() bool {
			e, err := watch.Recv()
			check(t, err)
			return e.Type == api.Event_UPDATED && e.Registration.Unheard
		},
		"a gRPC watch's snapshot": func() bool {
			late, err := gateway.Watch(deadline(t), &api.WatchRequest{Source: &api.WatchRequest_Service{Service: service}})
			check(t, err)
			e, err := late.Recv()
			check(t, err)
			return allUnheard(e.Instances) && !e.ExpiryHeld
		},
		"an HTTP look-up": func() bool {
			return regexp.MustCompile(`"unheard":\s*true`).MatchString(fetch(http.DefaultClient, c.Node(2), "GET /v1/discover?service="+service, ""))
		},
		"tideline discover": func() bool {
			l := c.run("discover", service)[0]
			return l.Instances[0].Unheard && l.HeldFor == ""
		},
		"tideline watch":  func() bool { return c.start("watch", "--service", service).next("registered").Unheard },
		"tideline status": func() bool { return len(c.start("status").finish(0)[0].Problems) == 0 },
		"a metric": func() bool {
			return slices.ContainsFunc(c.Nodes(), func(n *localcluster.Node) bool {
				return strings.Contains(fetch(http.DefaultClient, n, "GET /metrics", ""), `tideline_expiry_held_reason{reason="mass_silence"} 1`)
			})
		},
	} {
		eventually(t, way+" shows the marks", shows)
	}
}

// One tenant makes up fifty clients a second, which each renew a lease once.
func TestOneTenantCannotHoldAnothersExpiry(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	token := c.token("hostile", client.Rights{Read: []string{"hostile/"}, Write: []string{"hostile/"}})
	hostile, victim := c.connect(token), c.connect(c.token("victim", client.Rights{Admin: []string{"app/"}}))
	const lock = "app/lock"
	service := "hostile/"
	for api.ShardOf(service, shards) != api.ShardOf(lock, shards) {
		service += "x"
	}
	go func() {
		for i := 0; t.Context().Err() == nil; i++ {
			in := client.Instance{Service: service, Name: fmt.Sprint(i), TTL: 2 * time.Second}
			go func() { // The rate must not depend on the answers, or slow nodes would see no crowd.
				if ack, err := hostile.RegisterWith(t.Context(), in, client.RegisterOptions{Holder: in.Name}); err == nil {
					_ = hostile.Renew(t.Context(), service, in.Name, ack.Incarnation())
				}
			}()
			time.Sleep(20 * time.Millisecond)
		}
	}()
	listing := func(cl *client.Client, service string) client.Listing {
		l, err := cl.Discover(deadline(t), service, client.DiscoverOptions{IncludeUnheard: true})
		check(t, err)
		return l
	}
	eventually(t, "a hold", func() bool {
		return slices.ContainsFunc(listing(hostile, service).Instances, func(in client.Instance) bool { return in.Unheard })
	})

	check(t, errOf(victim.RegisterOnce(deadline(t), client.Instance{Service: lock, Name: "dead", TTL: time.Second}, true)))
	eventually(t, "the other tenant's dead lease goes", func() bool {
		return len(listing(victim, lock).Instances) == 0
	})
}
