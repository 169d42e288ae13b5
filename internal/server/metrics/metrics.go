// Package metrics presents one node to Prometheus.
//
// Nothing here is touched by a request. The node and its disk keep plain counters,
// and a scrape asks for them and translates. Only namespaces, groups and the few busiest
// streams have series of their own (tenants.go), so their number doesn't grow with the data.
package metrics

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/overview"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/node"
	"github.com/harborline/tideline/internal/server/stall"
	"github.com/harborline/tideline/internal/server/storage"
)

// statusTimeout is how long the node gets to answer before the scrape fails.
const statusTimeout = 5 * time.Second

// A Source is the node that is measured. Any goroutine may call its functions.
type Source struct {
	Status   func(context.Context) (*api.NodeStatus, error)
	Measures func(context.Context) (*node.Measures, error)
	Disk     func() storage.Stats
	// LimitHits is guard.Guard.Hits.
	LimitHits func() map[string]uint64
	Stalls    *stall.Log
	// SocketThreads is poller.Poller.SocketThreads.
	SocketThreads func() int
	// CertificateEnds is nil without TLS.
	CertificateEnds func() time.Time
}

// Handler serves the node's metrics, with those of its process and of Go.
func Handler(source Source) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{source})
	prometheus.WrapRegistererWithPrefix("tideline_", registry).MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

type collector struct{ Source }

// Describe says nothing, which lets Collect describe each metric where it is read.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, err := c.Status(ctx)
	var measures *node.Measures
	if err == nil {
		measures, err = c.Measures(ctx)
	}
	if err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	s := scrape(out)
	s.health(status)
	s.archive(status.Archive)
	s.faults(status)
	s.shards(status)
	s.work(status)
	s.problems(status)
	s.expiries(status, c.CertificateEnds)
	s.namespaces(status)
	s.hotStreams(status)
	s.groups(status)
	s.commitWaits(status)
	s.waits(measures)
	s.disk(status, c.Disk())
	s.limits(c.LimitHits())
	s.stalls(c.Stalls)
	s.gauge("socket_threads", "Threads that serve clients' connections, besides the protocol's own.", float64(c.SocketThreads()))
}

type scrape chan<- prometheus.Metric

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tideline_"+name, help, labels, nil)
}

func (s scrape) gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(describe(name, help), prometheus.GaugeValue, value)
}

func (s scrape) counter(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(describe(name+"_total", help), prometheus.CounterValue, value)
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (s scrape) health(status *api.NodeStatus) {
	var unreachable float64
	for _, m := range status.Members {
		unreachable += oneIf(!m.Reachable)
	}
	s.gauge("ready", "Whether this node is a member, has the map and can reach the epoch store.", oneIf(status.Ready))
	s.gauge("incomplete", "Whether this node may lack history that its peers can give it, so that /readyz fails.", oneIf(status.Incomplete != ""))
	s.gauge("disk_oldest_check_seconds", "The longest that anything on the disk has gone since it was written or checked for damage.", float64(status.OldestCheckMs)/1000)
	s.gauge("disk_scrub_period_seconds", "How long it may go.", float64(status.ScrubPeriodMs)/1000)
	s.gauge("refusing_at_limit", "Whether this node is at --max-bytes, and events are refused since it may drop none early.", oneIf(status.RefusingAtLimit))
	s.gauge("problems", "Problems that this node lists in `tideline status`.", float64(len(status.Problems)))
	s.gauge("members", "Members in this node's map.", float64(len(status.Members)))
	s.gauge("members_unreachable", "Members that this node can't hear.", unreachable)
	s.gauge("epoch_store_leader", "Whether this node leads the epoch store.", oneIf(status.Leader == status.Address))
	voters := overview.Voters(status)
	s.gauge("voters", "Voters of the epoch store in this node's map.", float64(len(voters)))
	s.gauge("voters_short_of_zones", "Whether those voters are in fewer zones than the cluster could give.", oneIf(overview.ZonesOf(status).Crowded(voters)))
	s.gauge("overloaded", "Whether most of the nodes that this one works with are short of CPU, network or disk time.", oneIf(status.Overloaded))
	s.gauge("map_version", "The version of this node's map.", float64(status.MapVersion))
	s.gauge("expiry_held", "Whether a shard that this node writes holds expiry, or may list dead instances.", oneIf(status.ExpiryHeld))
	why := describe("expiry_held_reason", "Whether expiry is on hold for this reason.", "reason")
	for _, reason := range api.HoldReasons {
		s <- prometheus.MustNewConstMetric(why, prometheus.GaugeValue, oneIf(status.ExpiryHeldReason == string(reason)), string(reason))
	}
}

// faults gives a member that is well the fault "none", so that a missing series means a broken scrape.
func (s scrape) faults(status *api.NodeStatus) {
	fault := describe("member_fault_seconds", "How long this node has found a member at fault, and what is wrong now.", "member", "fault")
	probation := describe("member_probation_seconds", "How much longer a member must be well to write its shards again.", "member")
	for _, m := range status.Members {
		s <- prometheus.MustNewConstMetric(fault, prometheus.GaugeValue, float64(m.FaultMs)/1000, m.Address, cmp.Or(m.Fault, "none"))
		if m.ProbationMs > 0 {
			s <- prometheus.MustNewConstMetric(probation, prometheus.GaugeValue, float64(m.ProbationMs)/1000, m.Address)
		}
	}
}

func (s scrape) limits(hits map[string]uint64) {
	desc := describe("limit_hits_total", "Times that a caller was refused or evicted because a budget was used up.", "resource")
	for resource, count := range hits {
		s <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(count), resource)
	}
}

func (s scrape) stalls(log *stall.Log) {
	count := describe("stalls_total", "Times that a sync or one of the node's threads kept others waiting for "+stall.Shortest.String()+" or more.", "cause")
	seconds := describe("stall_seconds_total", "How long those stalls lasted.", "cause")
	for _, cause := range stall.Causes {
		total := log.Total(cause)
		s <- prometheus.MustNewConstMetric(count, prometheus.CounterValue, float64(total.Count), string(cause))
		s <- prometheus.MustNewConstMetric(seconds, prometheus.CounterValue, total.Time.Seconds(), string(cause))
	}
}

// shards leaves the state of each shard to its writer, so that those gauges add up over the nodes.
func (s scrape) shards(status *api.NodeStatus) {
	zones := overview.ZonesOf(status)
	var serving, moving, shortOfReplicas, shortOfZones, epochs float64
	for _, shard := range status.Shards {
		epochs += float64(overview.OpenSegment(shard).GetEpoch())
		serving += oneIf(shard.Serving)
		moving += oneIf(shard.Moving && !shard.Serving && overview.Writer(shard) == status.Address)
		if shard.Serving && !shard.Moving {
			ofReplicas, ofZones := zones.Shortage(shard.InSync)
			shortOfReplicas += oneIf(ofReplicas)
			shortOfZones += oneIf(ofZones)
		}
	}
	s.gauge("behind_seconds", "This node has synced every write that was acknowledged over so long ago, of the shards that it is a home of. +Inf while that is unknown.",
		overview.SecondsBehind(status))
	s.gauge("shards", "Shards in the cluster.", float64(len(status.Shards)))
	s.gauge("shards_serving", "Shards for which this node is the writer and can commit.", serving)
	s.gauge("shards_moving", "Shards that this node writes, but isn't serving during a planned change of epoch.", moving)
	s.gauge("shards_short_of_replicas", "Shards that this node serves with fewer than three replicas that are taking records.", shortOfReplicas)
	s.gauge("shards_short_of_zones", "Shards that this node serves with replicas in fewer zones than the cluster could give.", shortOfZones)
	s.gauge("epochs", "The sum of all shards' epochs. It rises by one with each change of epoch in the cluster, and jumps when all nodes restart.", epochs)
	s.gauge("repair_backlog", "Records that this node has yet to copy.", float64(status.RepairBacklog))
	s.gauge("repair_shards", "Shards of which this node lacks records or a checkpoint.", float64(status.RepairShards))
	s.gauge("repair_bytes_per_second", "How fast repair has lately copied to this node, while it has a backlog.", float64(status.RepairBytesPerSecond))
	s.gauge("repair_left_seconds", "How long the backlog takes at that rate, or 0 if there is none or the rate is unknown.", float64(status.RepairLeftMs)/1000)
	for _, limit := range api.RepairLimits {
		series{s, "limit", limit}.gauge("repair_limited", "1 for what repair has lately waited for most.", oneIf(status.RepairLimitedBy == limit))
	}
	s.gauge("losses", "Ranges of records of which this node has found no copy anywhere.", float64(len(status.Losses)))
}

var workCounters = map[string]string{
	"events":   "Events that this node has numbered as a writer.",
	"renewals": "Renewals that this node has taken.",
	"expiries": "Leases that this node has expired.",
	"marks":    "Leases that this node has marked unheard.",
	"revivals": "Unheard leases that this node has revived.",
	"lookups":  "Look-ups that this node has taken, one for each shard asked.",
	"scans":    "Pages of the log that clients have asked this node for.",

	"timers_fired": "Timers whose events this node has numbered.",
}

func (s scrape) work(status *api.NodeStatus) {
	s.gauge("sessions", "Open sessions of clients.", float64(status.Sessions))
	s.gauge("subscriptions", "Open watches, one for each shard watched.", float64(status.Subscriptions))
	s.gauge("leases", "Leases whose timers this node keeps.", float64(status.Leases))
	s.gauge("leases_unheard", "Those of them that are marked unheard.", float64(status.UnheardLeases))
	s.gauge("timers_pending", "Clients' timers in the shards that this node writes.", float64(status.Timers.GetPending()))
	s.gauge("timers_overdue", "Those of them that have been due for over a second.", float64(status.Timers.GetOverdue()))
	s.gauge("timers_overdue_seconds", "How long the oldest of those has been due.", float64(status.Timers.GetOverdueMs())/1000)
	for name, help := range workCounters {
		s.counter(name, help, float64(status.Counters[name]))
	}

	// Every branch is listed from the start, or a rate would miss its first count.
	branches := make(map[string]uint64)
	for _, branch := range coverage.All {
		branches[string(branch)] = 0
	}
	maps.Copy(branches, status.Counters)
	desc := describe("branches_total", "Times that the protocol took a rare branch.", "branch")
	for name, n := range branches {
		if workCounters[name] == "" {
			s <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n), name)
		}
	}
}

func (s scrape) commitWaits(status *api.NodeStatus) {
	var count uint64
	upTo := make(map[float64]uint64)
	for i, n := range status.CommitWaits {
		if count += n; i < api.CommitWaitBuckets-1 {
			upTo[(api.FirstCommitWait << i).Seconds()] = count
		}
	}
	desc := describe("commit_wait_seconds", "Time from numbering a write until two replicas have synced it, for one write in each 10 ms.")
	s <- prometheus.MustNewConstHistogram(desc, count, float64(status.CommitWaitUs)/1e6, upTo)
}

func (s scrape) disk(status *api.NodeStatus, stats storage.Stats) {
	s.gauge("disk_bytes", "The size of this node's data.", float64(status.DiskBytes))
	s.gauge("disk_full", "Whether the disk is nearly full, so that its shards move away, or refuse events if too few nodes have room.", oneIf(status.DiskFull))
	s.counter("disk_syncs", "Batches that were written and synced to the log.", float64(stats.Syncs))
	s.counter("disk_sync_seconds", "Time spent writing and syncing those batches.", stats.SyncTime.Seconds())
	s.counter("disk_written_bytes", "The size of those batches.", float64(stats.WrittenBytes))
	s.counter("disk_scrubbed_bytes", "Bytes that were read back to check their checksums.", float64(stats.ScrubbedBytes))
	s.counter("disk_packed_bytes", "The size of the records that were moved from the log into packs.", float64(stats.PackedBytes))
	s.gauge("disk_unpacked_bytes", "The size of the closed log files that wait to be packed.", float64(stats.UnpackedBytes))
	s.counter("disk_damage", "Times that a file was found damaged.", float64(stats.Damage))
}
