//go:build slow

package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/internal/overview"
)

func TestVouchAdvisesNoRemovalWhileShardsStayDown(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Config{Nodes: 7, Shards: 32})
	c := cluster{nodes, shell{t, nodes.Addrs()}}
	check(t, c.WaitRepaired(deadline(t)))
	c.appendToEveryShard("before")
	status, err := c.Node(0).Status(deadline(t))
	check(t, err)
	var dead []string
	for _, shard := range status.Shards {
		others := slices.DeleteFunc(slices.Clone(overview.OpenSegment(shard).Replicas), func(addr string) bool {
			return slices.Contains(overview.Voters(status), addr)
		})
		if len(others) >= 2 {
			dead = others[:2]
		}
	}
	if dead == nil {
		t.Fatalf("no shard has two replicas that don't vote: %v", status)
	}
	localcluster.CutPower(c.Nodes()...)
	for _, n := range c.Nodes() {
		if !slices.Contains(dead, n.Addr) {
			check(t, n.Start())
		}
	}
	own := c.ownClient()
	// Vouching is offered only for shards that have one replica on these nodes, which is why there are so many.
	eventually(t, "the others are all back, and wait for those two", func() bool {
		s, err := own.Status(deadline(t))
		return err == nil && len(overview.Absent(s)) == 2 && len(overview.CutOff(s)) == 0 && len(overview.VouchableWait(s)) > 0
	})
	p := c.start("vouch", "--yes")
	if p.finish(0); strings.Contains(p.stderr.String(), "node remove") || !strings.Contains(p.stderr.String(), "Remove no node yet") {
		t.Errorf("vouch said: %s", &p.stderr)
	}
}
