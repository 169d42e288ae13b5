package test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

// layOut returns a cluster of which no node has started.
func layOut(t *testing.T, config localcluster.Config) cluster {
	config.Binary, config.Shards = clustertest.Binary(t), shards
	c, err := localcluster.New(config)
	check(t, err)
	t.Cleanup(func() {
		clustertest.Report(t, c)
		check(t, c.Close())
	})
	return cluster{c, shell{t, c.Addrs()}}
}

func TestInitFoundsOnceAndWaitsForItsNodes(t *testing.T) {
	t.Parallel()
	c := layOut(t, localcluster.Config{Args: []string{"--join-only"}})
	check(t, c.Node(0).Start())
	check(t, c.Node(1).Start())
	eventually(t, "two nodes answer", func() bool {
		statuses := c.Statuses(t.Context())
		return statuses[0] != nil && statuses[1] != nil
	})
	c.start("init", "--timeout=500ms").fails("nothing was changed: still waiting for " + c.Node(2).Addr)
	if problems := strings.Join(c.run("status")[0].Problems, "\n"); !strings.Contains(problems, "tideline init") {
		t.Errorf("status says %s", problems)
	}

	// Each machine runs the command with its own address, and the last node starts meanwhile.
	inits := []*process{c.start("init", "--addr", c.Node(0).Addr), c.start("init", "--addr", c.Node(1).Addr)}
	check(t, c.Node(2).Start())
	if first, second := inits[0].wait(), inits[1].wait(); first+second != 1 {
		t.Fatalf("two inits exited %d and %d", first, second)
	}
	c.run("append", "s", "kept")
	c.start("init").fails("belongs to cluster")

	c.Node(0).Kill()
	check(t, os.RemoveAll(c.Node(0).Dir))
	c.start("init").fails("belongs to cluster")
	check(t, c.Node(0).Start())
	c.start("init").fails("belongs to cluster")
	if events := c.read("s"); len(events) != 1 {
		t.Errorf("the stream has %v", events)
	}
}

func TestTwoInitsAtOnceOnHalvesOfOneJoinListFoundOneCluster(t *testing.T) {
	t.Parallel()
	c := layOut(t, localcluster.Config{Nodes: 6})
	for i := range 6 {
		check(t, c.Node(i).Start())
	}
	eventually(t, "all nodes answer", func() bool { return !slices.Contains(c.Statuses(t.Context()), nil) })
	first := c.start("init", "--addr", strings.Join(c.Addrs()[:3], ","))
	second := c.start("init", "--addr", strings.Join(c.Addrs()[3:], ","))
	if first, second := first.wait(), second.wait(); first+second != 1 {
		t.Fatalf("two inits exited %d and %d", first, second)
	}
}

func TestInitTakesACertificate(t *testing.T) {
	t.Parallel()
	c := layOut(t, localcluster.Config{Secure: true})
	for _, n := range c.Nodes() {
		check(t, n.Start())
	}
	c.start("init", "--ca", c.CA(), "--timeout=1s").fails("--certs")
	c.run("init", "--certs", c.Node(0).Certs())
	token, err := c.CreateToken(deadline(t), "root", client.Rights{Admin: everyName})
	check(t, err)
	c.start("init", "--ca", c.CA(), "--token", token).fails("--certs")
	c.start("init", "--certs", c.Node(0).Certs()).fails("belongs to cluster")
}
