package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

const (
	ms     = time.Millisecond
	sec    = time.Second
	warmup = 5 * sec
)

func newTestCollector(t *testing.T) *Collector {
	w, err := workload.Parse([]byte(`{"duration": "90s", "events": [
		{"at": "10s", "do": "pause", "node": 0, "for": "5s"},
		{"at": "20s", "do": "cut_watchers", "share": 1, "for": "5s"}]}`))
	if err != nil {
		t.Fatal(err)
	}
	return NewCollector(w, warmup)
}

func TestWaitsGoWhereTheyWereDue(t *testing.T) {
	c := newTestCollector(t)
	appendAt := func(due, wait time.Duration, outcome history.Outcome, role history.Role) {
		due += warmup
		c.Observe(&history.Record{Op: history.Write, Kind: history.Event, Outcome: outcome, Role: role, Due: due, Sent: due, Got: due + wait})
	}
	appendAt(-1*sec, 9*sec, history.Acked, 0)               // Warm-up.
	appendAt(9*sec, 1*ms, history.Acked, 0)                 // Calm.
	appendAt(9*sec, 9*sec, history.Acked, history.Silenced) // Left out.
	appendAt(19*sec, 300*ms, history.Acked, 0)              // The pause's aftermath.
	appendAt(34*sec, 1*ms, history.Unknown, 0)              // The cut's.
	appendAt(35*sec, 2*ms, history.Acked, 0)                // Calm again.
	c.CaughtUp(warmup+25*sec, warmup+27*sec)

	r := c.Report(check.Result{})
	if r.AppendsDue != 5 || r.AppendsAcked != 4 || r.AppendP50 != 1 || r.AppendP99 != 2 {
		t.Errorf("got %+v", r)
	}
	pause, cut := r.Events[0], r.Events[1]
	if pause.LongestAppendWait != 300 || pause.CaughtUp != nil || cut.AppendP99 != NeverMs || *cut.CaughtUp != 2000 {
		t.Errorf("got %+v and %+v", pause, cut)
	}
}

func TestASecondSaysWhenItsAppendsFailed(t *testing.T) {
	c := newTestCollector(t)
	for wait, outcome := range []history.Outcome{history.Acked, history.Refused, history.Unknown, history.Acked} {
		due := warmup + 3*sec
		c.Observe(&history.Record{Op: history.Write, Kind: history.Event, Outcome: outcome, Due: due, Sent: due, Got: due + time.Duration(wait)*sec})
	}
	if s := c.Report(check.Result{}).Seconds[3]; s.FirstFailure != 4 || s.LastFailure != 5 {
		t.Errorf("got %+v", s)
	}
}

func TestEachEventHasItsLongestDeliveryWait(t *testing.T) {
	c := newTestCollector(t)
	deliver := func(kind history.Kind, due, wait time.Duration) { c.Delivery(kind, warmup+due, warmup+due+wait) }
	deliver(history.Event, -1*sec, 9*sec) // Warm-up.
	deliver(history.Event, 9*sec, 700*ms) // Calm.
	deliver(history.Event, 19*sec, 300*ms)
	deliver(history.Registered, 19*sec, 200*ms)
	deliver(history.Event, 34*sec, 10*ms)
	deliver(history.Registered, 34*sec, 20*ms)

	r := c.Report(check.Result{})
	if all, pause, cut := r.LongestDeliveryWait, r.Events[0].LongestDeliveryWait, r.Events[1].LongestDeliveryWait; all != 700 || pause != 300 || cut != 20 {
		t.Errorf("got %v ms in all, %v for the pause and %v for the cut", all, pause, cut)
	}
}

func TestAWaitIsSharedOutAmongGeneratorClientAndNodes(t *testing.T) {
	c := newTestCollector(t)
	for _, due := range []time.Duration{warmup + 1*sec, warmup + 11*sec} {
		r := history.Record{Op: history.Write, Kind: history.Event, Outcome: history.Acked, Due: due, Sent: due + 2*ms, Held: 1 * ms, Got: due + 8*ms}
		c.Observe(&r)
		r.Role, r.Got = history.Probe, r.Sent+2*ms
		c.Observe(&r)
	}
	r := c.Report(check.Result{})
	if want := (Parts{1, 7, 2}); r.Parts != want || r.Events[0].Parts != want || r.AppendsDue != 2 || r.AppendP99 != 8 {
		t.Errorf("got %+v", r)
	}
}

func TestARenewalThatIsTriedAgainWaitsFromWhenItFirstFellDue(t *testing.T) {
	c := newTestCollector(t)
	r := history.Record{Op: history.Renewal, Outcome: history.Unknown, Role: history.Unfinished, Due: warmup, Sent: warmup, Got: warmup + 3*sec}
	c.Observe(&r)
	r.Outcome, r.Role, r.Sent, r.Got = history.Acked, 0, r.Got, r.Got+1*sec
	c.Observe(&r)
	if r := c.Report(check.Result{}); r.RenewP99 != 4000 || len(r.Errors) > 0 || r.LagP99 != 0 {
		t.Errorf("got %+v", r)
	}
}

func TestAnEventThatRunsLateKeepsTheRunFromBeingCalm(t *testing.T) {
	c := newTestCollector(t)
	c.Observe(&history.Record{Op: history.EventBegan})
	c.Observe(&history.Record{Op: history.EventEnded, Got: warmup + 40*sec})
	c.Expiry(warmup+49*sec, 10*sec, warmup+65*sec)
	c.Expiry(warmup+50*sec, 10*sec, warmup+61*sec)
	if r := c.Report(check.Result{}); r.ExpiryLateMax != 1000 || r.ExpiryLateMaxAll != 6000 {
		t.Errorf("got %+v", r)
	}
}

func TestUsageIsSharedOutByTime(t *testing.T) {
	c := newTestCollector(t)
	// One slow sample: two cores from the start of warm-up until well after the end.
	used := make([]uint64, history.UsedFields)
	used[history.UsedCPU] = uint64(400 * sec)
	c.Observe(&history.Record{Op: history.Usage, Role: history.Servers, Got: 200 * sec, Members: used})
	if r := c.Report(check.Result{}); r.ServerCores != 2 || r.Minutes[0].ServerCores != 2 || r.Minutes[1].ServerCores != 2 {
		t.Errorf("got %+v", r)
	}
}

func TestTheReportHasTheKeysThatScriptsRelyOn(t *testing.T) {
	text, err := json.Marshal(newTestCollector(t).Report(check.Result{}))
	if err != nil {
		t.Fatal(err)
	}
	for key := range strings.FieldsSeq(`violations appends_due appends_acked append_p50_ms append_p99_ms append_p999_ms
		delivery_p99_ms registry_delivery_p99_ms renew_p99_ms discover_p99_ms replay_p99_ms live_leases_lost
		expiry_late_max_ms dead_offered_max_ms resyncs calm_epoch_changes server_cores client_cores server_rss_mb disk_bytes_per_payload_byte
		fsync_p99_ms generator_lag_p99_ms events do longest_append_wait_ms caught_up_ms minutes disk_mb
		epoch_changes settled_append_p99_ms`) {
		if !strings.Contains(string(text), `"`+key+`":`) {
			t.Errorf("no %s", key)
		}
	}
}

func TestAWaitInTheGeneratorsOwnCollectionIsNotCalm(t *testing.T) {
	c := newTestCollector(t)
	appendAt := func(due, wait time.Duration, outcome history.Outcome) {
		due += warmup
		c.Observe(&history.Record{Op: history.Write, Kind: history.Event, Outcome: outcome, Due: due, Sent: due, Got: due + wait})
		c.Delivery(history.Event, due, due+wait)
	}
	collecting := func(from, to time.Duration) {
		c.Observe(&history.Record{Op: history.Collecting, Sent: warmup + from, Got: to})
	}
	collecting(3*sec, history.Never)
	collecting(2*sec, history.Never) // Another worker's.
	collecting(3*sec, warmup+4*sec)
	appendAt(1*sec, 2*ms, history.Acked)
	appendAt(2*sec, 70*ms, history.Acked)
	appendAt(4*sec, 80*ms, history.Acked)
	collecting(2*sec, warmup+5*sec)
	appendAt(5*sec, 3*ms, history.Acked)
	r := c.Report(check.Result{})
	if r.AppendP999 != 3 || r.DeliveryP99 != 3 || r.ClientAppendP99 != 3 || r.AppendsInCollections != 2 || r.LongestAppendWait != 80 {
		t.Errorf("got %+v", r)
	}

	appendAt(3*sec, 1*ms, history.Unknown)
	if r := c.Report(check.Result{}); r.AppendP999 != NeverMs || r.ClientAppendP99 != NeverMs {
		t.Errorf("a collection excused a failure: %+v", r)
	}
}

func TestTheMachinesOfARunAddUpAndUnknownFiguresAreLeftOut(t *testing.T) {
	c := newTestCollector(t)
	text, _ := json.Marshal(c.Report(check.Result{}))
	for _, key := range []string{"steal_cores", "idle_cores", "segments_per_append", "false_alarms"} {
		if strings.Contains(string(text), key) {
			t.Errorf("%s is given, though nothing measured it", key)
		}
	}
	c.Observe(&history.Record{Op: history.Write, Kind: history.Event, Outcome: history.Acked, Due: warmup, Got: warmup})
	for range 2 {
		c.Observe(&history.Record{Op: history.Machine, Due: warmup, Got: warmup + 90*sec, Members: []uint64{0, uint64(135 * sec), 2}})
	}
	text, _ = json.Marshal(c.Report(check.Result{}).Machines)
	if want := `{"steal_cores":0,"idle_cores":3,"segments_per_append":4}`; string(text) != want {
		t.Errorf("got %s, want %s", text, want)
	}
}
