package main

import (
	"encoding/json"
	"testing"
	"time"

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
	if len(drawn) != 8 {
		t.Errorf("want all eight actions on nodes, got %v", drawn)
	}
}
