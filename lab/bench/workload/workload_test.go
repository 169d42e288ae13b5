package workload

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestShippedWorkloadsSurviveARoundTrip(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	others, _ := filepath.Glob("../../../workloads/*/*.json")
	paths = append(paths, others...)
	if len(paths) == 0 {
		t.Fatal("no workloads found")
	}
	for _, path := range paths {
		w, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		first, _ := json.Marshal(w)
		again, err := Parse(first)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		if second, _ := json.Marshal(again); !reflect.DeepEqual(first, second) {
			t.Errorf("%s changed:\n%s\n%s", path, first, second)
		}
	}
}

func TestParseExplainsMistakes(t *testing.T) {
	for fields, want := range map[string]string{
		`"links": {"packets": 10}`:                           "and a queue",
		`"links": {"packets": 10, "mbit": 1, "queue": "1s"}`: "not both",
		`"speed": 1`:              `unknown field "speed"`,
		`"warmup": "soon"`:        `duration "soon"`,
		`"appends": {"rate": 10}`: "appends.streams",
		`"watchers": [{"kind": "group", "group": "x", "count": 1}]`: `no registrations are named "x"`,
		`"events": [{"do": "pause", "node": 0}]`:                    "for is missing",
		`"events": [{"do": "kill", "node": 3}]`:                     "no node 3",
		`"events": [{"do": "kill", "node": "any"}]`:                 "use an index",
		`"events": [{"do": "melt"}]`:                                "unknown action",
		`"events": [{"do": "throttle", "node": 0, "for": "1s"}]`:    "period is missing",
	} {
		_, err := Parse([]byte(`{"duration": "1s", ` + fields + `}`))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", fields, err, want)
		}
	}
}

func TestScaledKeepsOneOfEverything(t *testing.T) {
	w := &Workload{Machines: 10, Appends: Appends{Rate: 100}, Watchers: []Watchers{{Count: 3}, {Count: 0}}}
	w.Links = &Links{Packets: 500}
	s := w.Scaled(0.01)
	if s.Links.Packets != 5 || s.Machines != 1 || s.Appends.Rate != 1 || s.Watchers[0].Count != 1 || s.Watchers[1].Count != 0 {
		t.Errorf("scaled to %+v", s)
	}
	if w.Watchers[0].Count != 3 {
		t.Error("the original changed")
	}
}
