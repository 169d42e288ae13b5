package report

import (
	"slices"
	"testing"

	"github.com/harborline/tideline/lab/bench/check"
)

func TestStepsTellMovedShardsFromTheOthers(t *testing.T) {
	s := newStory(t, `{"at": "10s", "do": "pause", "node": 0, "for": "5s"}`)
	s.ack(9*sec, ms, 0, 1, 0)
	s.ack(10*sec+30*ms, 10*ms, 0, 2, 1)
	s.ack(10*sec+2*ms, 48*ms, 0, 2, 1)
	s.ack(10*sec+60*ms, 3*ms, 0, 2, 1)
	s.ack(10*sec+45*ms, 20*ms, 1, 1, 1)

	e := s.Report(check.Result{}).Events[0]
	want := []Step{
		{"a moved shard's first acknowledgement", 1, 40, 40, 40, 40},
		{"an append that had waited for that is acknowledged", 2, 40, 50, 50, 50},
		{"the moved shards' longest wait ends: 48.0 ms", 1, 50, 50, 50, 50},
		{"the other shards' longest wait ends: 20.0 ms", 1, 65, 65, 65, 65},
	}
	if !slices.Equal(e.Steps, want) || e.LongestAppendDue != 10.002 {
		t.Errorf("the longest wait began at %v s, and the steps are\n%v, want\n%v", e.LongestAppendDue, e.Steps, want)
	}
}
