package test

import (
	"os"
	"slices"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// moveDisk gives a stopped node's directory to one that has never started.
func moveDisk(t *testing.T, from, to *localcluster.Node) {
	check(t, os.RemoveAll(to.Dir))
	check(t, os.Rename(from.Dir, to.Dir))
	check(t, to.Start())
}

func TestAStoppedClusterMovesToNewAddresses(t *testing.T) {
	t.Parallel()
	old, moved := startCluster(t, localcluster.Config{}), layOut(t, localcluster.Config{})
	before := old.run("append", "s", "before")[0]
	localcluster.Kill(old.Nodes()...)
	for i, n := range old.Nodes() {
		moveDisk(t, n, moved.Node(i))
	}
	check(t, moved.WaitRepaired(deadline(t)))
	moved.expectCheckToPass()
	moved.run("append", "s", "after")
	moved.expect("after", "s", "--after", before.Cursor)
}

func TestALoneDiskIsRecoveredAtANewAddress(t *testing.T) {
	t.Parallel()
	old, moved := startCluster(t, localcluster.Config{}), layOut(t, localcluster.Config{})
	old.run("append", "s", "before")
	check(t, old.WaitRepaired(deadline(t)))
	localcluster.Kill(old.Nodes()...)
	moveDisk(t, old.Node(0), moved.Node(0))
	check(t, moved.Node(1).Start())
	check(t, moved.Node(2).Start())
	eventually(t, "all nodes answer", func() bool { return !slices.Contains(moved.Statuses(t.Context()), nil) })
	moved.run("recover", lostFlag(old.Nodes()[1:]))
	check(t, moved.WaitRepaired(deadline(t)))
	moved.run("append", "s", "after")
}
