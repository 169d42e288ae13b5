package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
)

// expectAllToExit starts every node, and wants each to exit with these words.
func (c cluster) expectAllToExit(words string) {
	c.t.Helper()
	for _, n := range c.Nodes() {
		check(c.t, n.Start())
		select {
		case exit := <-c.Crashes():
			if !strings.Contains(exit.Error(), words) {
				c.t.Fatal(exit)
			}
		case <-deadline(c.t).Done():
			c.t.Fatalf("%s runs on", n.Addr)
		}
	}
}

func TestTheOriginalOfAMovedClusterStaysStoppedUntilItIsChosen(t *testing.T) {
	t.Parallel()
	old, moved := startCluster(t, localcluster.Config{}), layOut(t, localcluster.Config{})
	old.run("append", "s", "before")
	localcluster.Kill(old.Nodes()...)
	for i, n := range moved.Nodes() {
		check(t, os.CopyFS(n.Dir, os.DirFS(old.Node(i).Dir)))
		check(t, n.Start())
	}
	check(t, moved.WaitRepaired(deadline(t)))
	moved.run("append", "s", "moved")
	old.expectAllToExit("has gone on as another history")
	localcluster.Kill(moved.Nodes()...)
	old.expectAllToExit("when it last ran")

	for _, n := range old.Nodes() {
		marks, err := filepath.Glob(filepath.Join(n.Dir, "superseded-*"))
		check(t, err)
		for _, mark := range marks {
			check(t, os.Remove(mark))
		}
		check(t, n.Start())
	}
	check(t, old.WaitRepaired(deadline(t)))
	old.expect("before", "s")
}

func TestInitWaitsForASilentAddressInJoinUnlessItIsLost(t *testing.T) {
	t.Parallel()
	c := layOut(t, localcluster.Config{Nodes: 4})
	for i := range 3 {
		check(t, c.Node(i).Start())
	}
	eventually(t, "three nodes answer", func() bool {
		statuses := c.Statuses(t.Context())
		return statuses[0] != nil && statuses[1] != nil && statuses[2] != nil
	})
	founders, silent := strings.Join(c.Addrs()[:3], ","), c.Node(3).Addr
	c.start("init", "--addr", founders, "--timeout=2s").fails("nothing was changed: still waiting for")
	c.run("init", "--addr", founders, "--lost", silent)
}

func TestRecoverRefusesBesideASilentAddressInJoinUnlessItIsLost(t *testing.T) {
	t.Parallel()
	c := layOut(t, localcluster.Config{Nodes: 4})
	for i := range 3 {
		check(t, c.Node(i).Start())
	}
	survivor, silent := c.Node(0).Addr, c.Node(3).Addr
	c.run("init", "--addr", survivor, "--lost", silent)
	localcluster.Kill(c.Nodes()[1:3]...)
	c.start("recover", "--addr", survivor, lostFlag(c.Nodes()[1:3])).fails(silent + " of --join doesn't answer")
	c.run("recover", "--addr", survivor, lostFlag(c.Nodes()[1:]))
}
