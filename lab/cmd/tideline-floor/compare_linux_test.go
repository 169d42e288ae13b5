package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/report"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// compareOn returns the table. The checker has held the floor and the real nodes to the promises.
func compareOn(t *testing.T, traffic string) string {
	path := filepath.Join(t.TempDir(), "small.json")
	text := `{"shards": 8, "warmup": "600ms", "duration": "2s", "machines": 3, ` + traffic + `}`
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	c := comparison{tideline: clustertest.Binary(t), runs: 1, scale: 1, longest: time.Hour, out: &table, progress: t.Output()}
	if err := c.run(t.Context(), path); err != nil {
		t.Fatal(err, table.String())
	}
	return table.String()
}

func requireRows(t *testing.T, table string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(`(?m)^` + pattern).MatchString(table) {
			t.Errorf("no row is like %q:\n%s", pattern, table)
		}
	}
}

const number = ` +[\d.]+ \([\d.]+\)`

func TestTheFloorAndRealNodesServeTheSameLoad(t *testing.T) {
	t.Parallel()
	table := compareOn(t, `
		"appends": {"rate": 200, "streams": 20, "zipf": 1, "size": {"min": 0, "max": 2000}},
		"registrations": [{"name": "job", "live": 20, "services": 4, "size": {"min": 1, "max": 50},
			"ttl": "1m", "renew_every": "300ms", "lifetime": "1s", "abandon": 0.3}],
		"discovery": {"rate": 20, "groups": ["job"]},
		"watchers": [
			{"kind": "stream", "count": 8, "zipf": 1}, {"kind": "shard", "count": 8},
			{"kind": "service", "group": "job", "count": 4}, {"kind": "group", "group": "job", "count": 1}],
		"events": [{"at": "200ms", "do": "kill", "node": "busiest"}]`)
	requireRows(t, table,
		`appends a second`+number+number, `deliveries for each append`+number+number,
		`server allocations for each append +-`+number, `appends and deliveries not served +- +- `)
}

func TestAClosedLoadRunsOnBoth(t *testing.T) {
	t.Parallel()
	table := compareOn(t, `"appends": {"in_flight": 2, "streams": 20, "size": {"min": 8, "max": 8}}`)
	requireRows(t, table, `appends a second`+number+number, `deliveries for each append +- +- `, `appends and deliveries not served +- +- `)
}

func TestTheTableHasMediansWorstRunsAndRatios(t *testing.T) {
	runs := func(cores float64, acked ...int64) (results []result) {
		for _, n := range acked {
			results = append(results, result{&report.Report{AppendsDue: n, AppendsAcked: n, ServerCores: cores}, 10})
		}
		return results
	}
	floor := &side{name: "floor", results: runs(1, 1e6, 4e6, 2e6)}
	var table strings.Builder
	printTable(&table, []*side{floor, {name: "tideline", results: runs(3, 1e6, 5e5, 2e6), base: floor}})
	requireRows(t, table.String(),
		`appends a second +200000 \(100000\) +100000 \(50000\) +0.50`,
		`server CPU for each append, µs +5.0 \(10.0\) +30.0 \(60.0\) +6.00`)
}
