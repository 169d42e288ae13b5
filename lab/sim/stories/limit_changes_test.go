//go:build slow

package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// With nothing written, no change to one node may delete history. The exception is a new
// node whose own share is over its limit, which the checkers hold to that share.
func TestOneNodesChangeCostsNoHistoryAtTheLimit(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 0}, {4, 2}, {5, 3}, {7, 0}, {9, 3}, {10, 0}, {14, 3}} {
		t.Run(fmt.Sprintf("%d nodes in %d zones", size[0], size[1]), func(t *testing.T) {
			const shards, rounds = 32, 40
			limit := uint64(shards * shardmap.Copies / size[0] * rounds * 200)
			s := begin(t, sim.Config{Nodes: size[0], Zones: size[1], Shards: shards, MaxBytes: limit, Tuning: node.Tuning{AwayAfter: time.Second, PageRecords: 2}})
			s.appendRounds(rounds)
			s.expect(slices.Max(s.horizons()) > 0, "the limit has not been reached")
			changes := []func(*sim.Node){
				func(n *sim.Node) { n.Disk.DamageRuns(s.Rand, 0.3); n.Disk.Scrub() },
				func(n *sim.Node) { n.Wipe(); n.Start() },
				func(n *sim.Node) { n.Stop(); s.Run(4 * time.Second); n.Start() },
				func(*sim.Node) { s.AddNode() },
				func(*sim.Node) { s.AddNode() },
			}
			for _, i := range rand.New(rand.NewPCG(*seed, uint64(size[0]))).Perm(len(changes)) {
				before, nodes := s.horizons(), len(s.Nodes)
				changes[i](s.Nodes[s.Rand.IntN(nodes)])
				s.Run(3 * time.Second)
				s.AwaitCleanStatus()
				s.SettleAfterProbation() // Or a home would get the next events, and trim for them, only later.
				s.Run(2 * time.Second)
				newest := s.Nodes[len(s.Nodes)-1]
				newIsFull := len(s.Nodes) > nodes && newest.Status().DiskBytes > limit*7/8
				for shard, horizon := range s.horizons() {
					excused := newIsFull && slices.Contains(s.Map().Shards[shard].Homes, newest.ID())
					s.expect(horizon == before[shard] || excused, "change %d took the horizon of shard %d from %d to %d", i, shard, before[shard], horizon)
				}
				s.appendRounds(rounds / 4)
			}
		})
	}
}
