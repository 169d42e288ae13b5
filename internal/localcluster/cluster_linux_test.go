package localcluster_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestUsageOutlivesProcessesAndOnlyCrashesAreReported(t *testing.T) {
	c := clustertest.Start(t, localcluster.Config{Shards: 4})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	before := c.Usage()
	if before.RSS == 0 || before.PeakRSS < before.RSS || before.Disk == 0 {
		t.Errorf("a running cluster uses %+v", before)
	}

	c.Node(0).Kill()
	c.Node(1).Pause()
	if err := c.Node(1).Stop(ctx); err != nil {
		t.Errorf("stop a frozen node: %v", err)
	}
	if err := syscall.Kill(c.Node(2).PID(), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	if crash := <-c.Crashes(); crash != c.Node(2).Crash() {
		t.Errorf("want node 2's crash, got %v", crash)
	}

	after := c.Usage()
	if after.RSS != 0 || after.CPU < before.CPU || after.PeakRSS < before.PeakRSS || after.Written < before.Written {
		t.Errorf("usage went from %+v to %+v", before, after)
	}
	if err := c.Boot(ctx); err != nil {
		t.Error(err)
	}
}
