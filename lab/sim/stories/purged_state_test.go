package stories

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/knownbug"
	"github.com/harborline/tideline/lab/sim"
)

func TestAShardServesFromPutBackDisksThatPurgedWhatTheMapKnowsNothingOf(t *testing.T) {
	if knownbug.Expect(t, "put-back-disks-leave-a-shard-down", "the shard stays down") {
		return
	}
	s := begin(t, sim.Config{Nodes: 5, Retention: 24 * time.Hour})
	s.Run(5 * time.Second)
	homes := s.Replicas(0)
	survivor := s.Nodes[slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return !slices.Contains(homes, n) })]
	s.client.Append("deleted", "e0", "e1").Must()
	s.save("kept")
	deleted := homes[0].Applied(0) - 1
	s.Run(5 * time.Second)
	s.WaivePromises()
	survivor.Kill()
	s.client.Delete("deleted", nil).Must()
	s.until(func() bool {
		return !slices.ContainsFunc(homes, func(n *sim.Node) bool { return n.Disk.HasEvent(0, "deleted", deleted+1) })
	})
	s.Run(time.Second)
	lost := s.Others(survivor)
	for _, n := range lost {
		n.Kill()
	}
	survivor.Start()
	s.Run(3 * time.Second)
	s.recover(lost...)
	putBack(lost...)
	s.Run(30 * time.Second)
	s.acceptUntilServed()
	entries, _ := s.readPastLosses(orders, true)
	s.expectList(payloads(entries), "kept")
}
