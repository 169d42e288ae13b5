package test

import (
	"path/filepath"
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

func TestADrainedNodeThatReturnsIsReportedAndUndrained(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Nodes: 4})
	check(t, c.WaitRepaired(deadline(t)))
	last := c.Node(3)
	c.run("node", "drain", last.Addr)
	check(t, last.Stop(deadline(t)))
	check(t, last.Start())
	advisesUndrain := func() bool {
		return strings.Contains(strings.Join(c.run("status")[0].Problems, " "), "tideline node undrain "+last.Addr)
	}
	eventually(t, "the status says what to do", advisesUndrain)

	c.run("node", "undrain", last.Addr)
	c.run("node", "undrain", last.Addr) // A script may repeat it.
	eventually(t, "the node keeps shards again", func() bool {
		status, _ := last.Status(deadline(t))
		return slices.ContainsFunc(status.GetShards(), func(s *api.ShardStatus) bool { return slices.Contains(s.Homes, last.Addr) })
	})
	eventually(t, "the status has no more to say of it", func() bool { return !advisesUndrain() })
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

// So it is with the two sides of a split, where the newer map may not even be of the side that was named.
func TestABackupIsNotMadeOfWhicheverClusterAnswersFirst(t *testing.T) {
	t.Parallel()
	first, second := startCluster(t, localcluster.Config{}), startCluster(t, localcluster.Config{})
	both := shell{t, slices.Concat(first.addrs, second.addrs)}
	both.start("backup", filepath.Join(t.TempDir(), "backup")).fails("could be of either")
}
