//go:build linux

// Package faults_test breaks clusters of real processes under a light load, and
// checks what their clients were told against what can be read back.
package faults_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/client"
	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/faults"
	"github.com/harborline/tideline/lab/bench/workload"
)

func TestMain(m *testing.M) {
	// These tests mostly wait, so even two cores have room for several.
	_ = flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), 5)))
	clustertest.Main(m)
}

const (
	shards = 4
	// patience bounds a whole test. It is far more than any needs.
	patience = 90 * time.Second
)

// A cluster is ready for every kind of fault. Its "busiest" node writes shard 0.
type cluster struct {
	*faults.Injector
	t      *testing.T
	ctx    context.Context
	dialer *faults.Dialer
}

func start(t *testing.T, nodes int) *cluster {
	t.Parallel()
	binary := clustertest.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx}
	var err error
	c.Injector, err = faults.Start(ctx, faults.Config{
		Cluster: localcluster.Config{Binary: binary, Dir: t.ArtifactDir(), Nodes: nodes, Shards: shards},
		Events: []workload.Event{
			{Do: workload.Isolate},
			{Do: workload.Kill, Node: workload.All, Disk: workload.DiskPowerCut},
			{Do: workload.Kill, Node: workload.All, Disk: workload.DiskOld},
		},
		Seed:         1,
		BusiestShard: func() uint32 { return 0 },
	})
	c.must(err)
	t.Cleanup(func() {
		clustertest.Report(t, c.Cluster())
		c.must(c.Close())
	})
	c.dialer, err = faults.NewDialer(c.Rendezvous(), false)
	c.must(err)
	t.Cleanup(func() { c.must(c.dialer.Close()) })
	return c
}

func (c *cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// client returns a new client that can dial only the given nodes, or all if none are given.
func (c *cluster) client(only ...*localcluster.Node) *client.Client {
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if len(only) > 0 && !slices.ContainsFunc(only, func(n *localcluster.Node) bool { return n.Addr == addr }) {
			return nil, errors.New("out of this client's reach")
		}
		return c.dialer.Dial(ctx, addr)
	}
	cl, err := client.New(client.Config{Addrs: c.Cluster().Addrs(), Dial: dial})
	c.must(err)
	c.t.Cleanup(func() { _ = cl.Close() })
	return cl
}

// during keeps an event in force while do runs.
func (c *cluster) during(e workload.Event, do func()) {
	c.t.Helper()
	fault, err := c.Begin(c.ctx, e)
	c.must(err)
	do()
	c.must(fault.Lift())
}

func (c *cluster) writer() *localcluster.Node {
	n, err := c.Cluster().Writer(c.ctx, 0)
	c.must(err)
	return n
}

// eventually waits until done is true. No test goes beyond what Tideline promises
// to survive, so it gives up as soon as a node says that records are gone.
func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	for asked := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if c.ctx.Err() != nil {
			c.t.Fatalf("still waiting for %s", what)
		}
		if time.Since(asked) < 3*time.Second {
			continue
		}
		for _, status := range c.Cluster().Statuses(c.ctx) {
			if len(status.GetLosses()) > 0 {
				c.t.Fatalf("records were lost: %v", status.Losses)
			}
		}
		asked = time.Now()
	}
}

// wantThreeCopies ends the cluster's life.
func (c *cluster) wantThreeCopies() {
	c.t.Helper()
	copies, err := c.Verify(c.ctx)
	c.must(err)
	if copies.Records == 0 || copies.Short > 0 {
		c.t.Errorf("%d of %d records lack three good copies: %q", copies.Short, copies.Records, copies.Problems)
	}
}

// streamOn returns the name of a stream on a shard.
func streamOn(shard uint32) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("stream-", i); api.ShardOf(name, shards) == shard {
			return name
		}
	}
}
