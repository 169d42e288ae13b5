//go:build slow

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

// Its caller has repeated it elsewhere, and for all that the node knows, longer ago than keys are kept.
func TestANodeThatWasLongFrozenStoresNoKeyedCallThatHadWaited(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.Node(0).Pause()
	var conns []net.Conn
	for path, body := range map[string]string{
		"append":   `{"stream": "orders", "events": ["AA=="], "idempotency_key": "k"}`,
		"register": `{"registration": {"service": "billing", "instance": "a", "ttl_ms": 600000}, "idempotency_key": "k"}`,
	} {
		conn, err := net.Dial("tcp", c.addrs[0])
		check(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST /v1/%s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n%s", path, c.addrs[0], len(body), body)
		conns = append(conns, conn)
	}
	time.Sleep(25 * time.Second)
	c.Node(0).Resume()
	for _, conn := range conns {
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if check(t, err); answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("a call that had waited got %s", answer.Status)
		}
	}

	service := api.NewTidelineClient(dialGRPC(t, c.Node(0)))
	eventually(t, "it takes keyed calls again", func() bool {
		_, err := service.Append(deadline(t), &api.AppendRequest{Stream: "orders", Events: [][]byte{nil}, IdempotencyKey: "new"})
		return err == nil
	})
	if events := c.read("orders"); len(events) != 1 {
		t.Errorf("the stream has %v", events)
	}
}
