package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/tideline/lab/bench/load"
)

const allocationsMetric = "tideline_go_memstats_mallocs_total"

// countAllocations returns how many objects the nodes allocate from the end of warm-up to the end of the load.
func countAllocations(ctx context.Context, c load.Config) (float64, error) {
	var totals [2]float64
	for i, at := range [...]time.Duration{c.Plan.Measured(), c.Plan.End()} {
		c.Clock.SleepUntil(ctx, at)
		for _, addr := range c.Addrs {
			counts, err := readMetrics(ctx, addr, allocationsMetric)
			if err != nil {
				return 0, fmt.Errorf("counting the allocations of %s: %w", addr, err)
			}
			totals[i] += counts[0]
		}
	}
	return totals[1] - totals[0], nil
}
