package test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

// Their callers have timed out and gone on at another node, though nothing that this one has read says so.
func TestANodeThatThawsOverwritesNothingForACallThatMayHaveTimedOut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	service, other := api.NewTidelineClient(dialGRPC(t, c.Node(0))), api.NewTidelineClient(dialGRPC(t, c.Node(1)))
	registration := &api.Registration{Service: "billing", Instance: "a", TtlMs: 600_000}
	registered, err := service.Register(deadline(t), &api.RegisterRequest{Registration: registration})
	check(t, err)

	c.Node(0).Pause()
	calls := map[string]struct {
		body string
		want int
	}{
		"update":      {fmt.Sprintf(`{"registration": {"service": "billing", "instance": "a", "incarnation": %d}}`, registered.Incarnation), http.StatusBadRequest},
		"register":    {`{"registration": {"service": "billing", "instance": "b", "ttl_ms": 600000}}`, http.StatusBadRequest},
		"save-cursor": {`{"name": "reader", "cursor": ""}`, http.StatusBadRequest},
	}
	conns := map[string]net.Conn{}
	for path, call := range calls {
		conns[path], err = net.Dial("tcp", c.addrs[0])
		check(t, err)
		defer conns[path].Close()
		fmt.Fprintf(conns[path], "POST /v1/%s HTTP/1.1\r\nHost: %s\r\nGrpc-Timeout: 2S\r\nContent-Length: %d\r\n\r\n%s", path, c.addrs[0], len(call.body), call.body)
	}
	time.Sleep(3 * time.Second)
	draining := &api.Registration{Service: "billing", Instance: "a", Incarnation: registered.Incarnation, Draining: true}
	check(t, errOf(other.Update(deadline(t), &api.UpdateRequest{Registration: draining})))
	check(t, errOf(other.SaveCursor(deadline(t), &api.SaveCursorRequest{Name: "reader", Cursor: registered.Write.Cursor})))
	retried := &api.Registration{Service: "billing", Instance: "b", TtlMs: 600_000, Draining: true}
	check(t, errOf(other.Register(deadline(t), &api.RegisterRequest{Registration: retried})))
	c.Node(0).Resume()
	for path, conn := range conns {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if check(t, err); answer.StatusCode != calls[path].want {
			t.Errorf("%s got %s", path, answer.Status)
		}
	}
	listing, err := other.Discover(deadline(t), &api.DiscoverRequest{Source: &api.DiscoverRequest_Service{Service: "billing"}})
	check(t, err)
	saved, err := other.LoadCursor(deadline(t), &api.LoadCursorRequest{Name: "reader"})
	if check(t, err); len(listing.Instances) != 2 || !listing.Instances[0].Draining || !listing.Instances[1].Draining || saved.Cursor != registered.Write.Cursor {
		t.Errorf("the late calls have left %v and the cursor %q", listing.Instances, saved.Cursor)
	}
	// One that names what it replaces is served at once.
	_, err = service.Register(deadline(t), &api.RegisterRequest{Registration: registration, Replaces: &registered.Incarnation})
	check(t, err)
}
