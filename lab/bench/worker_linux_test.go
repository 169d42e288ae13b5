package bench

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/workload"
)

// lateWorker returns a program that plays a worker, and a workload for it. The worker of the second share is frozen from
// so many seconds after its start, before the end of the load, until well after that. It then sends what fell due meanwhile.
func lateWorker(t *testing.T, seconds int) (string, *workload.Workload) {
	script := fmt.Sprintf(`#!/usr/bin/env bash
read -r orders
if [[ $orders == *'"Share":{"Index":1,'* ]]; then
	(sleep %d; kill -STOP $$; sleep 5; kill -CONT $$) >/dev/null 2>&1 3>&- &
fi
exec %q "$@" < <(printf '%%s\n' "$orders"; exec cat 3>&-)
`, seconds, clustertest.Binary(t))
	late := filepath.Join(t.TempDir(), "late")
	// Another test may fork while this one has the file open, which would keep it from being run. So another process writes it.
	if err := writeExecutable(late, script); err != nil {
		t.Fatal(err)
	}
	w := smallWorkload(t, "")
	w.Registrations[0].TTL *= 30 // The frozen worker's leases must live.
	w.Registrations[0].Abandon = 0
	return late, w
}

func TestNoDeliveryIsOwedBecauseOneWorkerEndsLate(t *testing.T) {
	t.Parallel()
	late, w := lateWorker(t, 3)
	r, err := Run(t.Context(), Config{Binary: late, NodeBinary: clustertest.Binary(t), Workers: 2, Progress: t.Output(), Workload: w})
	requirePass(t, r, err)
}

func writeExecutable(path, text string) error {
	return exec.Command("sh", "-c", `printf %s "$1" >"$0" && chmod +x "$0"`, path, text).Run()
}

func TestABusyWorkerHasProcessorsToSpare(t *testing.T) {
	for _, c := range []struct {
		workers    int
		rate       float64
		cpus, want int
	}{{5, 150_000, 32, 8}, {7, 195_000, 32, 7}, {8, 0, 32, 4}, {1, 7500, 32, 16}, {1, 30_000, 2, 2}} {
		if got := workerProcs(c.workers, c.rate, c.cpus); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
