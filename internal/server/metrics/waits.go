package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/node"
)

// requestBuckets is how many of a histogram's buckets a request has, up to 8 s. Only deliveries wait for minutes.
const requestBuckets = 16

// waits gives what docs/monitoring.md needs to say why a cluster is slow.
func (s scrape) waits(m *node.Measures) {
	s.latencies(m.Latency)
	for _, link := range m.Links {
		of := series{s, "peer", link.Addr}
		of.counter("peer_packets", "TCP segments that this node has sent to a partner, for control and replication.", link.Sent)
		of.counter("peer_resent_packets", "Those of them that were lost, and sent again.", link.Resent)
		of.gauge("peer_round_trip_seconds", "How long a ping takes through that partner's turns, behind its replication.", link.RoundTrip.Seconds())
	}
	for kind, bytes := range m.BulkBytes {
		series{s, "kind", flow.Kind(kind).String()}.counter("bulk_bytes", "Old records and large state that this node has sent or fetched.", bytes)
	}
	s.gauge("bulk_waiting_pages", "Pages of those that wait, so that they don't delay other work.", float64(m.BulkWaiting))
	s.gauge("rationing", "Whether appends wait in the clients for credit.", oneIf(m.Rationing))
	s.gauge("spacing_seconds", "How long clients' requests, and their answers, are held back so that they share packets.", m.Spacing.Seconds())
}

func (s scrape) latencies(all *latency.Histograms) {
	type family struct {
		whole, byStage *prometheus.Desc
		buckets        int
	}
	requests := family{
		describe("request_seconds", "Time from reading a request to answering it, at the node that serves it. Estimated from a sample.", "op"),
		describe("request_stage_seconds", "That time in each stage.", "op", "stage"), requestBuckets,
	}
	deliveries := family{
		describe("delivery_seconds", "The age of a delivery's first event when it is sent. Estimated from a sample.", "op"),
		describe("delivery_stage_seconds", "That time in each stage.", "op", "stage"), latency.Buckets,
	}
	for op := range latency.Ops {
		f := requests
		if op.IsDelivery() {
			f = deliveries
		}
		s.histogram(f.whole, &all[op].Whole, f.buckets, op.String())
		for stage := range latency.Stages {
			if h := &all[op].ByStage[stage]; *h != (latency.Histogram{}) { // Most stages are not on the way of most kinds.
				s.histogram(f.byStage, h, f.buckets, op.String(), stage.String())
			}
		}
	}
}

func (s scrape) histogram(desc *prometheus.Desc, h *latency.Histogram, buckets int, labels ...string) {
	var count uint64
	upTo := make(map[float64]uint64, buckets)
	for i, n := range h.Counts {
		if count += n; i < buckets {
			upTo[latency.Bound(i).Seconds()] = count
		}
	}
	s <- prometheus.MustNewConstHistogram(desc, count, h.Seconds, upTo, labels...)
}
