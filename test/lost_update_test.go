package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestAFailedCheckOutlivesARecoveryThatLostIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	survivor, lost := c.Node(0), c.Nodes()[1:]
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer service.Close()
	await := func(draining bool) (in client.Instance) {
		own := c.ownClient()
		eventually(t, fmt.Sprint("draining is ", draining), func() bool {
			listing, err := own.Discover(deadline(t), "web", client.DiscoverOptions{})
			if err != nil || len(listing.Instances) != 1 {
				return false
			}
			in = listing.Instances[0]
			return in.Draining == draining
		})
		return in
	}
	c.start("register", "web", "1", "--endpoint", "a:1", "--ttl", "6s", "--check", service.URL, "--check-every", "20ms", "--check-timeout", "1min")
	await(false)
	check(t, survivor.Stop(deadline(t))) // Its checkpoint makes the registration sure.
	service.Close()
	failed := await(true)

	localcluster.Kill(lost...)
	check(t, survivor.Start())
	for range 2 {
		check(t, errOf(c.Add()))
	}
	eventually(t, "the survivor answers", func() bool { return errOf(survivor.Status(deadline(t))) == nil })
	c.run("recover", lostFlag(lost), "--addr", survivor.Addr)
	check(t, c.WaitServing(deadline(t)))

	renewal := fmt.Sprintf(`{"service": "web", "instance": "1", "incarnation": %d, "revision": %d}`, failed.Incarnation, failed.Revision)
	r, err := http.Post("http://"+survivor.Addr+"/v1/renew", "application/json", strings.NewReader(renewal))
	check(t, err)
	defer r.Body.Close()
	if r.StatusCode != http.StatusNotFound && r.StatusCode != http.StatusConflict { // The holder may be back already.
		t.Errorf("a renewal that names the lost update got %s", r.Status)
	}
	await(true)
}
