package stories

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/lab/sim"
)

// Five nodes are 60% busy, and their disks stall for longer than one that is stuck does.
func TestAStallOfEveryDiskMovesNoShardAndDoesNotGrow(t *testing.T) {
	const stall = 1100 * time.Millisecond
	for _, apart := range []time.Duration{0, 40 * time.Millisecond} {
		t.Run(fmt.Sprint(apart, " apart"), func(t *testing.T) {
			c := beginCrowd(t, sim.Config{Nodes: 5, FiniteCPU: true}, cpuCapacity, 0, direct)
			for i, n := range c.Nodes {
				c.After(time.Duration(i)*apart, n.StallDisk)
				c.After(time.Duration(i)*apart+stall, n.ResumeDisk)
			}
			for _, s := range c.play(4) {
				atMost(c.story, "the wait of an append", s.longest, stall+300*time.Millisecond)
			}
			for id, shard := range c.Map().Shards {
				reason := shard.Open().Reason
				c.expect(reason != shardmap.WriterDiskStuck && reason != shardmap.FollowerFailed, "shard %d changed epoch: %v", id, reason)
			}
		})
	}
}
