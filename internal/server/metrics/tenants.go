package metrics

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/overview"
)

// hotSeries is how many of a node's busiest streams get a series. Each new name is one more for Prometheus to keep.
const hotSeries = 5

// A series writes the metrics that have one label's value.
type series struct {
	scrape
	label, value string
}

func (s series) gauge(name, help string, value float64) {
	s.scrape <- prometheus.MustNewConstMetric(describe(name, help, s.label), prometheus.GaugeValue, value, s.value)
}

func (s series) counter(name, help string, value uint64) {
	s.scrape <- prometheus.MustNewConstMetric(describe(name+"_total", help, s.label), prometheus.CounterValue, float64(value), s.value)
}

// namespaces labels by "prefix", since Kubernetes gives every target a label "namespace". The star keeps the default's label from being empty.
func (s scrape) namespaces(status *api.NodeStatus) {
	for _, n := range status.Namespaces.GetNamespaces() {
		of := series{s, "prefix", n.Prefix + "*"}
		of.gauge("namespace_used_bytes", "One copy of a namespace's retained events, in the shards that this node writes.", float64(n.UsedBytes))
		of.gauge("namespace_quota_bytes", "Its quota in the whole cluster, or 0.", float64(n.QuotaBytes))
		of.gauge("namespace_trims", "Whether it drops its oldest events at the quota, instead of refusing appends.", oneIf(n.WhenFull == api.WhenFull_TRIM))
		of.gauge("namespace_rate_limit", "The events that it may append each second in the whole cluster, or 0.", float64(n.Rate))
		of.counter("namespace_events", "Its events that this node has numbered.", n.AppendedEvents)
		of.counter("namespace_appended_bytes", "The size of those events.", n.AppendedBytes)
		of.counter("namespace_over_quota", "Its appends that this node has refused for the quota.", n.RefusedForQuota)
		of.counter("namespace_over_rate", "Its appends that this node has refused for the rate.", n.RefusedForRate)
	}
}

func (s scrape) hotStreams(status *api.NodeStatus) {
	for _, hot := range status.HotStreams[:min(len(status.HotStreams), hotSeries)] {
		if hot.EventsPerSecond < 1 {
			continue // Where each stream has a few events, every scrape would have new names.
		}
		of := series{s, "stream", hot.Stream}
		of.gauge("hot_stream_events_per_second", "The recent rate of one of the busiest streams that this node writes.", hot.EventsPerSecond)
		of.gauge("hot_stream_bytes_per_second", "The same in bytes.", hot.BytesPerSecond)
	}
}

func (s scrape) groups(status *api.NodeStatus) {
	for _, g := range status.Groups {
		of := series{s, "group", g.Group}
		of.gauge("group_members", "A consumer group's members.", float64(g.Members))
		of.gauge("group_lag_events", "Its events that have not been acknowledged, in the shards that this node writes.", float64(g.Lag.Events))
		of.gauge("group_unread_records", "Records of those shards that it has yet to look at.", float64(g.Lag.UnreadRecords))
		of.gauge("group_lag_seconds", "The age of the oldest such event, at most.", g.Lag.Age(time.Now()).Seconds())
		of.gauge("group_running_streams", "Its streams whose next event a handler has.", float64(g.Lag.RunningStreams))
		of.gauge("group_waiting_streams", "Its streams that a member with a free slot could begin.", float64(g.Lag.WaitingStreams))
		of.gauge("group_running_seconds", "The longest that one of its handlers has had its event.", float64(g.Lag.RunningMs)/1000)
		of.gauge("group_waiting_seconds", "The longest that one of its events waits or fails, without the time of a handler that is still running.", float64(g.Lag.WaitingMs)/1000)
		of.gauge("group_failing_streams", "Its streams whose next event has failed.", float64(g.Lag.FailingStreams))
		of.gauge("group_parked_events", "Its events that have been set aside.", float64(g.Lag.Parked))
		of.gauge("group_gaps", "How often events may have been gone before it got to them.", float64(g.Lag.Gaps))
	}
}

// problems gives every kind a series, so that a missing one means a broken scrape.
func (s scrape) problems(status *api.NodeStatus) {
	found := slices.Concat(status.Findings, overview.MapProblems(status))
	desc := describe("problem", "Whether this node finds a problem of a kind.", "kind", "severity")
	for _, kind := range api.ProblemKinds {
		has := slices.ContainsFunc(found, func(p *api.Problem) bool { return p.Kind == kind.Name })
		s <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, oneIf(has), kind.Name, kind.Severity)
	}
}

func (s scrape) expiries(status *api.NodeStatus, certificateEnds func() time.Time) {
	certificate, token := math.Inf(1), math.Inf(1)
	if certificateEnds != nil {
		certificate = float64(certificateEnds().Unix())
	}
	if status.NextTokenExpiryMs != 0 {
		token = float64(status.NextTokenExpiryMs) / 1000
	}
	s.gauge("certificate_end_timestamp_seconds", "When this node's certificate or its authority's ends, or +Inf.", certificate)
	s.gauge("token_expiry_timestamp_seconds", "When the next token expires, or +Inf.", token)
	s.gauge("clock_skew_seconds", "How far this machine's clock is ahead of the median of the members' clocks.", float64(status.ClockSkewMs)/1000)
}
