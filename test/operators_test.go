package test

import (
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestANodesCertificatesCanMakeABackup(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	check(t, errOf(c.admin.Append(deadline(t), "s", []byte("kept"))))
	file := filepath.Join(t.TempDir(), "backup")
	c.run("backup", file, "--certs", c.Node(0).Certs())
	target := startCluster(t, localcluster.Config{})
	target.run("restore", file)
	target.expect("kept", "s")
}

func TestStatusSaysThatARestartedNodeTakesNoTokenYet(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	localcluster.Kill(c.Nodes()...)
	check(t, c.Node(2).Start())
	c.run("status", "--certs", c.Node(2).Certs())
	status := c.start("status", "--ca", c.CA(), "--token", c.root, "--timeout", "5s")
	status.fails("can't check tokens")
	status.fails("--certs")
}

// Without the epoch store no node is ready, but a load balancer must keep those that still serve.
func TestANodeThatServesWithoutTheEpochStoreSaysSo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Nodes: 5})
	check(t, c.WaitRepaired(deadline(t)))
	probe := func(n *localcluster.Node, path string) int {
		response, err := http.Get("http://" + n.Addr + path)
		check(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	status, err := c.Node(0).Status(deadline(t))
	check(t, err)
	writer, voters := spareOneShard(t, c, status)
	localcluster.Kill(voters...)
	eventually(t, "the writer is not ready, and says that it serves", func() bool {
		return probe(writer, "/readyz") != http.StatusOK && probe(writer, "/readyz?serving") == http.StatusOK
	})
}

// spareOneShard returns a shard's writer, and two voters without which it still has a follower.
func spareOneShard(t *testing.T, c cluster, status *api.NodeStatus) (writer *localcluster.Node, voters []*localcluster.Node) {
	for _, shard := range status.Shards {
		replicas := shard.Segments[len(shard.Segments)-1].Replicas
		for _, follower := range replicas[1:] {
			voters = nil
			for _, n := range c.Nodes() {
				isVoter := slices.ContainsFunc(status.Members, func(m *api.MemberStatus) bool { return m.Voter && m.Address == n.Addr })
				if n.Addr == replicas[0] {
					writer = n
				} else if isVoter && n.Addr != follower {
					voters = append(voters, n)
				}
			}
			if len(voters) >= 2 {
				return writer, voters[:2]
			}
		}
	}
	t.Fatal("every shard is on the voters alone")
	return nil, nil
}
