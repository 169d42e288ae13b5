package load

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

func planOf(t *testing.T, fields string) *Plan {
	t.Helper()
	w, err := workload.Parse([]byte(`{"duration": "100s", "machines": 10, "shards": 4, "retention": "20s",
		"appends": {"rate": 100, "streams": 50, "zipf": 2}, ` + fields + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return &Plan{Workload: w, Seed: 1}
}

func TestOverlappingBurstsMultiplyAndAShiftReordersStreams(t *testing.T) {
	phases := planOf(t, `"events": [
		{"at": "10s", "do": "burst", "factor": 2, "for": "20s"},
		{"at": "20s", "do": "burst", "factor": 3, "for": "1h"},
		{"at": "30s", "do": "shift"}]`).phases()
	var factors []float64
	for _, p := range phases {
		factors = append(factors, p.factor)
	}
	if !slices.Equal(factors, []float64{1, 2, 6, 3}) {
		t.Fatalf("factors are %v", factors)
	}
	streams := map[int]bool{}
	for rank := range 50 {
		streams[phases[3].ranks.stream(rank)] = true
	}
	if len(streams) != 50 || phases[3].ranks == phases[2].ranks {
		t.Errorf("after the shift, %+v reaches %d streams", phases[3].ranks, len(streams))
	}
}

func TestCutsTakeTheirExactShareAndJoin(t *testing.T) {
	p := planOf(t, `"events": [
		{"at": "10s", "do": "cut_machines", "share": 1, "for": "10s"},
		{"at": "15s", "do": "cut_machines", "share": 0.3, "for": "10s"}]`)
	lengths := map[time.Duration]int{}
	for _, cuts := range p.cuts(workload.CutMachines, 10) {
		for _, cut := range cuts {
			lengths[cut.to-cut.from]++
		}
	}
	if len(lengths) != 2 || lengths[10*time.Second] != 7 || lengths[15*time.Second] != 3 {
		t.Errorf("cuts by length: %v", lengths)
	}
}

func TestAuditorsCoverWhatShardWatchersDont(t *testing.T) {
	p := planOf(t, `"watchers": [{"kind": "shard", "count": 3}], "events": [
		{"at": "10s", "do": "cut_watchers", "share": 1, "for": "5s"},
		{"at": "40s", "do": "cut_watchers", "share": 1, "for": "30s"}]`)
	g := newGenerator(Config{Plan: p, Share: Share{Of: 1}})
	auditors := g.planAuditors(g.planWatchers())
	if len(auditors) != 4 {
		t.Fatalf("%d auditors", len(auditors))
	}
	for _, a := range auditors {
		// Only the long cut loses history, and nobody watches the last shard.
		if (a.life.to == history.Never) != (a.shard == 3) || a.life.from > p.Measured()+40*time.Second {
			t.Errorf("shard %d is audited during %v", a.shard, a.life)
		}
	}
}
