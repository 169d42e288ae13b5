package report

import (
	"testing"
	"time"

	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/workload"
)

// A story feeds a collector of a run on three nodes. Its times count from the end of warm-up.
type story struct{ *Collector }

var storyNodes = []string{"a:1", "b:1", "c:1"}

func newStory(t *testing.T, events string) story {
	w, err := workload.Parse([]byte(`{"duration": "200s", "appends": {"rate": 30, "streams": 1}, "events": [` + events + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	s := story{NewCollector(w, warmup)}
	for index, addr := range storyNodes {
		s.Observe(&history.Record{Op: history.Member, Offset: uint64(index), Text: addr})
	}
	for index, e := range w.Events {
		ended := &history.Record{Op: history.EventEnded, Offset: uint64(index), Sent: warmup + e.At.D(), Got: warmup + e.End()}
		if node, ok := e.Node.Index(); ok {
			ended.Members = []uint64{uint64(node)}
		}
		s.Observe(ended)
	}
	return s
}

func (s story) ack(due, wait time.Duration, shard uint32, epoch uint64, writer int) {
	s.Observe(&history.Record{
		Op: history.Write, Kind: history.Event, Outcome: history.Acked, Due: warmup + due, Sent: warmup + due, Got: warmup + due + wait,
		Shard: shard, Epoch: epoch, Node: history.NodeID(storyNodes[writer]),
	})
}

func TestANodeThatLosesItsShardAndGetsItBack(t *testing.T) {
	s := newStory(t, `
		{"at": "10s", "do": "throttle", "node": 0, "for": "20s", "share": 0.5, "period": "8s"},
		{"at": "40s", "do": "pause", "node": 1, "for": "1s"},
		{"at": "100s", "do": "pause", "node": 0, "for": "5s"},
		{"at": "150s", "do": "pause", "node": 0, "for": "1s"}`)
	// Shard 0 leaves node 0 at the first of these times, returns at the second, and so on.
	changes := []time.Duration{11 * sec, 15 * sec, 19 * sec, 23 * sec, 27 * sec, 75 * sec, 101 * sec, 160 * sec}
	for _, at := range changes {
		s.EpochChanges(1, warmup+at-100*ms, warmup+at)
	}
	epoch := 0
	for due := time.Duration(0); due < 200*sec; due += 100 * ms {
		if epoch < len(changes) && due == changes[epoch] {
			epoch++
		}
		wait := 2 * ms
		switch {
		case due >= 10*sec && due < 12*sec:
			wait = 90 * ms
		case due >= 12*sec && due < 30*sec:
			wait = ms
		}
		s.ack(due, wait, 0, uint64(1+epoch), epoch%2)
		s.ack(due, wait, 1, 1, 1)
		s.ack(due, wait, 2, 1, 2)
	}

	r := s.Report(check.Result{})
	throttle := r.Events[0]
	if throttle.EpochChanges != 5 || throttle.SettledAppendP99 != 1 || throttle.SettledAgainstCalm != 0.5 || throttle.LongestAppendWait != 90 {
		t.Errorf("the throttle: %+v", throttle)
	}
	n := throttle.Nodes[0]
	if n.ShardsLost != 3 || n.ShardsGained != 2 || n.ShardReturns != 2 || n.ShareBefore != 1 {
		t.Errorf("the throttled node: %+v", n)
	}
	if *n.ShareBack != 45_000 || *n.ShareWatched != 70_000 {
		t.Errorf("its share was back after %v of %v ms, want 45 of 70 s: another node's event must not end the watch", *n.ShareBack, *n.ShareWatched)
	}
	if back := *r.Events[2].Nodes[0].ShareBack; back != NeverMs {
		t.Errorf("a share that came back only after the node's next event counts as %v ms", back)
	}
	if r.CalmEpochChanges != 1 || r.LateCalmEpochChanges != 1 {
		t.Errorf("%d calm epoch changes, %d of them late, want only the one at 75 s", r.CalmEpochChanges, r.LateCalmEpochChanges)
	}
	// This second was closed long before the end.
	second := r.Seconds[11]
	if second.AppendP99 != 90 || second.AppendsAcked != 30 || second.EpochChanges != 1 || second.AppendsByWriter[1] != 20 {
		t.Errorf("second 11: %+v", second)
	}
}

func TestShardsThatComeBackTogetherOrByDegreesAreOneReturn(t *testing.T) {
	const node, other = 1, 2
	loss := func(at time.Duration) move { return move{at: at, from: node, to: other} }
	gain := func(at time.Duration) move { return move{at: at, from: other, to: node} }
	for name, test := range map[string]struct {
		moves []move
		want  int
	}{
		"never lost":   {[]move{gain(sec)}, 0},
		"by degrees":   {[]move{loss(0), loss(0), gain(2 * sec), gain(8 * sec)}, 1},
		"a late sight": {[]move{loss(0), gain(2 * sec), loss(2100 * ms), gain(2200 * ms), gain(4 * sec)}, 1},
		"flapping":     {[]move{loss(0), gain(2 * sec), loss(4 * sec), gain(6 * sec)}, 2},
	} {
		if _, _, returns := countMoves(test.moves, node, 0, time.Minute); returns != test.want {
			t.Errorf("%s: %d returns, want %d", name, returns, test.want)
		}
	}
}

func TestAnIdleNodeCountsInTheMean(t *testing.T) {
	s := newStory(t, `{"at": "10s", "do": "pause", "node": 2, "for": "1s"}`)
	s.ack(1*sec, ms, 0, 1, 0)
	s.ack(2*sec, ms, 1, 1, 1)
	s.ack(10*sec, ms, 1, 1, 1) // It is not calm.
	if r := s.Report(check.Result{}); r.BusiestAgainstMean != 1.5 {
		t.Errorf("got %v from %v", r.BusiestAgainstMean, r.CalmAppendsByWriter)
	}
}

func TestABurstAndItsBacklog(t *testing.T) {
	s := newStory(t, `{"at": "20s", "do": "burst", "factor": 2, "for": "10s"}`)
	// A queue that serves 40 a second gets 60, and then 30. Its backlog of 200 takes
	// 20 s to clear, though the burst's own appends are answered within 5 s.
	const service = sec / 40
	var free time.Duration
	for due := time.Duration(0); due < 199*sec; {
		free = max(free, due) + service
		wait := free - due
		if due >= 50*sec && due < 53*sec {
			wait = 4 * service
		}
		s.ack(due, wait, 0, 1, 0)
		if due >= 20*sec && due < 30*sec {
			due += sec / 60
		} else {
			due += sec / 30
		}
	}
	s.EpochChanges(2, warmup+25*sec, warmup+25*sec)
	s.EpochChanges(1, warmup+35*sec, warmup+35*sec)

	e := s.Report(check.Result{}).Events[0]
	b := e.Burst
	if e.EpochChanges != 3 || b.EpochChanges != 2 || b.BestSecond != 40 || b.RateAgainstBest < 0.99 {
		t.Errorf("%d epoch changes in all, and %+v", e.EpochChanges, b)
	}
	if b.BacklogThrough < 19_500 || b.BacklogThrough > 20_000 || b.BacklogThrough+b.CalmBack != 23_000 {
		t.Errorf("want the backlog through about 20 s after the burst, and calm waits 23 s after it: %+v", b)
	}
}
