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
	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	registration := &api.Registration{Service: "billing", Instance: "a", TtlMs: 600_000}
	registered, err := service.Register(deadline(t), &api.RegisterRequest{Registration: registration})
	check(t, err)

	c.Node(0).Pause()
	conns := map[string]net.Conn{}
	for path, body := range map[string]string{
		"update":      fmt.Sprintf(`{"registration": {"service": "billing", "instance": "a", "incarnation": %d}}`, registered.Incarnation),
		"register":    `{"registration": {"service": "billing", "instance": "b", "ttl_ms": 600000}}`,
		"save-cursor": `{"name": "reader", "cursor": ""}`,
	} {
		conns[path], err = net.Dial("tcp", c.addrs[0])
		check(t, err)
		defer conns[path].Close()
		fmt.Fprintf(conns[path], "POST /v1/%s HTTP/1.1\r\nHost: %s\r\nGrpc-Timeout: 2S\r\nContent-Length: %d\r\n\r\n%s", path, c.addrs[0], len(body), body)
	}
	time.Sleep(3 * time.Second)
	c.Node(0).Resume()
	for path, conn := range conns {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if check(t, err); answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s got %s", path, answer.Status)
		}
	}
	// One whose timeout is longer than the freeze still has its caller.
	_, err = service.Register(deadline(t), &api.RegisterRequest{Registration: registration})
	check(t, err)
}
