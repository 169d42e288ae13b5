package bench

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/report"
)

func TestFalseAlarmsAreChangesOfEpochForNodesThatNoEventTouched(t *testing.T) {
	start := time.Now()
	clock := history.NewClock(history.OriginAt(start))
	var lines []report.Logged
	log := func(node int, at time.Duration, text string) {
		parsed, err := parseLog("time="+start.Add(at).Format(time.RFC3339Nano)+" level=INFO "+text+"\n", node, clock)
		if err != nil || len(parsed) != 1 {
			t.Fatalf("%s: got %v, %v", text, parsed, err)
		}
		lines = append(lines, parsed...)
	}
	const s = time.Second
	log(1, 1*s, `msg="ended epochs" reason="writer unreachable" writer=c:1 took=2ms shards=[1]`)     // In warm-up.
	log(1, 3*s, `msg="ended epochs" reason="writer unreachable" writer=a:1 took=2ms shards="[1 2]"`) // Two, before the event.
	log(2, 3*s, `msg="ended epochs" reason="writer unreachable" writer=a:1 took=2ms shards=[2]`)     // A rival.
	log(1, 4*s, `msg="ended epochs" reason="writer moving home" writer=b:1 took=2ms shards="[1 2]"`)
	log(1, 6*s, `msg="suspecting a node" peer=a:1`)
	log(1, 6*s, `msg="ended epochs" reason="writer unreachable" writer=a:1 took=2ms shards="[1 2]"`)
	log(1, 7*s, `msg="ended epochs" reason="follower failed" writer=b:1 took=2ms shards=[3]`)
	log(0, 7*s, `msg="ended epochs" reason="writer unreachable" writer=b:1 took=2s shards=[4]`)
	log(1, 8*s, `msg="suspecting a node" peer=c:1`)
	log(1, 8*s, `msg="ended epochs" reason="follower failed" writer=b:1 took=2ms shards=[5]`) // The third.

	r := report.Report{Nodes: []string{"a:1", "b:1", "c:1"}, Events: []report.Event{{StruckAt: 5 * s, Nodes: []report.Struck{{Node: 0}}}}}
	if r.AddLogged(lines, 2*s, 9*s); r.FalseAlarms != nil {
		t.Error("false alarms were counted in logs that may not show them")
	}
	log(0, 0, "msg=listening")
	if r.AddLogged(lines, 2*s, 9*s); *r.FalseAlarms != 3 {
		t.Errorf("got %d false alarms, want 3", *r.FalseAlarms)
	}
}
