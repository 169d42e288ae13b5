// Package latency tells an operator where the time of requests and deliveries goes.
//
// A Meter follows a sample of the requests through their stages (trace.go), and adds each to histograms when it
// is answered. The sample is every request while they are few, and a bounded number a second beyond that
// (sampler.go). It logs the slowest (slowlog.go), and whoever reads much history (readers.go).
//
// It runs in the node's turns, allocates nothing for a request, and changes nothing that the node decides.
// A nil Meter measures nothing.
package latency

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// An Op is a kind of request or of delivery.
type Op uint8

// The kinds of request, and then those of delivery, whose time begins when their event is numbered.
const (
	Append Op = iota
	// Register is any change to the registry, Put one to a value or a cursor, and Change any other write.
	Register
	Put
	Change
	Renew
	// Discover looks up instances, Get values or cursors, and Lookup anything else.
	Discover
	Get
	Lookup
	// Read is one page of history.
	Read
	// Subscribe is for one shard, and lasts until the first answer.
	Subscribe

	// Watch is a batch for a watcher that is current, and CatchUp a page for one that is behind.
	Watch
	CatchUp
	// Group is an attempt to have a group's member handle an event that has not failed.
	Group
	Ops
)

var opNames = [Ops]string{
	Append: "append", Register: "register", Put: "put", Change: "change", Renew: "renew", Discover: "discover", Get: "get",
	Lookup: "lookup", Read: "read", Subscribe: "subscribe", Watch: "watch", CatchUp: "catch_up", Group: "group",
}

func (op Op) String() string { return opNames[op] }

// IsDelivery is false for a kind of request.
func (op Op) IsDelivery() bool { return op >= Watch }

// classify returns a request's kind, the name that it is about, and the stage in which a shard begins to serve it.
// The kind is Ops for a request that is not timed. A hedge, a standby and a group's seat are meant to wait, and a bundle has many answers.
func classify(r *api.Request) (op Op, name string, first Stage) {
	switch w := r.Write; {
	case r.Hedge:
	case w != nil && len(w.Events) > 0:
		return Append, w.Name, Admission
	case w != nil && (w.Register != nil || w.Update != nil || w.Deregister != nil):
		return Register, w.Name, Admission
	case w != nil && w.Cursor != nil:
		return Put, w.Name, Admission
	case w != nil:
		return Change, w.Name, Admission
	case r.Renew != nil:
		return Renew, r.Renew.Service, Confirm
	case r.Scan != nil:
		return Read, r.Scan.Filter.GetName(), History
	case r.Subscribe != nil && !r.Subscribe.Standby && len(r.Subscribe.Parts) == 0 && r.Subscribe.Filter.GetKind() != api.Filter_GROUP:
		return Subscribe, r.Subscribe.Filter.GetName(), Confirm
	case r.Lookup != nil:
		return classifyLookup(r.Lookup), r.Lookup.Filter.GetName(), Confirm
	}
	return Ops, "", 0
}

func classifyLookup(l *api.Lookup) Op {
	switch kind := l.Filter.GetKind(); {
	case l.Command != nil:
	case kind == api.Filter_SERVICE, kind == api.Filter_PREFIX:
		return Discover
	case kind == api.Filter_CURSOR, kind == api.Filter_STATE_PREFIX:
		return Get
	}
	return Lookup
}

// A Stage is what a request or a delivery waits for. The stages of one add up to its whole time.
type Stage uint8

// The stages, in the order in which they are passed.
const (
	// Queue lasts from when the node has read a request until a turn takes it.
	Queue Stage = iota
	// Parked is the wait for a change of epoch or a backup's cut.
	Parked
	// Admission lasts until a write is numbered. A conditional one may wait for a read, and a retry for its first attempt.
	Admission
	// Disk lasts until the writer has synced the write, or until the commit if both followers are sooner.
	Disk
	// Replication is the rest of the wait for the commit: for the first follower's acknowledgement.
	Replication
	// Apply lasts from the commit until the answer.
	Apply
	// Confirm is the wait for another replica's word that this one is current, and the look-up that follows.
	Confirm
	// History is the reading of a page from memory, a disk, a peer or the archive, with any confirmation.
	History
	// Paced is the page's wait for the budget of bulk flows.
	Paced
	// Commit lasts from an event's time until this node has applied it, and Batch from then until it is sent to a watcher.
	Commit
	Batch
	Stages
)

var stageNames = [Stages]string{
	Queue: "queue", Parked: "parked", Admission: "admission", Disk: "disk", Replication: "replication", Apply: "apply",
	Confirm: "confirm", History: "history", Paced: "paced", Commit: "commit", Batch: "batch",
}

func (s Stage) String() string { return stageNames[s] }

// Buckets is how many a Histogram has with a bound. The highest is 17 minutes.
const Buckets = 23

// Bound returns the longest time that a bucket counts.
func Bound(bucket int) time.Duration { return timing.FirstBucket << bucket }

// A Histogram counts each sample as all the requests that it stands for.
type Histogram struct {
	// Counts is not cumulative. The last is for times beyond every bound.
	Counts [Buckets + 1]uint64
	// Seconds is their sum.
	Seconds float64
}

func (h *Histogram) add(d time.Duration, weight Weight) {
	d = max(d, 0)
	h.Counts[min(bits.Len64(uint64(max(d-1, 0)/timing.FirstBucket)), Buckets)] += uint64(weight)
	h.Seconds += d.Seconds() * float64(weight)
}

// Histograms has all that a node has timed since it started. A stage counts only what has passed through it.
type Histograms [Ops]struct {
	Whole   Histogram
	ByStage [Stages]Histogram
}

// World is what a Meter needs of its node.
type World struct {
	Now       func() time.Duration
	TimeOfDay func() time.Time
	// Arrived, if set, returns when the node read the input that it is handling, or 0.
	Arrived func() time.Duration
	// TenantName returns a tenant's name for the log.
	TenantName func(access.Tenant) string
	// Log, if set, takes attributes as slog does.
	Log func(message string, attributes ...any)
}

// A Meter times one node's requests and deliveries.
type Meter struct {
	world    World
	samplers [Ops]sampler
	// random is the Meter's own, so that it draws none of the node's numbers.
	random     rand.PCG
	histograms Histograms
	traces
	slow    [Watch]slowLog
	readers readers
}

// New returns a Meter that has timed nothing.
func New(w World) *Meter {
	if w.Log == nil {
		w.Log = func(string, ...any) {}
	}
	return &Meter{world: w}
}

// Histograms returns a copy.
func (m *Meter) Histograms() *Histograms { return new(m.histograms) }

// Sweep must be called about once in each timing.Sweep.
func (m *Meter) Sweep(now time.Duration) {
	for op := range m.samplers {
		m.samplers[op].adapt(&m.random)
	}
	m.dropTraces(now)
	for op := range m.slow {
		m.logSlow(Op(op), now)
	}
	m.logReaders(now)
}

// attributes are those of a line in the log that say whose work it is about.
func (m *Meter) attributes(op Op, name []byte, tenant access.Tenant) []any {
	all := []any{"op", op.String(), "name", string(name)}
	if tenant != access.NoTenant {
		all = append(all, "tenant", m.world.TenantName(tenant))
	}
	return all
}
