package faults_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/workload"
)

func TestAFrozenNodeSaysSoInItsLogAndItsMetrics(t *testing.T) {
	c := start(t, 3)
	frozen := c.writer()
	c.during(workload.Event{Do: workload.Pause, Node: workload.NodeAt(frozen.Index)}, func() { time.Sleep(1200 * time.Millisecond) })

	c.eventually("a warning in the log", func() bool {
		log, err := os.ReadFile(frozen.Log)
		c.must(err)
		return regexp.MustCompile(`WARN msg=stalled what="protocol thread" for=[\d.]+s cause=paused`).Match(log)
	})
	answer, err := http.Get("http://" + frozen.Addr + "/metrics")
	c.must(err)
	defer answer.Body.Close()
	metrics, err := io.ReadAll(answer.Body)
	c.must(err)
	if !regexp.MustCompile(`tideline_stall_seconds_total{cause="paused"} [1-9]`).Match(metrics) {
		t.Errorf("no metric counts the pause:\n%s", metrics)
	}
}
