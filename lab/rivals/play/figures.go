package play

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/harborline/tideline/internal/localcluster"
	"github.com/harborline/tideline/lab/bench/check"
	"github.com/harborline/tideline/lab/bench/history"
	"github.com/harborline/tideline/lab/bench/report"
)

// A note is a request that has ended, or with history.Entry a delivery.
type note struct {
	op             history.Op
	kind           history.Kind // Of a delivery.
	failed         bool
	audience       int64 // How many watchers an append should reach.
	due, sent, got time.Duration
}

// notes are one machine's, so that machines don't wait for one another's lock.
type notes struct {
	mu   sync.Mutex
	list []note
}

func (n *notes) add(one note) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.list = append(n.list, one)
}

// take appends the notes to list, and forgets them.
func (n *notes) take(list []note) []note {
	n.mu.Lock()
	defer n.mu.Unlock()
	list, n.list = append(list, n.list...), n.list[:0]
	return list
}

// figures hands the notes to the collector that `tideline bench` uses.
type figures struct {
	*run
	collector *report.Collector
	taken     []note
	// owed counts the deliveries that acked appends call for, less those made.
	owed int64
}

func (f *figures) gather() {
	for _, m := range f.machines {
		f.taken = m.take(f.taken[:0])
		for _, n := range f.taken {
			f.observe(n)
		}
	}
}

func (f *figures) observe(n note) {
	if n.due < f.measured {
		return
	}
	if n.op == history.Entry {
		if n.kind == history.Event {
			f.owed--
		}
		f.collector.Delivery(n.kind, n.due, n.got)
		return
	}
	record := history.Record{Op: n.op, Kind: history.Event, Outcome: history.Acked, Due: n.due, Sent: n.sent, Got: n.got}
	if n.failed {
		record.Outcome = history.Unknown
	} else {
		f.owed += n.audience
	}
	f.collector.Observe(&record)
}

func (f *figures) finish(result *Result) {
	f.gather()
	all := f.collector.Report(check.Result{})
	result.AppendsDue, result.AppendsAcked = all.AppendsDue, all.AppendsAcked
	result.Deliveries, result.Undelivered = all.Deliveries, max(f.owed, 0)
	result.AppendP50, result.P99s, result.LagP99 = all.AppendP50, all.P99s, all.LagP99
	result.LongestAppendWait, result.Events = all.LongestAppendWait, all.Events
	result.LeasesLost = f.leasesLost.Load()
	result.InstancesPerLookup = float64(f.found.Load()) / float64(max(f.lookups.Load(), 1))
}

// meter measures what the nodes and this process use in the measured time.
func (r *run) meter(ctx context.Context) (cost Cost) {
	cpu := func() (servers, clients time.Duration) {
		nodes := r.cluster.Usage()
		cost.ServerRSS = max(cost.ServerRSS, float64(nodes.RSS/1e6))
		own, _ := localcluster.ProcessUsage(os.Getpid()) // Zero where the operating system doesn't say.
		return nodes.CPU, own.CPU
	}
	r.clock.SleepUntil(ctx, r.measured)
	serversBefore, clientsBefore := cpu()
	for at := r.measured; at < r.end && r.clock.SleepUntil(ctx, min(at+time.Second, r.end)); at += time.Second {
		servers, clients := cpu()
		seconds := (r.clock.Now() - r.measured).Seconds()
		cost.ServerCores, cost.ClientCores = (servers-serversBefore).Seconds()/seconds, (clients-clientsBefore).Seconds()/seconds
	}
	return cost
}
