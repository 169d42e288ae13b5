package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/harborline/tideline/lab/bench/history"
)

const lagWarningMs = 50

// recent is what has been heard of since the last line of progress.
type recent struct {
	since            time.Duration
	appends          histogram
	counts           [waitKinds]int
	servers, clients time.Duration
}

func (r *recent) add(kind int, wait time.Duration) {
	r.counts[kind]++
	if kind == appendWait {
		r.appends.add(wait)
	}
}

func (r *recent) addUsage(used *history.Record) {
	if cpu := time.Duration(used.Members[history.UsedCPU]); used.Role == history.Servers {
		r.servers += cpu
	} else {
		r.clients += cpu
	}
}

// Progress returns a line about the time since it was last called.
func (c *Collector) Progress(now time.Duration) string {
	r := c.recent
	c.recent = recent{since: now}
	seconds := (now - r.since).Seconds()
	cores := fmt.Sprintf("clients %.1f", r.clients.Seconds()/seconds)
	if r.servers > 0 { // Only the bench's own nodes are measured.
		cores = fmt.Sprintf("servers %.1f, %s", r.servers.Seconds()/seconds, cores)
	}
	return fmt.Sprintf("%7.0f appends/s  p99 %-8s max %-8s %7.0f deliveries/s  %6.0f renewals/s  cores: %s",
		float64(r.counts[appendWait])/seconds, Wait(r.appends.percentileMs(99)), Wait(r.appends.longestMs()),
		float64(r.counts[deliveryWait]+r.counts[registryDeliveryWait])/seconds, float64(r.counts[renewWait])/seconds, cores)
}

// Wait writes a wait in milliseconds for people.
func Wait(ms float64) string {
	switch {
	case ms == 0:
		return "-"
	case ms >= NeverMs:
		return "never"
	case ms >= 1000:
		return fmt.Sprintf("%.2f s", ms/1000)
	}
	return fmt.Sprintf("%.1f ms", ms)
}

// Print writes the report for people.
func (r *Report) Print(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	defer w.Flush()
	line := func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) }

	line("\n%s at scale %g, seed %d\n", r.Workload, r.Scale, r.Seed)
	line("appends\t%d of %d acked; longest wait %s", r.AppendsAcked, r.AppendsDue, Wait(r.LongestAppendWait))
	line("calm appends\tp50 %s, p99 %s, p99.9 %s", Wait(r.AppendP50), Wait(r.AppendP99), Wait(r.AppendP999))
	line("whose p99\t%s", r.Parts.describe())
	line("other calm p99s\tdelivery %s, registry delivery %s, renew %s, discover %s, replay %s",
		Wait(r.DeliveryP99), Wait(r.RegistryDeliveryP99), Wait(r.RenewP99), Wait(r.DiscoverP99), Wait(r.ReplayP99))
	if r.StepsDue > 0 {
		line("executions\t%d of %d steps acked; calm p99 %s for the first, %s for the others; longest wait %s",
			r.StepsAcked, r.StepsDue, Wait(r.FirstStepP99), Wait(r.StepP99), Wait(r.LongestStepWait))
	}
	line("watchers\t%d deliveries, %d still owed at the end; longest wait %s; %d resyncs, %d inside the retention",
		r.Deliveries, r.Undelivered, Wait(r.LongestDeliveryWait), r.Resyncs, r.NeedlessResyncs)
	line("leases\t%d live ones lost; silent ones outlived their TTL by at most %s when calm, %s at any time",
		r.LiveLeasesLost, Wait(r.ExpiryLateMax), Wait(r.ExpiryLateMaxAll))
	line("\t%d marked unheard, %d of them live, and %d revived; the silent were offered for at most %s after their TTL, %s without the mark",
		r.Marks, r.LiveMarks, r.Revivals, Wait(r.DeadOfferedMax), Wait(r.DeadOfferedAsHeardMax))
	if r.LateHolders > 0 {
		line("\t%d of those that were lost had holders that ran late, and began no renewal within the TTL", r.LateHolders)
	}
	line("epochs\t%d changes when calm, %d of them after the first minute; %s false alarms", r.CalmEpochChanges, r.LateCalmEpochChanges, orDash("%d", r.FalseAlarms))
	if r.BusiestAgainstMean > 0 {
		line("writers\tthe busiest had %.2f times the mean of the calm appends: %v", r.BusiestAgainstMean, r.CalmAppendsByWriter)
	}
	if r.ServerCores > 0 {
		line("servers\t%.2f cores, %.0f MB; %.2f disk bytes per payload byte and copy; %.0f MB packed; a bare fsync's p99 is %s",
			r.ServerCores, r.ServerRSS, r.DiskPerByte, megabytes(r.BytesPacked), Wait(r.FsyncP99))
	}
	line("clients\t%.2f cores, of which the checker %.2f; generator lag p99 %s", r.ClientCores, r.CheckerCores, Wait(r.LagP99))
	if r.LagP99 > max(lagWarningMs, r.AppendP99/2) {
		line("\tthe generator fell behind, so the waits say more about this machine than about the cluster: try a lower --scale")
	}
	if r.StealCores != nil {
		line("machine\t%s", r.Machines.describe())
	}
	if r.RecordsVerified > 0 {
		line("disks\t%d records read, %d with fewer than three good copies", r.RecordsVerified, r.RecordsShort)
	}
	for _, text := range slices.Sorted(maps.Keys(r.Errors)) {
		line("failed\t%d times: %s", r.Errors[text], text)
	}

	r.printEvents(line)
	r.printWhere(line)

	line("")
	for _, f := range r.Findings {
		line("%s (one of %d): %s", f.Clause, r.ByClause[f.Clause], f.Detail)
	}
	for _, problem := range r.Problems {
		line("problem: %s", problem)
	}
	for _, unchecked := range r.Unchecked {
		line("not checked: %s", unchecked)
	}
	line("%s: %d violations of P1 to P5 in %d observations", r.verdict(), r.Violations, r.Checked)
}

func (r *Report) verdict() string {
	switch {
	case r.Failed():
		return "FAIL"
	case r.AppendsAcked < r.AppendsDue || r.LiveLeasesLost > 0 || r.Undelivered > 0:
		return "SAFE, BUT NOT ALL WAS SERVED"
	}
	return "PASS"
}

// printEvents writes a table of the events, and then what became of the nodes that they struck.
func (r *Report) printEvents(line func(format string, args ...any)) {
	if len(r.Events) == 0 {
		return
	}
	line("\nat\tevent\tlongest append wait\tlongest delivery wait\tappend p99\tsettled p99\tdelivery p99\tepoch changes\tcaught up\t")
	for _, e := range r.Events {
		settled, caughtUp := Wait(e.SettledAppendP99), "-"
		if e.SettledAgainstCalm > 0 && e.SettledAppendP99 < NeverMs {
			settled += fmt.Sprintf(" (%.2f x calm)", e.SettledAgainstCalm)
		}
		if e.CaughtUp != nil {
			caughtUp = Wait(*e.CaughtUp)
		}
		line("%gs\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s", e.At, e.Do, Wait(e.LongestAppendWait), Wait(e.LongestDeliveryWait), Wait(e.AppendP99),
			settled, Wait(e.DeliveryP99), e.EpochChanges, caughtUp, e.Detail)
	}

	line("\nat\tevent\twhose append p99")
	for _, e := range r.Events {
		line("%gs\t%s\t%s", e.At, e.Do, e.Parts.describe())
	}

	if slices.ContainsFunc(r.Events, func(e Event) bool { return len(e.Nodes) > 0 }) {
		line("\nat\tevent\tnode\tshare before\tshards lost\tgained\ttimes it got some back\tits share again")
	}
	for _, e := range r.Events {
		for _, n := range e.Nodes {
			line("%gs\t%s\t%d\t%.2f\t%d\t%d\t%d\t%s",
				e.At, e.Do, n.Node, n.ShareBefore, n.ShardsLost, n.ShardsGained, n.ShardReturns, n.describeShare())
		}
	}

	for _, e := range r.Events {
		if b := e.Burst; b != nil {
			line("\nthe burst at %gs: %d epoch changes; %.0f appends/s acked, %.0f%% of the best second's %d",
				e.At, b.EpochChanges, b.AckedRate, 100*b.RateAgainstBest, b.BestSecond)
			line("  backlog through: %s; then calm waits again: %s", delay(b.BacklogThrough), delay(b.CalmBack))
		}
	}
}

func (p Parts) describe() string {
	return fmt.Sprintf("%s in the generator, then %s through a client; an idle client had %s",
		Wait(p.GeneratorAppendP99), Wait(p.ClientAppendP99), Wait(p.NodeAppendP99))
}

func (s Struck) describeShare() string {
	switch {
	case s.ShareBack == nil:
		return "-"
	case *s.ShareBack >= NeverMs:
		return fmt.Sprintf("not in the %.0f s watched", *s.ShareWatched/1000)
	}
	return delay(*s.ShareBack)
}

// delay writes for people how long something took to come.
func delay(ms float64) string {
	switch {
	case ms == 0:
		return "at once"
	case ms >= NeverMs:
		return "never"
	}
	return fmt.Sprintf("after %.1f s", ms/1000)
}
