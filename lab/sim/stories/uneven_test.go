//go:build slow

package stories

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/lab/sim"
)

// The machines together have room for the load, but the slow ones have none for an equal share.
func TestLoadLeavesSlowMachinesThoughTheOthersAreBusy(t *testing.T) {
	for name, speeds := range map[string][]float64{
		"one of five":   {0.45, 1, 1, 1, 1},
		"three of five": {0.5, 0.5, 0.5, 1.6, 1.6},
	} {
		t.Run(name, func(t *testing.T) {
			const shards, percent = 60, 55
			s := &busyStory{story: begin(t, sim.Config{Nodes: len(speeds), Shards: shards, FiniteCPU: true})}
			for i, n := range s.Nodes {
				n.ScaleCPU(speeds[i])
			}
			var streams []string
			for shard := range record.ShardID(shards) {
				streams = append(streams, s.NameIn(shard))
			}
			random := rand.New(rand.NewPCG(*seed, 0))
			gap := sim.AppendCost * 100 / time.Duration(len(speeds)*percent)
			s.Every(gap, func() { s.timeAppend(streams[random.IntN(shards)]) })
			s.Run(35 * time.Second)
			atMost(s.story, "99th percentile of the waits", s.p99In(10*time.Second), 250*time.Millisecond)
			writes, _ := s.roles(s.Nodes[0])
			s.expect(writes <= shards/len(speeds)/2, "a slow node writes %d shards", writes)
		})
	}
}
