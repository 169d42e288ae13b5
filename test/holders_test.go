package test

import (
	"io"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

// DENIED would end all the client's leases. It meets such a node when an address is reused.
func TestANodeDoesNotDenyTheTokenOfAnotherClustersClient(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	cluster, err := c.admin.Cluster(deadline(t))
	check(t, err)
	for id, want := range map[uint64]api.Code{cluster.ID: api.Code_DENIED, cluster.ID + 1: api.Code_INVALID} {
		eventually(t, "the node answers "+want.String(), func() bool {
			conn, err := dialTLS(t, c.addrs[0], c.trust())
			check(t, err)
			defer conn.Close()
			io.WriteString(conn, api.SessionPreamble)
			code := ask(conn, &api.Request{Id: 1, Hello: &api.Hello{Version: api.Version, Cluster: id, Token: "not this cluster's"}}).GetCode()
			if code != want && code != api.Code_RETRY {
				t.Fatalf("the node answered %v, want %v", code, want)
			}
			return code == want
		})
	}
}
