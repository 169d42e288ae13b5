package play

import (
	"fmt"
	"time"

	"github.com/harborline/tideline/lab/bench/report"
)

// HoldingP99 is the longest p99 of a system that holds its load.
const HoldingP99 = 100 * time.Millisecond

// A Result is the figures of one run. Those that `tideline bench` also has mean
// the same here: percentiles leave out each event and the 10 s after it.
type Result struct {
	System     string  `json:"system"`
	Scale      float64 `json:"scale"`
	AppendRate float64 `json:"appends_per_s"`
	// GaveUp says why the run was cut short. Then it has no figures.
	GaveUp string `json:"gave_up,omitempty"`

	AppendsDue   int64 `json:"appends_due"`
	AppendsAcked int64 `json:"appends_acked"`
	Deliveries   int64 `json:"deliveries"`
	Undelivered  int64 `json:"undelivered"`
	LeasesLost   int64 `json:"live_leases_lost"`
	// InstancesPerLookup, like Deliveries, shows that all systems did the same work.
	InstancesPerLookup float64 `json:"instances_per_lookup"`

	AppendP50 float64 `json:"append_p50_ms"`
	report.P99s
	LongestAppendWait float64 `json:"longest_append_wait_ms"`
	LagP99            float64 `json:"generator_lag_p99_ms"`
	Cost

	Events []report.Event `json:"events,omitempty"`
}

// Cost is what a run used: the mean of the cores, and the peak of the nodes' memory.
type Cost struct {
	ServerCores float64 `json:"server_cores"`
	ServerRSS   float64 `json:"server_rss_mb"`
	ClientCores float64 `json:"client_cores"`
}

// Shortfall says why the system did not hold the load, or is empty if it did.
func (r *Result) Shortfall() string {
	switch {
	case r.GaveUp != "":
		return r.GaveUp
	case r.AppendsAcked < r.AppendsDue:
		return fmt.Sprintf("%d appends not acked", r.AppendsDue-r.AppendsAcked)
	case r.LeasesLost > 0:
		return fmt.Sprintf("%d leases lost", r.LeasesLost)
	case r.Undelivered > 0:
		return fmt.Sprintf("%d deliveries missing", r.Undelivered)
	}
	p99 := max(r.AppendP99, r.DeliveryP99, r.RegistryDeliveryP99, r.RenewP99, r.DiscoverP99)
	if p99 > float64(HoldingP99.Milliseconds()) {
		return "a p99 of " + report.Wait(p99)
	}
	return ""
}
