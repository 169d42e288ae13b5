package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
)

// startBesideDead starts three nodes, and kills the first once prepare has run.
func startBesideDead(t *testing.T, prepare func(cluster)) cluster {
	c := startCluster(t, localcluster.Config{})
	if strings.Contains(c.Node(0).LogTail(), "is not on ext4 or XFS") {
		t.Skip("the temporary directory is not on ext4 or XFS")
	}
	check(t, c.WaitRepaired(deadline(t)))
	c.appendToEveryShard("before")
	prepare(c)
	localcluster.CutPower(c.Node(0))
	c.appendToEveryShard("on-two")
	eventually(t, "the two have a leader", func() bool {
		status, err := c.Node(1).Status(deadline(t))
		return err == nil && status.Leader != "" && status.Leader != c.Node(0).Addr
	})
	return c
}

// expectWait starts the second node, and wants it to hear the third and still wait for the first.
func (c cluster) expectWait(later ...string) {
	c.t.Helper()
	check(c.t, c.Node(1).Start())
	eventually(c.t, "the node waits for the dead one", func() bool {
		status, err := c.Node(1).Status(deadline(c.t))
		return err == nil && slices.ContainsFunc(status.Problems, func(problem string) bool {
			return strings.Contains(problem, "waiting to hear from "+c.Node(0).Addr+" before")
		})
	})
	check(c.t, c.Node(0).Start())
	for _, stream := range c.appendToEveryShard("after") {
		c.expect(strings.Join(slices.Concat([]string{"before on-two"}, later, []string{"after"}), " "), stream)
	}
}

// inDirectoryOf runs a shell script, with a node's data directory in $1.
func inDirectoryOf(t *testing.T, n *localcluster.Node, script string) {
	t.Helper()
	if out, err := exec.Command("sh", "-ec", script, "sh", n.Dir).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, out)
	}
}

func TestACrashBesideADeadNodeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startBesideDead(t, func(cluster) {})
	lease, err := c.ownClient().Register(deadline(t), client.Instance{Service: "billing", Name: "a", Endpoint: "a:1"}, client.LeaseOptions{})
	check(t, err)
	want := "before on-two"
	for _, killed := range [][]*localcluster.Node{{c.Node(1)}, {c.Node(2)}, {c.Node(1), c.Node(2)}} {
		localcluster.Kill(killed...)
		began := time.Now()
		for _, n := range killed {
			check(t, n.Start())
		}
		streams := c.appendToEveryShard("after")
		t.Logf("every shard had taken an append %v after the kill", time.Since(began))
		want += " after"
		for _, stream := range streams {
			c.expect(want, stream)
		}
	}
	_, err = lease.Update(deadline(t), "a:2", nil, false)
	check(t, err)
}

func TestAfterACrashANodeWaitsUnlessItsDiskIsProved(t *testing.T) {
	for name, script := range map[string]string{
		"an old copy in place":  `cp -a "$1.old/." "$1"`,
		"an old copy beside it": `rm -r "$1"; mv "$1.old" "$1"`,
		"an old log":            `rm -r "$1/log"; mv "$1.old/log" "$1"`,
		"an old Raft log":       `rm -r "$1/raft"; mv "$1.old/raft" "$1"`,
		"an exact copy":         `cp -a "$1" "$1.new"; rm -r "$1"; mv "$1.new" "$1"`,
		"damage":                `echo > "$1/identity.0"`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startBesideDead(t, func(c cluster) {
				c.Node(1).Kill()
				inDirectoryOf(t, c.Node(1), `cp -a "$1" "$1.old"`)
				check(t, c.Node(1).Start())
				check(t, c.WaitRepaired(deadline(t)))
			})
			c.Node(1).Kill()
			inDirectoryOf(t, c.Node(1), script)
			c.expectWait()
		})
	}
	t.Run("a reboot or a new container", func(t *testing.T) {
		t.Parallel()
		c := startBesideDead(t, func(cluster) {})
		localcluster.CutPower(c.Node(1))
		c.expectWait()
	})
}

// It is refused the lock, and so has changed nothing.
func TestASecondProcessLeavesTheProofAlone(t *testing.T) {
	t.Parallel()
	c := startBesideDead(t, func(cluster) {})
	if out, _ := exec.Command(c.Binary(), "serve", "--data", c.Node(1).Dir, "--listen", "127.0.0.1:0", "--advertise", c.Node(1).Addr, "--join", strings.Join(c.Addrs(), ",")).CombinedOutput(); !strings.Contains(string(out), "in use") {
		t.Fatalf("the second process said: %s", out)
	}
	c.Node(1).Kill()
	check(t, c.Node(1).Start())
	for _, stream := range c.appendToEveryShard("after") {
		c.expect("before on-two after", stream)
	}
}
