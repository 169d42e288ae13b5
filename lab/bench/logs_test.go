package bench

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/check"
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
	const s, ms = time.Second, time.Millisecond
	log(1, 1*s, `msg="ended epochs" reason="writer unreachable" writer=c:1 took=2ms shards=[1]`)     // In warm-up.
	log(1, 3*s, `msg="ended epochs" reason="writer unreachable" writer=a:1 took=2ms shards="[1 2]"`) // Two, before the event.
	log(2, 3*s, `msg="ended epochs" reason="writer unreachable" writer=a:1 took=2ms shards=[2]`)     // A rival.
	log(1, 3500*ms, `msg="ended epochs" reason="writer moving home" writer=b:1 took=2ms shards="[1 2]"`)
	log(1, 4200*ms, `msg="suspecting a node" peer=a:1`)
	log(1, 4200*ms, `msg="ended epochs" reason="writer unreachable" writer=a:1 took=2ms shards="[1 2]"`)
	log(1, 4400*ms, `msg="ended epochs" reason="follower failed" writer=b:1 took=2ms shards=[3]`)
	log(0, 4400*ms, `msg="ended epochs" reason="writer unreachable" writer=b:1 took=2s shards=[4]`)
	log(1, 4600*ms, `msg="suspecting a node" peer=c:1`)
	log(1, 4600*ms, `msg="ended epochs" reason="follower failed" writer=b:1 took=2ms shards=[5]`) // The third.

	falseAlarms := func() *int {
		c := report.NewCollector(smallWorkload(t, `{"at": "2s", "do": "kill", "node": 0}`), 2*s)
		for index, addr := range []string{"a:1", "b:1", "c:1"} {
			c.Observe(&history.Record{Op: history.Member, Offset: uint64(index), Text: addr})
		}
		c.Observe(&history.Record{Op: history.EventEnded, Sent: 4 * s, Got: 4 * s, Members: []uint64{0}})
		c.AddLogged(lines)
		return c.Report(check.Result{}).FalseAlarms
	}
	if falseAlarms() != nil {
		t.Error("false alarms were counted in logs that may not show them")
	}
	log(0, 0, "msg=listening")
	if got := *falseAlarms(); got != 3 {
		t.Errorf("got %d false alarms, want 3", got)
	}
}
