// Package report turns a history into figures: the waits, the cost, and what
// each event did to them.
//
// A Collector sees the same records as the checker, and hears from it what
// takes several records to know. A wait belongs to the moment when its request
// was due, so a stall can't hide by delaying the requests that would show it.
package report

import (
	"time"

	"github.com/harborline/tideline/lab/bench/check"
)

// NeverMs is the wait of a request that failed or was never answered.
const NeverMs = 1e9

// A Report is the result of a run. Its keys are explained in workloads/README.md.
type Report struct {
	Workload string  `json:"workload"`
	Scale    float64 `json:"scale"`
	Seed     uint64  `json:"seed"`
	// WarmupEnded is in the time of the findings, which counts from the start of the run.
	WarmupEnded float64 `json:"warmup_ended_s"`
	// Problems are the reasons, other than violations, why the run failed.
	Problems []string `json:"problems,omitempty"`
	// Unchecked lists the parts of the promises that this kind of run can't check.
	Unchecked []string `json:"unchecked,omitempty"`

	Violations int             `json:"violations"`
	ByClause   map[string]int  `json:"findings_by_clause"`
	Findings   []check.Finding `json:"findings,omitempty"`
	Checked    int             `json:"observations_checked"`
	TooOld     int             `json:"observations_too_old"`

	AppendsDue   int64 `json:"appends_due"`
	AppendsAcked int64 `json:"appends_acked"`
	// The steps are the executions' appends, which count in no figure of the other appends.
	StepsDue        int64          `json:"steps_due"`
	StepsAcked      int64          `json:"steps_acked"`
	LongestStepWait float64        `json:"longest_step_wait_ms"`
	Deliveries      int64          `json:"deliveries"`
	Undelivered     int64          `json:"undelivered"`
	Errors          map[string]int `json:"errors,omitempty"`

	// AppendsInCollections would have been calm, but fell due while the bench collected its own garbage.
	AppendsInCollections int64 `json:"appends_in_generator_collections"`

	AppendP50  float64 `json:"append_p50_ms"`
	AppendP999 float64 `json:"append_p999_ms"`
	P99s
	Parts
	LongestAppendWait   float64 `json:"longest_append_wait_ms"`
	LongestDeliveryWait float64 `json:"longest_delivery_wait_ms"`

	LiveLeasesLost   int     `json:"live_leases_lost"`
	LateHolders      int     `json:"live_leases_lost_by_late_holders"`
	LeaseWarnings    int     `json:"lease_warnings"`
	ExpiryLateMax    float64 `json:"expiry_late_max_ms"`
	ExpiryLateMaxAll float64 `json:"expiry_late_max_all_ms"`
	// DeadOfferedMax includes unheard instances that refill a list, and DeadOfferedAsHeardMax doesn't.
	DeadOfferedMax        float64 `json:"dead_offered_max_ms"`
	DeadOfferedAsHeardMax float64 `json:"dead_offered_as_heard_max_ms"`
	Marks                 int     `json:"marks"`
	LiveMarks             int     `json:"live_leases_marked"`
	Revivals              int     `json:"revivals"`
	Resyncs               int     `json:"resyncs"`
	NeedlessResyncs       int     `json:"needless_resyncs"`
	CalmEpochChanges      int     `json:"calm_epoch_changes"`
	// LateCalmEpochChanges leaves out the first minute, in which a new cluster finds its balance.
	LateCalmEpochChanges int `json:"calm_epoch_changes_after_first_minute"`
	// FalseAlarms is nil unless the nodes' logs could be read.
	FalseAlarms *int `json:"false_alarms,omitempty"`

	// Nodes has the addresses by index, which is the order of every list by writer.
	Nodes               []string `json:"nodes"`
	CalmAppendsByWriter []int    `json:"calm_appends_by_writer"`
	BusiestAgainstMean  float64  `json:"busiest_writer_against_mean"`

	ServerCores  float64 `json:"server_cores"`
	ClientCores  float64 `json:"client_cores"`
	CheckerCores float64 `json:"checker_cores"` // Part of ClientCores.
	ServerRSS    float64 `json:"server_rss_mb"`
	DiskPerByte  float64 `json:"disk_bytes_per_payload_byte"`
	BytesPacked  uint64  `json:"bytes_packed"`
	FsyncP99     float64 `json:"fsync_p99_ms"`
	LagP99       float64 `json:"generator_lag_p99_ms"`
	Machines
	// AllocationsPerAppend is the nodes', for all their work. It is 0 unless they were counted.
	AllocationsPerAppend float64 `json:"server_allocations_per_append,omitempty"`

	RecordsVerified uint64 `json:"records_verified,omitempty"`
	RecordsShort    uint64 `json:"records_short_of_copies,omitempty"`

	Stages *Stages `json:"stages,omitempty"`
	Work   []Work  `json:"node_work,omitempty"`

	Events  []Event  `json:"events"`
	Minutes []Minute `json:"minutes"`
	Seconds []Second `json:"seconds"`
}

// P99s are the 99th percentiles of the waits. One is 0 if nothing was measured.
type P99s struct {
	AppendP99           float64 `json:"append_p99_ms"`
	DeliveryP99         float64 `json:"delivery_p99_ms"`
	RegistryDeliveryP99 float64 `json:"registry_delivery_p99_ms"`
	RenewP99            float64 `json:"renew_p99_ms"`
	DiscoverP99         float64 `json:"discover_p99_ms"`
	ReplayP99           float64 `json:"replay_p99_ms"`
	FirstStepP99        float64 `json:"first_step_p99_ms"`
	StepP99             float64 `json:"step_p99_ms"`
}

// Parts say whose doing the appends' waits were.
type Parts struct {
	// GeneratorAppendP99 is from when an append was due until the generator got to it.
	GeneratorAppendP99 float64 `json:"generator_append_p99_ms"`
	// ClientAppendP99 is from then until its answer, so it includes the nodes' part.
	ClientAppendP99 float64 `json:"client_append_p99_ms"`
	// NodeAppendP99 is the same for the probe, a client that has nothing else to do.
	NodeAppendP99 float64 `json:"node_append_p99_ms"`
}

// An Event is what one of the workload's events did.
type Event struct {
	Do                string  `json:"do"`
	At                float64 `json:"at_s"`
	Detail            string  `json:"detail,omitempty"`
	LongestAppendWait float64 `json:"longest_append_wait_ms"`
	// LongestAppendDue is when that append fell due, counted like At.
	LongestAppendDue float64 `json:"longest_append_due_s"`
	// LongestDeliveryWait is of events and registry changes alike.
	LongestDeliveryWait float64  `json:"longest_delivery_wait_ms"`
	CaughtUp            *float64 `json:"caught_up_ms,omitempty"`
	P99s
	Parts
	SettledAppendP99   float64 `json:"settled_append_p99_ms"`
	SettledAgainstCalm float64 `json:"settled_p99_against_calm"`
	EpochChanges       int     `json:"epoch_changes"`

	Nodes []Struck `json:"nodes,omitempty"`
	Burst *Burst   `json:"burst,omitempty"`

	Failover *Failover `json:"failover,omitempty"`

	// Steps count from StruckAt, which is on the run's clock.
	Steps    []Step        `json:"steps,omitempty"`
	StruckAt time.Duration `json:"-"`
}

// Struck is what became of the work of a node that an event struck.
type Struck struct {
	Node int `json:"node"`
	// These count changes of writer while the event was in force.
	ShardsLost   int `json:"shards_lost"`
	ShardsGained int `json:"shards_gained"`
	ShardReturns int `json:"shard_returns"`
	// ShareBefore is the node's appends against the mean, just before the event.
	ShareBefore float64 `json:"share_before"`
	// ShareBack and ShareWatched count from the event's end. They are nil if the
	// node was gone for good, or the event lasted to the end of the run.
	ShareBack    *float64 `json:"share_back_ms,omitempty"`
	ShareWatched *float64 `json:"share_watched_ms,omitempty"`
}

// Burst is how the cluster bore a burst.
type Burst struct {
	EpochChanges    int     `json:"epoch_changes"`
	AckedRate       float64 `json:"acked_per_s"`
	BestSecond      int     `json:"best_second"`
	RateAgainstBest float64 `json:"rate_against_best_second"`
	// BacklogThrough counts from the burst's end, and CalmBack from then.
	BacklogThrough float64 `json:"backlog_through_ms"`
	CalmBack       float64 `json:"calm_back_ms"`
	// CalmP99 is what the waits had to come back to.
	CalmP99 float64 `json:"calm_p99_before_ms"`
}

// A Second is one second of the run. Waits belong to the second in which the append
// fell due, and acknowledgements to the one in which they arrived.
type Second struct {
	At                int     `json:"at_s"`
	AppendsDue        int     `json:"appends_due"`
	AppendsAcked      int     `json:"appends_acked"`
	Backlog           int     `json:"backlog"` // At its end.
	AppendP99         float64 `json:"append_p99_ms"`
	LongestAppendWait float64 `json:"longest_append_wait_ms"`
	EpochChanges      int     `json:"epoch_changes"`
	AppendsByWriter   []int   `json:"appends_by_writer"`
	// FirstFailure and LastFailure are when those of its appends that were not acked ended, if any did.
	FirstFailure float64 `json:"first_failure_s,omitempty"`
	LastFailure  float64 `json:"last_failure_s,omitempty"`
}

// A Minute is one minute of the run, calm or not. The last may be shorter.
type Minute struct {
	ServerCores float64 `json:"server_cores"`
	ServerRSS   float64 `json:"server_rss_mb"`
	Disk        float64 `json:"disk_mb"`
	P99s
}

// Failed reports whether the run broke a promise, or could not show that it kept them.
func (r *Report) Failed() bool { return r.Violations > 0 || len(r.Problems) > 0 }
