package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
)

func TestSchedulesAreValidAndLoseOneDiskAtATime(t *testing.T) {
	drawn := map[workload.Action]bool{}
	for seed := range uint64(500) {
		text, err := json.Marshal(newWorkload(seed, time.Minute))
		if err != nil {
			t.Fatal(err)
		}
		w, err := workload.Parse(text)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		var repaired time.Duration
		for _, e := range w.Events {
			drawn[e.Do] = true
			if e.Do == workload.Kill && e.Disk != workload.DiskSame && e.Disk != workload.DiskPowerCut {
				if e.At.D() < repaired || e.Node == workload.All {
					t.Fatalf("seed %d loses a second disk at %v", seed, e.At)
				}
				repaired = e.End() + repairTime
			}
		}
	}
	if len(drawn) != 10 {
		t.Errorf("want all ten actions on nodes, got %v", drawn)
	}
}

func TestOnlyAFullDiskWithASecondFaultExcusesAFailedAppend(t *testing.T) {
	event := func(do workload.Action, at time.Duration) workload.Event {
		return workload.Event{Do: do, At: workload.Duration(at * time.Second), For: workload.Duration(2 * time.Second)}
	}
	fill := event(workload.FillDisk, 10)
	for name, c := range map[string]struct {
		events      []workload.Event
		first, last int // The seconds that are excused. None, if both are 0.
	}{
		"one full disk":         {events: []workload.Event{fill}},
		"two other faults":      {events: []workload.Event{event(workload.Kill, 10), event(workload.Pause, 10)}},
		"a crash that is over":  {events: []workload.Event{event(workload.Kill, 7), fill}},
		"a crash long after":    {events: []workload.Event{fill, event(workload.Kill, 19)}},
		"two full disks":        {[]workload.Event{fill, fill}, 9, 18},
		"a crash shortly after": {[]workload.Event{fill, event(workload.Kill, 14)}, 13, 18},
	} {
		w := &workload.Workload{Events: c.events, Duration: workload.Duration(30 * time.Second)}
		for at := 1; at < 30; at++ {
			r := &report.Report{AppendsDue: 100, AppendsAcked: 99}
			r.Seconds = []report.Second{{At: at, AppendsDue: 100, LongestAppendWait: report.NeverMs}}
			_, err := judge(w, r)
			if excused := c.first <= at && at <= c.last; (err == nil) != excused {
				t.Errorf("%s: an append failed at %d s, and the verdict is %v", name, at, err)
			}
		}
		if got, want := mayEverRefuse(w), c.last > 0; got != want {
			t.Errorf("%s: whether the racing clients may be refused is %t", name, got)
		}
	}
}

func TestAnAppendThatWasHeldUpIsExcusedOnlyIfItFailedWhileDisksWereFull(t *testing.T) {
	fill := workload.Event{Do: workload.FillDisk, At: workload.Duration(40 * time.Second), For: workload.Duration(2 * time.Second)}
	for name, c := range map[string]struct {
		disks, due  int
		first, last float64
		excused     bool
	}{
		"as the disks filled":     {2, 36, 40.1, 41.5, true},
		"some before they filled": {2, 36, 37.5, 41.5, false},
		"just before they filled": {2, 36, 39.9, 41.5, false},
		"some after they emptied": {2, 36, 40.1, 50, false},
		"at its timeout":          {2, 10, 40.1, 40.9, false},
		"with only one full disk": {1, 36, 40.1, 41.5, false},
	} {
		w := &workload.Workload{Events: slices.Repeat([]workload.Event{fill}, c.disks), Duration: workload.Duration(time.Minute)}
		second := report.Second{At: c.due, AppendsDue: 100, LongestAppendWait: report.NeverMs, FirstFailure: c.first, LastFailure: c.last}
		if _, err := judge(w, &report.Report{AppendsDue: 100, AppendsAcked: 99, Seconds: []report.Second{second}}); (err == nil) != c.excused {
			t.Errorf("an append failed %s, and the verdict is %v", name, err)
		}
	}
}

func TestASeedFailsIfAWatcherWasNotServed(t *testing.T) {
	w := newWorkload(1, time.Minute)
	if _, err := judge(w, &report.Report{AppendsDue: 100, AppendsAcked: 100, Resyncs: 1}); err != nil {
		t.Errorf("the only resync was beyond the retention, and the verdict is %v", err)
	}
	for name, c := range map[string]struct {
		clause      string
		undelivered int64
	}{
		"never caught up":             {check.StuckWatcher, 7},
		"never got anything":          {check.StuckWatcher, 0},
		"resync within the retention": {check.NeedlessResync, 0},
	} {
		r := &report.Report{AppendsDue: 100, AppendsAcked: 100, Undelivered: c.undelivered, ByClause: map[string]int{c.clause: 1}}
		if _, err := judge(w, r); err == nil || !strings.Contains(err.Error(), c.clause) {
			t.Errorf("%s: the verdict is %v, want a failure that names %s", name, err, c.clause)
		}
	}
}
