package bench

import (
	"strings"
	"testing"

	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/workload"
)

func TestThinClientsKeepThePromisesThroughAFailover(t *testing.T) {
	t.Parallel()
	w := smallWorkload(t, `
		{"at": "200ms", "do": "kill", "node": "busiest", "for": "1s"},
		{"at": "1s", "do": "cut_holders", "share": 0.5, "for": "1s"}`)
	config := Config{Binary: clustertest.Binary(t), Thin: true, Workers: 2, Progress: t.Output(), Workload: w}
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "replays") {
		t.Fatalf("a workload with replays got %v", err)
	}

	w.Replays, w.Watchers[0].Slow = workload.Replays{}, 0
	r, err := Run(t.Context(), config)
	requirePass(t, r, err)
	if len(r.Unchecked) == 0 {
		t.Error("the report doesn't say what thin clients can't check")
	}
}
