package stories

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/lab/sim"
)

// A node can't tell a wrong directory from addresses that were given up while it was away, so it waits.
func TestAnotherClustersDirectoryIsRefused(t *testing.T) {
	for name, c := range map[string]struct{ vouched, silentMember bool }{
		"plainly": {}, "though vouched for": {vouched: true}, "though one of its members is silent": {silentMember: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t, sim.Config{})
			s.WaivePromises() // The checkers know of one cluster.
			s.save("ours")
			other := sim.New(t, sim.Config{Seed: ^*seed})
			other.NewClient().Append(orders, "theirs").Must()
			if c.silentMember {
				other.AddNode()
				other.Run(3 * time.Second)
			}

			n := s.Nodes[1]
			n.Crash()
			own := n.Disk
			n.Disk = other.Nodes[1].Disk.Clone()
			answers := s.Hold(all(to(n), standings))
			n.Start()
			if c.vouched {
				s.vouch(n)
			}
			answers.Release()
			s.Run(10 * time.Second)
			status := n.Status()
			s.expect(!status.Ready && strings.Contains(status.Problems[0], "belongs to cluster"), "status says %q", status.Problems)
			s.expectCode(s.Dial(n).Send(&api.Request{Hello: &api.Hello{Version: api.Version}}), api.Code_RETRY)
			s.expectCode(s.Dial(n).Send(staleScan()), api.Code_RETRY)
			s.expectList(s.NewClientOf(n, s.Nodes[0]).Read(orders), "ours")

			n.Crash()
			n.Disk = own
			s.end("ours")
		})
	}
}
