package test

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/server/certs"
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

// startTwoHistories recovers a cluster from its first node. It then starts each
// node at a hidden address that only clients know, so that none can reach another.
func startTwoHistories(t *testing.T) (c secureCluster, clusterID uint64, hidden []string) {
	t.Helper()
	args := make([][]string, 3)
	c = startSecure(t, localcluster.Config{NodeArgs: args})
	cluster, err := c.admin.Cluster(deadline(t))
	check(t, err)
	check(t, c.admin.Close())
	localcluster.Kill(c.Nodes()[1:]...)
	c.run("recover", "--certs", c.Node(0).Certs(), "--addr", c.Node(0).Addr, lostFlag(c.Nodes()[1:]))
	c.Node(0).Kill()
	for i, n := range c.Nodes() {
		hidden = append(hidden, clustertest.FreeAddr(t))
		args[i] = []string{"--listen", hidden[i], "--advertise", n.Addr}
		check(t, n.Start())
	}
	return c, cluster.ID, hidden
}

// expectToBeStopped waits for a node to exit because of a client's notice.
func (c secureCluster) expectToBeStopped(earlier *localcluster.Node) {
	c.t.Helper()
	select {
	case exit := <-c.Crashes():
		if earlier.Running() || !strings.Contains(exit.Error(), "a client has brought word") {
			c.t.Fatal(exit)
		}
	case <-deadline(c.t).Done():
		c.t.Fatalf("%s runs on", earlier.Addr)
	}
}

func TestAClientThatReachesTwoHistoriesStopsTheEarlier(t *testing.T) {
	t.Parallel()
	c, clusterID, hidden := startTwoHistories(t)
	operator, err := certs.Load(c.Node(0).Certs())
	check(t, err)

	for i, config := range []client.Config{
		{TLS: c.trust, Token: c.root}, // The recovery has revoked it.
		{TLS: operator.Client},
	} {
		earlier := c.Node(1 + i)
		if !earlier.Running() {
			t.Fatalf("%s has stopped before any client has met it: %v", earlier.Addr, earlier.Crash())
		}
		config.Addrs, config.OnlyAddrs, config.Cluster = []string{hidden[0], hidden[1+i]}, true, clusterID
		both, err := client.New(config)
		check(t, err)
		c.expectToBeStopped(earlier)
		check(t, both.Close())
		marks, err := filepath.Glob(filepath.Join(earlier.Dir, "superseded-*"))
		if err != nil || len(marks) != 1 {
			t.Errorf("%s has left the marks %v: %v", earlier.Addr, marks, err)
		}
	}
	if !c.Node(0).Running() {
		t.Errorf("the later history has stopped: %v", c.Node(0).Crash())
	}
}

// slowToConnect returns an address at which each connection waits for a while, and is then passed on to a node.
func slowToConnect(t *testing.T, addr string, wait time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	pass := func(caller net.Conn) {
		defer caller.Close()
		time.Sleep(wait)
		node, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		go func() {
			defer node.Close()
			io.Copy(node, caller)
		}()
		io.Copy(caller, node)
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go pass(caller)
		}
	}()
	return listener.Addr().String()
}

// The exchange takes four connections, one after another, so slow ones make it outlast the command's own work.
func TestACommandThatEndsAtOnceStopsTheEarlierHistory(t *testing.T) {
	t.Parallel()
	c, _, hidden := startTwoHistories(t)
	for _, addr := range hidden[:2] { // Status doesn't wait for one node to start once another has answered.
		c.run("status", "--certs", c.Node(0).Certs(), "--addr", addr)
	}
	const wait = 200 * time.Millisecond
	c.run("status", "--certs", c.Node(0).Certs(), "--addr", slowToConnect(t, hidden[0], wait)+","+slowToConnect(t, hidden[1], wait))
	c.expectToBeStopped(c.Node(1))
}
