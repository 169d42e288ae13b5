package localcluster_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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

func TestAPinnedNodeKeepsItsCPUAtEveryStart(t *testing.T) {
	byNode, rest, err := localcluster.DivideCores(1, 1)
	if err != nil {
		t.Skip(err)
	}
	binary := clustertest.Binary(t)
	release, err := localcluster.Confine(rest)
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if err := release(); err != nil {
			t.Error(err)
		}
	}()
	c, err := localcluster.New(localcluster.Config{Binary: binary, CPUs: byNode})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()

	// Node 1 is not pinned, so it gets the CPUs that this process is confined to.
	for _, index := range []int{0, 1, 0} {
		n, want := c.Node(index), []localcluster.CPUSet{byNode[0], rest}[index]
		if err := n.Start(); err != nil {
			t.Fatal(err)
		}
		var got unix.CPUSet
		if err := unix.SchedGetaffinity(n.PID(), &got); err != nil || got.Count() != len(want) || !got.IsSet(want[0]) {
			t.Errorf("node %d may use %d CPUs (%v), want just %v", index, got.Count(), err, want)
		}
		n.Kill()
	}
}

func TestTheLogOfACrashOutlivesATemporaryCluster(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	c, err := localcluster.New(localcluster.Config{Binary: "false"})
	if err != nil {
		t.Fatal(err)
	}
	n := c.Node(0)
	if err := errors.Join(os.Mkdir(n.Dir, 0o755), n.Start()); err != nil {
		t.Fatal(err)
	}
	crash := <-c.Crashes()
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(crash.Error(), n.Log) {
		t.Errorf("the crash doesn't name its log: %v", crash)
	}
	if log, err := os.ReadFile(n.Log); !strings.Contains(string(log), "exit status 1") {
		t.Errorf("the log is %q (%v)", log, err)
	}
	if _, err := os.Stat(n.Dir); err == nil {
		t.Error("the data was kept too")
	}
}
