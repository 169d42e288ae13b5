package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

// This file breaks a failover into steps, to show where its longest wait went.

// StepsSpan is how long after a fault its steps are followed.
const StepsSpan = time.Second

// A Step is something that happened once or more after a fault. Its times count from when the fault struck.
type Step struct {
	What   string  `json:"what"`
	Count  int     `json:"count"`
	First  float64 `json:"first_ms"`
	Median float64 `json:"median_ms"`
	P90    float64 `json:"p90_ms"`
	Last   float64 `json:"last_ms"`
}

// newStep sorts times, which must not be empty.
func newStep(what string, times []time.Duration) Step {
	slices.Sort(times)
	n := len(times)
	return Step{what, n, milliseconds(times[0]), milliseconds(times[n/2]), milliseconds(nineTenths(times)), milliseconds(times[n-1])}
}

// nineTenths returns when 90% of some sorted times had come.
func nineTenths(times []time.Duration) time.Duration { return times[(9*len(times)+9)/10-1] }

// AddStep adds a step that happened at the given times, if there are any. It sorts times.
func (e *Event) AddStep(what string, times ...time.Duration) {
	if len(times) == 0 {
		return
	}
	e.Steps = append(e.Steps, newStep(what, times))
	slices.SortStableFunc(e.Steps, func(a, b Step) int { return cmp.Compare(a.First, b.First) })
}

// An ack is an append that was acknowledged around the start of an event.
type ack struct {
	due, got time.Duration
	writer   uint64
	shard    uint32
}

// noteAck keeps an acknowledgement that the event's steps may need. A fault strikes
// a little after it was planned, so twice their span is kept.
func (e *event) noteAck(r *history.Record) {
	if (e.Node != "" || e.Zone != nil) && r.Got >= e.began && r.Due < e.began+2*StepsSpan {
		e.acks = append(e.acks, ack{r.Due, r.Got, r.Node, r.Shard})
	}
}

// addSteps adds what the clients saw of a failover.
func (c *Collector) addSteps(out *Event, e *event, moves []move) {
	struck := map[uint64]bool{}
	for _, node := range e.nodes {
		if node < len(c.members) {
			struck[history.NodeID(c.members[node])] = true
		}
	}
	servedAt, firstMoves := map[uint32]time.Duration{}, map[uint32]move{}
	for _, m := range moves {
		if _, seen := servedAt[m.shard]; !seen && struck[m.from] && m.at >= e.began && m.at < e.struck+StepsSpan {
			servedAt[m.shard] = m.at - e.struck
			firstMoves[m.shard] = m
		}
	}
	out.Failover = c.reportFailover(e, firstMoves, struck)
	var heldUp []time.Duration
	var longest, longestElsewhere ack
	for _, a := range e.acks {
		a.due, a.got = a.due-e.struck, a.got-e.struck
		served, moved := servedAt[a.shard]
		if moved && a.due < served && !struck[a.writer] {
			heldUp = append(heldUp, a.got)
		}
		worst := &longestElsewhere
		if moved {
			worst = &longest
		}
		if a.due < StepsSpan && a.got-a.due > worst.got-worst.due {
			*worst = a
		}
	}
	out.AddStep("a moved shard's first acknowledgement", slices.Collect(maps.Values(servedAt))...)
	out.AddStep("an append that had waited for that is acknowledged", heldUp...)
	if longest != (ack{}) {
		out.AddStep("the moved shards' longest wait ends: "+Wait(milliseconds(longest.got-longest.due)), longest.got)
		out.AddStep("the other shards' longest wait ends: "+Wait(milliseconds(longestElsewhere.got-longestElsewhere.due)), longestElsewhere.got)
	}
}

// PrintSteps writes each event's steps for people.
func (r *Report) PrintSteps(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	defer w.Flush()
	for _, e := range r.Events {
		if len(e.Steps) > 0 {
			fmt.Fprintf(w, "\nfirst\tmedian\tlast\ttimes\t ms after %s at %gs\n", e.Do, e.At)
		}
		for _, s := range e.Steps {
			fmt.Fprintf(w, "%.0f\t%.0f\t%.0f\t%d\t %s\n", s.First, s.Median, s.Last, s.Count, s.What)
		}
	}
}
