package overview

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/harborline/tideline/api"
)

// The shards have the streams of workloads/tenfold.json, and lie in as many sets of homes as there are nodes.
func TestSwapsEvenOutTheDisks(t *testing.T) {
	for nodes, want := range map[int]float64{6: 1.1, 18: 1.15, 60: 1.6} { // Of 60, the hottest shard alone is 0.9.
		shards, total := make([]sizedShard, 1024), 0.0
		for i := range shards {
			shards[i] = sizedShard{id: uint32(i), homes: []int{i % nodes, (i + 1) % nodes, (i + 5) % nodes}}
		}
		for rank := range 100_000 {
			bytes := 1e12 / math.Pow(float64(rank+1), 0.9)
			shards[api.ShardOf(fmt.Sprint("stream/", rank), len(shards))].bytes += bytes
			total += 3 * bytes
		}
		fullest := func() float64 { return slices.Max(bytesByNode(shards, nodes)) / total * float64(nodes) }
		before := fullest()
		swaps, copied := levelDisks(shards, nodes)
		t.Logf("%d nodes: the fullest goes from %.2f to %.2f times the mean, by %d swaps that copy %.0f%%", nodes, before, fullest(), len(swaps), 100*float64(copied)/total)
		if fullest() > min(want, before) || float64(copied) > total/3 {
			t.Errorf("%d nodes: want at most %.2f, and a third copied", nodes, want)
		}
	}
}
