package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// This file prints where the time went, in few characters.

// PrintBrief writes only where the time went, the main figures and the verdict. For
// five nodes and one fault, that is under 2,000 characters.
func (r *Report) PrintBrief(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 1, ' ', 0)
	defer w.Flush()
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }
	r.printWhere(line)
	line("\n%s x%g: %d of %d acked; calm ms p50 %.2f p99 %.2f p99.9 %.2f; delivery p99 %.1f; longest %.1f",
		r.Workload, r.Scale, r.AppendsAcked, r.AppendsDue, r.AppendP50, r.AppendP99, r.AppendP999, r.DeliveryP99, r.LongestAppendWait)
	line("cores: servers %.2f, clients %.2f; %s", r.ServerCores, r.ClientCores, r.Machines.describe())
	line("generator p99 %.1f; bare fsync p99 %.1f; %s false alarms; %d owed; %d leases lost; %d problems",
		r.LagP99, r.FsyncP99, orDash("%d", r.FalseAlarms), r.Undelivered, r.LiveLeasesLost, len(r.Problems))
	line("%s: %d violations", r.verdict(), r.Violations)
}

func (r *Report) printWhere(line func(format string, args ...any)) {
	if len(r.Work) > 0 {
		line("\nthreads in %%: turns/sockets/waiting for a CPU/idle")
		line("node\tcores\tkernel\twaiting\tsyncing\tprotocol\tothers")
	}
	for _, w := range r.Work {
		syncing := "-"
		if w.LogSyncing != nil {
			syncing = fmt.Sprintf("%.0f%% %.2fms", 100**w.LogSyncing, *w.MeanSync)
		}
		line("%d\t%.2f\t%.2f\t%.2f\t%s\t%s\t%s", w.Node, w.Cores, w.KernelCores, w.WaitingCores, syncing, w.Protocol.describe(), w.Others.describeEach())
	}
	if s := r.Stages; s != nil {
		line("\ncalm append, ms\tmedian\tslowest 1%%")
		for _, stage := range s.Each {
			line("%s\t%.2f\t%.2f", stage.What, stage.Median, stage.Slowest)
		}
		line("all\t%.2f\t%.2f", s.Whole.Median, s.Whole.Slowest)
		line("%d samples, %d incomplete; slowest by writer %v", s.Samples, s.Incomplete, s.SlowestByWriter)
	}
	for _, e := range r.Events {
		if e.Failover != nil {
			e.printFailover(line)
		}
	}
}

func (e *Event) printFailover(line func(format string, args ...any)) {
	f := e.Failover
	line("\n%s at %gs moved %d shards; longest wait %s", e.Do, e.At, f.Shards, Wait(e.LongestAppendWait))
	line("ms after it\thalf\t90%%\tlast")
	for _, s := range f.Steps {
		line("%s\t%.0f\t%.0f\t%.0f", s.What, s.Median, s.P90, s.Last)
	}
	if f.Protocol != nil {
		line("takers' threads to 90%%: protocol %s, others %s", f.Protocol.describe(), f.Others.describeEach())
	}
	var takers []string
	for _, t := range f.Takers {
		takers = append(takers, fmt.Sprintf("%d: %d/%d/%.0f", t.Node, t.Shards, t.Held, t.Done))
	}
	line("takers' shards/held appends/ms done: %s", strings.Join(takers, ", "))
}

func (s *Shares) describe() string {
	if s == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f/%.0f/%.0f/%.0f", 100*s.Turns, 100*s.Sockets, 100*s.WaitingForCPU, 100*s.Idle)
}

func (s *Shares) describeEach() string {
	if s == nil {
		return "-"
	}
	return fmt.Sprintf("%.1f x %s", s.Count, s.describe())
}
