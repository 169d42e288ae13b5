package test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestAnInstanceIsOfferedOnlyWhileItsCheckPassesAndNobodyHasDrainedIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	var healthy atomic.Bool
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !healthy.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer service.Close()
	own := c.ownClient()
	expect := func(when string, draining, drained bool) {
		t.Helper()
		listing, err := own.Discover(deadline(t), "web", client.DiscoverOptions{})
		if in := listing.Instances; err != nil || len(in) != 1 || in[0].Draining != draining || in[0].Drained != drained || in[0].Endpoint != "a:1" || in[0].Meta["k"] != "v" {
			t.Fatalf("%s, the list is %+v: %v", when, in, err)
		}
	}
	holder := c.start("register", "web", "1", "--endpoint", "a:1", "--meta", "k=v", "--ttl", "1h", "--check", service.URL, "--check-every", "20ms", "--check-timeout", "1min")
	setHealth := func(passes bool) {
		healthy.Store(passes)
		holder.next("updated")
	}
	holder.next("registered")
	expect("before the check has passed", true, false)
	setHealth(true)
	expect("once it has", false, false)
	c.run("instance", "drain", "web", "1")
	expect("after a drain", true, true)
	setHealth(false)
	setHealth(true)
	expect("after a drained instance has recovered", true, true)
	setHealth(false)
	c.run("instance", "undrain", "web", "1")
	expect("after an unwell instance was undrained", true, false)
	setHealth(true)
	expect("after it has recovered", false, false)

	post := func(route string, want int) {
		t.Helper()
		r, err := http.Post("http://"+c.Addrs()[0]+route, "application/json", strings.NewReader(`{"service": "web", "instance": "1", "force": true}`))
		check(t, err)
		defer r.Body.Close()
		if r.StatusCode != want {
			t.Fatalf("%s answered %s", route, r.Status)
		}
	}
	post("/v1/drain-instance", http.StatusOK)
	expect("after a drain over HTTP", true, true)
	c.run("instance", "evict", "web", "1")
	post("/v1/evict-instance", http.StatusNotFound)
	c.start("instance", "drain", "web", "1").fails(`no instance "1"`)
	c.start("register", "web", "2", "--endpoint", "0.0.0.0:80").finish(2)
}

func TestRegisterPassesOnSignalsAndDrainsBeforeItStopsItsCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	const script = `say() { echo "{\"type\": \"$1\"}"; }; trap 'say reloaded' USR1; trap 'say stopping; exit 75' TERM; say started; while :; do sleep 0.05; done`
	begin := func(service, drainFor string) *process {
		holder := c.start("register", service, "1", "--endpoint", "a:1", "--ttl", "1h", "--drain-for", drainFor, "--", "sh", "-c", script)
		holder.next("registered")
		holder.next("started")
		return holder
	}
	hasty := begin("hasty", "0s").signal(syscall.SIGTERM)
	hasty.next("stopping")
	hasty.next("deregistered")
	hasty.finish(75)

	patient := begin("patient", "1h").signal(syscall.SIGTERM)
	eventually(t, "the instance is draining", func() bool {
		listing, err := c.ownClient().Discover(deadline(t), "patient", client.DiscoverOptions{})
		return err == nil && len(listing.Instances) == 1 && listing.Instances[0].Draining
	})
	patient.signal(syscall.SIGUSR1).next("reloaded")
}
