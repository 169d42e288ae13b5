package main

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/bench/report"
	"github.com/harborline/tideline/internal/bench/workload"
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

func TestOnlyAFullDiskExcusesAFailedAppend(t *testing.T) {
	w := &workload.Workload{Events: []workload.Event{
		{Do: workload.FillDisk, At: workload.Duration(10 * time.Second), For: workload.Duration(2 * time.Second)},
	}}
	for at, excused := range map[int]bool{8: false, 10: true, 18: true, 19: false} {
		r := &report.Report{AppendsDue: 100, AppendsAcked: 99}
		r.Seconds = []report.Second{{At: at, AppendsDue: 100, LongestAppendWait: report.NeverMs}}
		if _, err := judge(w, r); (err == nil) != excused {
			t.Errorf("an append failed at %d s, and the verdict is %v", at, err)
		}
	}
}
