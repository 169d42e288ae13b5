package bench

import (
	"context"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/load"
)

// countPacked returns the size of the records that the nodes move into packs during the run. A node that
// restarts counts from 0 again, so it asks now and then, and misses only what a node packed just before it died.
func countPacked(ctx context.Context, c load.Config, cluster *localcluster.Cluster) (bytes uint64) {
	const every, patience = 10 * time.Second, 2 * time.Second
	last := map[string]uint64{}
	for at := time.Duration(0); at < c.Plan.End(); {
		if at = min(at+every, c.Plan.End()); !c.Clock.SleepUntil(ctx, at) {
			break
		}
		asking, cancel := context.WithTimeout(ctx, patience)
		for _, status := range cluster.Statuses(asking) {
			if bytes += status.GetPackedBytes(); status.GetPackedBytes() >= last[status.GetAddress()] {
				bytes -= last[status.GetAddress()]
			}
			last[status.GetAddress()] = status.GetPackedBytes()
		}
		cancel()
	}
	return bytes
}
