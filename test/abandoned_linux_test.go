package test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestANodeThatThawsServesNoWriteWhoseHTTPCallerHasLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	listed := func() []*api.Registration {
		listing, err := service.Discover(deadline(t), &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: "billing"}})
		check(t, err)
		return listing.Instances
	}
	listed()

	c.Node(0).Pause()
	for i := range 400 {
		conn, err := net.Dial("tcp", c.addrs[0])
		check(t, err)
		body := fmt.Sprintf(`{"registration": {"service": "billing", "instance": "%d", "ttl_ms": 600000}}`, i)
		fmt.Fprintf(conn, "POST /v1/register HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", c.addrs[0], len(body), body)
		conn.Close()
	}
	c.Node(0).Resume()
	time.Sleep(2 * time.Second) // Nothing shows that it has read them all.
	if stored := listed(); len(stored) > 0 {
		t.Errorf("%d were stored, and would have replaced their own retries", len(stored))
	}
}
