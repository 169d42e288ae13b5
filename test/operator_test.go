package test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/localcluster"
)

func TestANodeThatRunsIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Nodes: 4})
	check(t, c.WaitRepaired(deadline(t)))
	c.start("node", "remove", c.Node(3).Addr).fails("is running")
	c.start("node", "remove", "--force", c.Node(3).Addr).fails("is running")
}

func TestADrainThatIsCalledOffSaysSo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Nodes: 4})
	check(t, c.WaitRepaired(deadline(t)))
	members := func() []*api.MemberStatus {
		status, _ := c.Node(0).Status(deadline(t))
		return status.GetMembers()
	}
	dead, leaving := c.Node(3), c.Node(2)
	dead.Kill()
	drain := c.start("node", "drain", leaving.Addr)
	eventually(t, "the drain has begun", func() bool {
		return slices.ContainsFunc(members(), func(m *api.MemberStatus) bool { return m.State == "draining" })
	})
	drain.next("progress") // It has told of its progress, so it has seen the drain begin.
	c.run("node", "remove", "--force", dead.Addr)
	drain.fails("called off")
}

// Two disks are lost while the third node is down, which has missed a revocation.
func TestARebuildWaitsForEveryAddressAndShowsTheTokensFirst(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{})
	c.token("leaked", readsApp)
	survivor, certs := c.Node(0), "--certs="+c.Node(0).Certs()
	c.token("later", readsApp) // Its entry carries the commit of the first to the disks.
	check(t, survivor.Stop(deadline(t)))
	c.revoke("leaked")
	localcluster.Kill(c.Nodes()...)
	for _, n := range c.Nodes() {
		if n != survivor {
			check(t, os.RemoveAll(n.Dir))
		}
		check(t, n.Start())
	}
	eventually(t, "the epoch store is lost", func() bool {
		return strings.Contains(strings.Join(c.run("status", certs)[0].Problems, " "), "lost its quorum for good")
	})
	if tokens := c.run("token", "list", certs); !slices.ContainsFunc(tokens, func(l line) bool { return l.Name == "leaked" }) {
		t.Errorf("the tokens that a rebuild would keep are listed as %v", tokens)
	}

	const silent = "127.0.0.1:1"
	c.start("accept-loss", "--yes", certs, "--addr="+strings.Join(c.addrs, ",")+","+silent).fails(silent + " doesn't answer")
	c.run("accept-loss", "--yes", certs)
}

func TestStatusFailsForTheNodesOfTwoClusters(t *testing.T) {
	t.Parallel()
	first, second := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	both := shell{t, slices.Concat(first.addrs, second.addrs)}
	for range 5 { // Either may answer first.
		problems := both.run("status")[0].Problems
		if !strings.Contains(strings.Join(problems, " "), "not all of one cluster") {
			t.Fatalf("the problems are %q", problems)
		}
	}
}
