package bench

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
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
			count, err := readAllocations(ctx, addr)
			if err != nil {
				return 0, fmt.Errorf("counting the allocations of %s: %w", addr, err)
			}
			totals[i] += count
		}
	}
	return totals[1] - totals[0], nil
}

func readAllocations(ctx context.Context, addr string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if value, ok := strings.CutPrefix(lines.Text(), allocationsMetric+" "); ok {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, cmp.Or(lines.Err(), fmt.Errorf("its metrics (%s) have no %s", response.Status, allocationsMetric))
}
