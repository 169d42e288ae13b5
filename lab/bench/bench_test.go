package bench

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/localcluster/clustertest"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/report"
	"github.com/harborline/tideline/lab/bench/workload"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// smallWorkload has some of every kind of traffic.
func smallWorkload(t *testing.T, events string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(`{
		"name": "small", "nodes": 3, "shards": 8, "warmup": "600ms", "duration": "3s", "machines": 4,
		"appends": {"rate": 200, "streams": 20, "zipf": 1, "size": {"min": 0, "max": 2000}},
		"registrations": [{"name": "job", "live": 20, "services": 4, "size": {"min": 1, "max": 50},
			"ttl": "2s", "renew_every": "300ms", "lifetime": "1s", "abandon": 0.3}],
		"discovery": {"rate": 20, "groups": ["job"]},
		"replays": {"rate": 10, "limit": 5, "zipf": 1},
		"watchers": [
			{"kind": "stream", "count": 8, "zipf": 1, "slow": 0.25}, {"kind": "shard", "count": 4},
			{"kind": "service", "group": "job", "count": 4}, {"kind": "group", "group": "job", "count": 1}],
		"events": [` + events + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func requirePass(t *testing.T, r *report.Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if r.Failed() || r.AppendsDue == 0 || r.AppendsAcked != r.AppendsDue || r.Deliveries == 0 || r.Undelivered > 0 {
		var summary strings.Builder
		r.Print(&summary)
		t.Fatal(summary.String())
	}
}

func TestARunWithFaults(t *testing.T) {
	t.Parallel()
	r, err := Run(t.Context(), Config{
		Binary: clustertest.Binary(t), Workers: 2, Progress: t.Output(),
		Workload: smallWorkload(t, `
			{"at": "200ms", "do": "kill", "node": "busiest", "for": "1s"},
			{"at": "500ms", "do": "cut_watchers", "share": 1, "for": "1s"},
			{"at": "1s", "do": "cut_machines", "share": 0.5, "for": "1s"},
			{"at": "2s", "do": "burst", "factor": 2, "for": "1h"},
			{"at": "2s", "do": "shift"}`),
	})
	requirePass(t, r, err)
	if caughtUp := *r.Events[2].CaughtUp; caughtUp == 0 || caughtUp == report.NeverMs {
		t.Errorf("the machines' watchers caught up in %v ms", caughtUp)
	}
}

func TestOutagesNeedEveryLinkDown(t *testing.T) {
	got := outages([]blow{{node: 0, peer: everyNode, from: 1, to: 5}, {node: 1, peer: 2, from: 3, to: 7}}, 3)
	want := []outage{{everyNode, 3, 5}, {0, 1, 5}, {1, 3, 5}, {2, 3, 5}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// What reached the frozen node's kernel may be stored when it wakes, and then acked.
func TestANodeThatWasFrozenWhenACutBeganSplitsTheOutage(t *testing.T) {
	pause := blow{node: 0, peer: everyNode, from: 1, to: 5}
	cut := blow{node: 1, peer: everyNode, from: 3, to: 9, late: map[int]time.Duration{0: 6}}
	got := outages([]blow{pause, cut}, 4)
	want := []outage{{0, 1, 5}, {1, 3, 5}, {1, 6, 9}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Nobody hears it from the start, so it may not ack what it finds waiting when it wakes.
func TestANodeThatIsCutOffWhileFrozenHasOneOutage(t *testing.T) {
	pause := blow{node: 1, peer: everyNode, from: 1, to: 5}
	cut := blow{node: 1, peer: everyNode, from: 3, to: 9, late: map[int]time.Duration{1: 6}}
	got := outages([]blow{pause, cut}, 4)
	want := []outage{{1, 1, 9}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestExecutionsGoOnThroughAWipedNodeWhileTheirStreamsArePacked(t *testing.T) {
	t.Parallel()
	w := smallWorkload(t, `{"at": "1s", "do": "kill", "node": "busiest", "for": "200ms", "disk": "empty"}`)
	w.Executions = workload.Executions{Rate: 50, Steps: 2, Every: workload.Duration(700 * time.Millisecond), Size: workload.Size{Min: 8, Max: 100}}
	r, err := Run(t.Context(), Config{Binary: clustertest.Binary(t), Workers: 2, Progress: t.Output(), Workload: w, VerifyCopies: true, NodeArgs: []string{"--pack-after", "100ms"}})
	if requirePass(t, r, err); r.StepsDue < 100 || r.StepsAcked != r.StepsDue || r.BytesPacked == 0 || r.RecordsVerified == 0 {
		t.Errorf("%d of %d steps were acked, %d bytes packed and %d records verified", r.StepsAcked, r.StepsDue, r.BytesPacked, r.RecordsVerified)
	}
}

// The stamps of three processes and the clients' records must agree on the sample, and on the order of its points.
func TestStampsSplitTheWaitsOfARun(t *testing.T) {
	t.Parallel()
	w := smallWorkload(t, "")
	w.Appends.Rate = 1000
	r, err := Run(t.Context(), Config{Binary: clustertest.Binary(t), Stamps: true, Progress: t.Output(), Workload: w})
	requirePass(t, r, err)
	if r.Stages == nil {
		t.Fatal("no append has all its stamps")
	}
	for _, stage := range r.Stages.Each {
		if stage.Median < -history.ClockError.Seconds()*1000 {
			t.Errorf("a stage ends before it begins: %+v", stage)
		}
	}
	for _, work := range r.Work { // There is none on systems without /proc.
		if work.Cores == 0 || work.Protocol == nil || work.Protocol.Turns == 0 {
			t.Errorf("a node did nothing: %+v", work)
		}
	}
}
