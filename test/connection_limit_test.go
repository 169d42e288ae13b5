package test

import (
	"net"
	"net/http"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestMetricsAndStatusAnswerAtTheLimitOfConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Args: []string{"--max-connections", "2"}})
	for _, addr := range c.Addrs() {
		eventually(t, "the node has no room for a connection", func() bool {
			for {
				conn, err := net.Dial("tcp", addr)
				check(t, err)
				if t.Cleanup(func() { conn.Close() }); !greet(conn, "") {
					return get(t, addr, "localhost", "/v1/read?stream=s")() == http.StatusTooManyRequests
				}
			}
		})
	}
	for _, path := range []string{"/metrics", "/v1/status"} {
		eventually(t, path+" answers", func() bool { return get(t, c.addrs[0], "localhost", path)() == http.StatusOK })
	}
	eventually(t, "gRPC has the status", func() bool {
		return errOf(clustertest.StockGRPC(t, c.addrs[0]).Status(t.Context(), new(api.StatusRequest))) == nil
	})
	operator := c.ownClient()
	eventually(t, "a new client has every node's status", func() bool {
		status, err := operator.Status(t.Context())
		return err == nil && len(status.Nodes) == len(c.addrs)
	})
}
