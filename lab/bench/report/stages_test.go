package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/internal/server/poller"
	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/history"
)

// stampedAppend is due at 1 s, and acknowledged by node 0 after 100 ms. Each node's times count from then, in ms.
func stampedAppend(t *testing.T, byNode ...map[stamp.Point]time.Duration) *Stages {
	s := newStory(t, "")
	due := warmup + sec
	s.Observe(&history.Record{
		Op: history.Write, Kind: history.Event, Outcome: history.Acked, Due: due, Sent: due + ms, Got: due + 100*ms,
		Shard: 7, Epoch: 2, Offset: stamp.Every, Node: history.NodeID(storyNodes[0]),
	})
	for node, times := range byNode {
		for point, at := range times {
			s.AddStamp(storyNodes[node], due+at*ms-ms/2, stamp.Stamp{Point: point, Shard: 7, Epoch: 1, Offset: stamp.Every})
			s.AddStamp(storyNodes[node], due+at*ms, stamp.Stamp{Point: point, Shard: 7, Epoch: 2, Offset: stamp.Every})
		}
	}
	return s.Report(check.Result{}).Stages
}

func TestStagesFollowTheReplicaThatCompletedTheCommit(t *testing.T) {
	type times = map[stamp.Point]time.Duration
	replica := func(stored, began, synced, seen time.Duration) times {
		return times{stamp.Stored: stored, stamp.SyncBegan: began, stamp.Synced: synced, stamp.SyncSeen: seen}
	}
	writer := func(seen time.Duration, why stamp.Point) times {
		w := replica(10, 11, 13, seen)
		w[stamp.Read], w[stamp.Numbered], w[why], w[stamp.Answered] = 3, 6, 60, 70
		return w
	}
	quick, slow := replica(15, 21, 28, 36), replica(20, 30, 40, 50)
	for name, c := range map[string]struct {
		nodes []times
		want  []float64
	}{
		"the first follower":     {[]times{writer(14, stamp.CommittedByAck), slow, quick}, []float64{1, 2, 3, 4, 5, 6, 7, 8, 24, 10, 30}},
		"the second follower":    {[]times{writer(90, stamp.CommittedByAck), slow, quick}, []float64{1, 2, 3, 4, 10, 10, 10, 10, 10, 10, 30}},
		"the writer":             {[]times{writer(60, stamp.CommittedBySync), slow, quick}, []float64{1, 2, 3, 4, 0, 1, 2, 47, 0, 10, 30}},
		"one that has no stamps": {[]times{writer(14, stamp.CommittedByAck), replica(20, 30, 40, 80)}, nil},
		"nodes that have none":   {},
	} {
		var got []float64
		if stages := stampedAppend(t, c.nodes...); stages != nil {
			for _, stage := range stages.Each {
				got = append(got, stage.Median)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheSlowestAppendsHaveStagesOfTheirOwn(t *testing.T) {
	s := newStory(t, "")
	for i := range 200 {
		due, wait, writer := warmup+sec, 2*ms, storyNodes[0]
		if i%100 == 0 {
			wait, writer = 50*ms, storyNodes[1]
		}
		offset := record.Offset(i * stamp.Every)
		s.Observe(&history.Record{
			Op: history.Write, Kind: history.Event, Outcome: history.Acked, Due: due, Sent: due, Got: due + wait,
			Offset: uint64(offset), Node: history.NodeID(writer),
		})
		for point := range stamp.RecordPoints {
			s.AddStamp(writer, due+ms, stamp.Stamp{Point: point, Offset: offset})
		}
	}
	got := s.Report(check.Result{}).Stages
	if last := got.Each[len(got.Each)-1]; last.Median != 1 || last.Slowest != 49 || got.Whole != (Stage{"all", 2, 50}) || got.SlowestByWriter[1] != 2 {
		t.Errorf("got %+v", got)
	}
}

// Shard i of ten moves from node 0 to node 1, and takes each step i ms after shard 0.
func TestAFailoverHasEachStepForHalfNineTenthsAndTheLastOfItsShards(t *testing.T) {
	s := newStory(t, `{"at": "10s", "do": "pause", "node": 0, "for": "5s"}`)
	const struck = warmup + 10*sec
	for shard := range uint32(10) {
		late := time.Duration(shard) * ms
		s.ack(9*sec, ms, shard, 1, 0)
		s.ack(10*sec+ms, 59*ms+late, shard, 2, 1)
		s.ack(10*sec+2*ms, 78*ms+late, shard, 2, 1)
		s.ack(10*sec+100*ms, 99*ms, shard, 2, 1) // It was not held.
		sealing := stamp.Stamp{Point: stamp.Sealing, Shard: record.ShardID(shard)}
		s.AddStamp(storyNodes[1], struck-sec, sealing)
		s.AddStamp(storyNodes[0], struck+ms, sealing)
		s.AddStamp(storyNodes[1], struck+30*ms+late, sealing)
		s.AddStamp(storyNodes[2], struck+45*ms, sealing)
	}
	s.AddSpell(storyNodes[1], struck+20*ms, poller.Spell{Protocol: true, Length: 20 * ms, Ran: 10 * ms, InTurns: 8 * ms, Queued: 4 * ms})
	s.AddSpell(storyNodes[1], struck+sec, poller.Spell{Protocol: true, Length: 20 * ms})
	s.ack(9*sec, ms, 10, 1, 0) // This shard moves too, but is so quiet that nothing is held.
	s.ack(10*sec+500*ms, ms, 10, 2, 1)
	s.AddLogged([]Logged{
		{2, struck + 10*ms, logSuspected, map[string]string{"peer": storyNodes[0]}},
		{1, struck + 15*ms, logSuspected, map[string]string{"peer": storyNodes[2]}},
		{1, struck + 20*ms, logSuspected, map[string]string{"peer": storyNodes[0]}},
		{1, struck + 50*ms, logEnded, map[string]string{"writer": storyNodes[0], "shards": "[1 2 10 11]"}},
	})

	f := s.Report(check.Result{}).Events[0].Failover
	want := []Step{
		{"suspected", 11, 20, 20, 20, 20}, {"seal", 10, 30, 35, 38, 39}, {"new epoch", 3, 50, 50, 50, 50},
		{"first held acked", 10, 60, 65, 68, 69}, {"all held acked", 10, 80, 85, 88, 89},
	}
	if !slices.Equal(f.Steps, want) || !slices.Equal(f.Takers, []Taker{{1, 11, 20, 89}}) || *f.Protocol != (Shares{1, 0.4, 0.1, 0.2, 0.3}) {
		t.Errorf("got %+v and %+v", f, f.Protocol)
	}
}

func TestTheBriefOfFiveNodesAndAFaultFitsIn2000Characters(t *testing.T) {
	shares := &Shares{12.5, 0.25, 0.25, 0.25, 0.25}
	threads := Threads{shares, shares}
	f := &Failover{Shards: 256, Threads: threads, Takers: slices.Repeat([]Taker{{1, 100, 10000, 1000}}, 4)}
	f.Steps = slices.Repeat([]Step{{"first held acked", 1, 100, 100, 100, 100}}, 8)
	r := Report{
		Workload: "silent", AppendsDue: 1e7, FalseAlarms: new(1000), Machines: Machines{new(10.0), new(10.0), new(10.0)},
		Work:   slices.Repeat([]Work{{LogSyncing: new(0.5), MeanSync: new(10.0), Threads: threads}}, 5),
		Stages: &Stages{Samples: mostSamples, SlowestByWriter: slices.Repeat([]int{100}, 5)},
		Events: []Event{{Do: "isolate", LongestAppendWait: 100, Failover: f}},
	}
	for _, name := range stageNames {
		r.Stages.Each = append(r.Stages.Each, Stage{name, 100, 100})
	}
	var brief strings.Builder
	if r.PrintBrief(&brief); brief.Len() > 1950 {
		t.Errorf("it has %d:\n%s", brief.Len(), &brief)
	}
}
