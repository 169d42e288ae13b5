//go:build slow

package released

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// oldMaps are fixtures from before api.OldestClusterVersion, which today's nodes must raise before they serve.
var oldMaps = []string{"b18acb5-killed", "a2e46cfa-killed"}

// lastRelease is the commit whose nodes can run beside today's. The test needs a clone that has it.
const lastRelease = "5a5ee95c"

func TestAnOldClusterOpensWithoutOneOfItsNodes(t *testing.T) {
	t.Parallel()
	forEachFixture(t, oldMaps, func(t *testing.T, dir string, m Manifest) {
		u := layOut(t, clustertest.Binary(t), dir, m)
		u.start(u.Node(0), u.Node(1))
		u.awaitProblem(u.Node(0), "tideline vouch")
		u.awaitProblem(u.Node(1), "tideline vouch")
		u.order("vouch", "--yes")
		u.expectState(u.readOldState(), m.State)
		u.cursorsResume()

		u.start(u.Node(2))
		check(t, u.WaitServing(deadline(t)))
		u.expectState(u.readOldState(), m.State)
		u.appendsGoOn()
		u.upgradeFinishes()
	})
}

func TestAnOldClusterOpensWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	forEachFixture(t, oldMaps, func(t *testing.T, dir string, m Manifest) {
		u := layOut(t, clustertest.Binary(t), dir, m)
		check(t, os.RemoveAll(u.Node(2).Dir))
		u.start(u.Nodes()...)
		check(t, u.WaitRepaired(deadline(t)))
		u.expectState(u.readOldState(), m.State)
		u.upgradeFinishes()
	})
}

func TestAnOldClusterIsRecoveredFromOneDisk(t *testing.T) {
	t.Parallel()
	forEachFixture(t, oldMaps, func(t *testing.T, dir string, m Manifest) {
		u := layOut(t, clustertest.Binary(t), dir, m)
		check(t, os.RemoveAll(u.Node(1).Dir))
		check(t, os.RemoveAll(u.Node(2).Dir))
		u.start(u.Nodes()...)
		u.order("recover", "--lost", u.Node(1).Addr+","+u.Node(2).Addr)
		check(t, u.WaitRepaired(deadline(t)))
		u.order("confirm-recovery", "--yes")
		token, err := u.CreateToken(deadline(t), "root", client.Rights{Admin: []string{""}})
		check(t, err)
		u.root = connect(t, u.Cluster, token)
		state := u.readState()
		for shard, want := range m.State.Logs {
			got := state.Logs[shard][:min(len(want), len(state.Logs[shard]))]
			for i := range got {
				got[i].Unsure = false // One disk can't tell which of its last records were committed.
			}
			expectSame(t, fmt.Sprint("shard ", shard), got, want)
		}
	})
}

// Its operator has moved to the last release, and has never run `tideline upgrade finish`.
func TestARunningClusterOfTheLastReleaseIsRaisedByItsFirstNewNode(t *testing.T) {
	t.Parallel()
	released := build(t, lastRelease)
	forEachFixture(t, oldMaps, func(t *testing.T, dir string, m Manifest) {
		installed := filepath.Join(t.TempDir(), "tideline")
		check(t, os.Symlink(released, installed))
		u := layOut(t, installed, dir, m)
		u.start(u.Nodes()...)
		check(t, u.WaitRepaired(deadline(t)))
		if version := u.Statuses(deadline(t))[0].ClusterVersion; version >= uint32(api.OldestClusterVersion) {
			t.Fatalf("the last release runs at version %d", version)
		}

		check(t, os.Remove(installed))
		check(t, os.Symlink(clustertest.Binary(t), installed))
		for _, n := range u.Nodes() {
			check(t, n.Stop(deadline(t)))
			u.start(n)
			check(t, u.WaitRepaired(deadline(t)))
			u.expectState(u.readOldState(), m.State)
			status, err := n.Status(deadline(t))
			check(t, err)
			if status.ClusterVersion != uint32(api.OldestClusterVersion) {
				t.Errorf("node %d serves at version %d", n.Index, status.ClusterVersion)
			}
		}
		u.appendsGoOn()
		u.upgradeFinishes()
	})
}

// build returns the program of a commit.
func build(t *testing.T, commit string) string {
	tree := t.TempDir()
	cmd := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c",
		`git -C ../.. archive "$0" | tar -x -C "$1"; go build -C "$1" -trimpath -o bin/ ./cmd/tideline`, commit, tree)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, output)
	}
	return filepath.Join(tree, "bin", "tideline")
}

// layOut returns a fixture's cluster, with no node started.
func layOut(t *testing.T, binary, dir string, m Manifest) *upgraded {
	awaitPorts(t, m.Port)
	c, err := localcluster.New(localcluster.Config{Binary: binary, Dir: dir, Port: m.Port, Secure: true})
	check(t, err)
	t.Cleanup(func() {
		clustertest.Report(t, c)
		check(t, c.Close())
	})
	return &upgraded{c, m, t, connect(t, c, m.Tokens["root"]), connect(t, c, m.Tokens["billing"])}
}

func (u upgraded) start(nodes ...*localcluster.Node) {
	for _, n := range nodes {
		check(u.t, n.Start())
	}
}

func (u upgraded) awaitProblem(n *localcluster.Node, text string) {
	for ctx := deadline(u.t); ; time.Sleep(50 * time.Millisecond) {
		status, _ := n.Status(ctx) // It fails until the node listens.
		if strings.Contains(strings.Join(status.GetProblems(), " "), text) {
			return
		}
		check(u.t, ctx.Err())
	}
}

// order repeats an operator's command until it succeeds. Nodes that have only just started refuse it.
func (u upgraded) order(args ...string) {
	args = append(args, "--addr", strings.Join(u.Addrs(), ","), "--certs", u.Node(0).Certs())
	for ctx := deadline(u.t); ; time.Sleep(200 * time.Millisecond) {
		output, err := exec.CommandContext(u.t.Context(), u.Binary(), args...).CombinedOutput()
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			u.t.Fatalf("%s: %v\n%s", args[0], err, output)
		}
	}
}
