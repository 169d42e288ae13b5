package faults

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestANodeRunsOnlyWhenEveryThrottleAllows(t *testing.T) {
	short, long := &dutyCycle{Run: 3, Period: 10}, &dutyCycle{Start: 1, Run: 20, Period: 40}
	for _, test := range []struct {
		cycles []*dutyCycle
		now    history.Origin
		run    bool
		lasts  time.Duration
	}{
		{[]*dutyCycle{short}, 1, true, 2},
		{[]*dutyCycle{short}, 1003, false, 7},
		{[]*dutyCycle{short, long}, 20, true, 1},
		{[]*dutyCycle{short, long}, 30, false, 3},
		{[]*dutyCycle{{Run: 0, Period: 10}}, 10, false, 10},
		{[]*dutyCycle{{Run: 10, Period: 10}}, 19, true, 1},
	} {
		if run, lasts := mayRun(test.cycles, test.now); run != test.run || lasts != test.lasts {
			t.Errorf("%+v: got %t for %d", test, run, lasts)
		}
	}
}

func TestAThrottleOutlivesARestartAndYieldsToAPause(t *testing.T) {
	binary := clustertest.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	in, err := Start(ctx, Config{Cluster: localcluster.Config{Binary: binary, Shards: 1}})
	must(err)
	defer in.Close()
	begin := func(e workload.Event) *Fault {
		t.Helper()
		fault, err := in.Begin(ctx, e)
		must(err)
		return &fault
	}
	stopped := func() bool {
		process, err := procfs.NewProc(in.Cluster().Node(0).PID())
		must(err)
		stat, err := process.Stat()
		must(err)
		return stat.State == "T"
	}
	const period = 20 * time.Millisecond
	wantStopsAndWakes := func() {
		t.Helper()
		for _, want := range []bool{true, false, true} {
			for stopped() != want {
				must(ctx.Err())
				time.Sleep(time.Millisecond)
			}
		}
	}
	wantSteady := func(want bool) {
		t.Helper()
		for range 30 {
			if stopped() != want {
				t.Fatalf("stopped is %t", !want)
			}
			time.Sleep(period / 10)
		}
	}

	throttle := begin(workload.Event{Do: workload.Throttle, Node: workload.All, Share: 0.5, Period: workload.Duration(period)})
	wantStopsAndWakes()
	must(begin(workload.Event{Do: workload.Kill, Node: workload.NodeAt(0)}).Lift())
	wantStopsAndWakes()
	pause := begin(workload.Event{Do: workload.Pause, Node: workload.NodeAt(0)})
	wantSteady(true)
	must(pause.Lift())
	wantStopsAndWakes()
	must(throttle.Lift())
	wantSteady(false)
}
