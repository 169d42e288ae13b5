package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/stamp"
	"github.com/harborline/tideline/lab/bench/history"
)

// This file splits the waits of a sample of calm appends into stages, by the nodes' stamps.

// mostSamples bounds the memory that this takes. At Harborline's peak it is the first two minutes.
const mostSamples = 300_000

// Stages says where the time of calm appends went.
type Stages struct {
	// Samples have all their stamps. Incomplete counts those that lack some, such as an append that was parked or forwarded.
	Samples    int `json:"samples"`
	Incomplete int `json:"incomplete"`
	// Each stage ends where the next begins, and Whole is their sum.
	Each  []Stage `json:"each"`
	Whole Stage   `json:"whole"`
	// SlowestByWriter counts the slowest 1% of the samples, by the node that wrote them.
	SlowestByWriter []int `json:"slowest_by_writer"`
}

// A Stage has its mean length in the middle tenth of the appends, by their whole wait, and in the slowest 1%.
type Stage struct {
	What    string  `json:"what"`
	Median  float64 `json:"median_ms"`
	Slowest float64 `json:"slowest_ms"`
}

// The stages between the turn and the commit are those of the replica whose sync completed the commit.
var stageNames = [...]string{
	"generator", "client, until read", "inbox", "writer's turn", "link, replica's turn", "previous sync",
	"write and sync", "sync to turn", "link, writer's turn", "apply, until written", "socket, client",
}

// A position names a record.
type position struct {
	shard         uint32
	epoch, offset uint64
}

// A sample is an acknowledged append, and the stamps of each node that had it.
type sample struct {
	due, sent, got time.Duration
	writer         uint64
	visits         []visit
}

// A visit has when a record first reached each point of a node, or 0.
type visit struct {
	node uint64
	at   [stamp.RecordPoints]time.Duration
}

type samples map[position]*sample

func (all samples) addAck(r *history.Record) {
	if stamp.Sampled(record.Offset(r.Offset)) && len(all) < mostSamples {
		all[position{r.Shard, r.Epoch, r.Offset}] = &sample{due: r.Due, sent: r.Sent, got: r.Got, writer: r.Node}
	}
}

// AddStamp takes a stamp of the node at addr. It must follow all the records.
func (c *Collector) AddStamp(addr string, at time.Duration, s stamp.Stamp) {
	node := history.NodeID(addr)
	if s.Point >= stamp.RecordPoints {
		c.steps = append(c.steps, stampedStep{s, node, at})
		return
	}
	sample := c.samples[position{uint32(s.Shard), uint64(s.Epoch), uint64(s.Offset)}]
	if sample == nil {
		return
	}
	i := slices.IndexFunc(sample.visits, func(v visit) bool { return v.node == node })
	if i < 0 {
		i = len(sample.visits)
		sample.visits = append(sample.visits, visit{node: node})
	}
	sample.visits[i].at[s.Point] = cmp.Or(sample.visits[i].at[s.Point], at)
}

// bounds returns when each stage begins, and the last one ends. It fails if a stamp is missing.
func (s *sample) bounds() (at [len(stageNames) + 1]time.Duration, ok bool) {
	var writer visit
	var followers []visit
	for _, v := range s.visits {
		if v.node == s.writer {
			writer = v
		} else if v.at[stamp.SyncSeen] != 0 {
			followers = append(followers, v)
		}
	}
	slices.SortFunc(followers, func(a, b visit) int { return cmp.Compare(a.at[stamp.SyncSeen], b.at[stamp.SyncSeen]) })
	last, committed := writer, writer.at[stamp.CommittedBySync]
	if committed == 0 {
		committed = writer.at[stamp.CommittedByAck]
		needed := 2 // Of the followers, whose acknowledgements are taken to arrive in the order of their syncs.
		if seen := writer.at[stamp.SyncSeen]; seen != 0 && seen < committed {
			needed = 1
		}
		// A follower of an earlier release has no stamps, and one that saw its sync after the commit didn't complete that.
		if len(followers) < needed || followers[needed-1].at[stamp.SyncSeen] > committed {
			return at, false
		}
		last = followers[needed-1]
	}
	at = [...]time.Duration{
		s.due, s.sent, writer.at[stamp.Read], writer.at[stamp.Numbered], writer.at[stamp.Stored], last.at[stamp.Stored],
		last.at[stamp.SyncBegan], last.at[stamp.Synced], last.at[stamp.SyncSeen], committed, writer.at[stamp.Answered], s.got,
	}
	return at, !slices.Contains(at[:], 0)
}

// report returns nil if no sample has all its stamps.
func (all samples) report(writers []uint64) *Stages {
	type timed struct {
		at     [len(stageNames) + 1]time.Duration
		writer uint64
	}
	var complete []timed
	for _, s := range all {
		if at, ok := s.bounds(); ok {
			complete = append(complete, timed{at, s.writer})
		}
	}
	n := len(complete)
	if n == 0 {
		return nil
	}
	const end = len(stageNames)
	slices.SortFunc(complete, func(a, b timed) int { return cmp.Compare(a.at[end]-a.at[0], b.at[end]-b.at[0]) })
	middle, slowest := complete[n*45/100:n*55/100+1], complete[n*99/100:]
	mean := func(some []timed, from, to int) float64 {
		var sum time.Duration
		for _, s := range some {
			sum += s.at[to] - s.at[from]
		}
		return milliseconds(sum / time.Duration(len(some)))
	}
	out := &Stages{Samples: n, Incomplete: len(all) - n, SlowestByWriter: make([]int, len(writers))}
	out.Whole = Stage{"all", mean(middle, 0, end), mean(slowest, 0, end)}
	for i, name := range stageNames {
		out.Each = append(out.Each, Stage{name, mean(middle, i, i+1), mean(slowest, i, i+1)})
	}
	for _, s := range slowest {
		if i := slices.Index(writers, s.writer); i >= 0 {
			out.SlowestByWriter[i]++
		}
	}
	return out
}
