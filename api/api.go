// Package api is Tideline's wire contract: the messages generated from the
// .proto files beside it, and the few rules that clients and nodes must share.
package api

import (
	"fmt"
	"math/bits"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// Version is the version of the session protocol.
const Version = 2

// A ClusterVersion says which records, commands and messages a cluster's nodes may write. It lets
// them be upgraded one at a time: a new binary keeps to the old formats until all members have it.
type ClusterVersion uint32

const (
	// FirstClusterVersion is that of a cluster from before there were versions.
	FirstClusterVersion ClusterVersion = 1
	// ClusterVersionHeaders gives events a time and headers.
	ClusterVersionHeaders ClusterVersion = 2
	// ClusterVersionCertain has the records and commands that keep a guess or a late request from destroying data.
	ClusterVersionCertain ClusterVersion = 3
	// ClusterVersion4 has the records, commands and messages that release 0.4.0 doesn't know.
	ClusterVersion4 ClusterVersion = 4
	// ClusterVersion5 has those that release 0.5.0 doesn't know.
	ClusterVersion5 ClusterVersion = 5
	// OldestClusterVersion is the oldest at which this release serves. A node raises an older cluster to it.
	OldestClusterVersion = ClusterVersionCertain
	// NewestClusterVersion is the newest that this release knows, at which it founds a cluster.
	NewestClusterVersion = ClusterVersion5
)

// Limits on what a client may send.
const (
	MaxNameBytes         = 255
	DefaultMaxEventBytes = 1 << 20
	// MaxBatchBytes bounds the payloads of one write, and so the event limit too.
	MaxBatchBytes  = 4 << 20
	MaxBatchEvents = 1000
	// MaxInstanceBytes bounds an encoded registration, and a saved cursor.
	MaxInstanceBytes = 64 << 10
	// MaxShardStateBytes bounds the live registrations and saved cursors of one shard. Each counts as
	// its size and StateEntryBytes more. A node may be given a lower limit, down to MinShardStateBytes.
	MaxShardStateBytes = 256 << 20
	MinShardStateBytes = 32 << 20
	StateEntryBytes    = 512
	// MaxShardFenceBytes bounds the fences of one shard. Each counts as its two names and FenceBytes more.
	MaxShardFenceBytes = 16 << 20
	FenceBytes         = 128
	// MaxAbove is the highest number that an operator may have offsets and incarnations go on above.
	MaxAbove = 1 << 60
	// MaxWritesInFlight is how far a write's sequence may run ahead of its floor.
	MaxWritesInFlight = 4096
	MinTTL            = time.Second
	MaxTTL            = 24 * time.Hour
	MaxLinger         = 24 * time.Hour
)

// Limits on idempotency keys.
const (
	MaxKeyBytes = 255
	// KeyLifetime is the least time for which a key is kept after its write is committed.
	KeyLifetime = 2 * time.Minute
	// KeysKeptFor is longer, since a repeat that is made in time may queue behind appends that wait for room.
	KeysKeptFor = KeyLifetime + 30*time.Second
	// MaxShardKeys bounds the keys that one shard keeps, but for a sixteenth more that only
	// registrations may use. One token gets at most half. A node may be given a higher limit.
	MaxShardKeys = 2_000_000
)

// MaxReadLastBytes bounds the payloads in an answer of the public service's ReadLast.
const MaxReadLastBytes = 16 << 20

// MaxShards is the most that a cluster can have. It also bounds what a node's
// routes can make a client allocate.
const MaxShards = 1 << 16

// ProgressInterval is how often a subscription gets a progress mark.
const ProgressInterval = 2 * time.Second

// SubscriptionBytes is what a subscription to one shard counts for in its token's budget
// of memory on a node, and ScanBytes is the same for a read of the log while it is under way.
const (
	SubscriptionBytes = 2 << 10
	ScanBytes         = 2 << 20
)

// The public service's pipelines.
const (
	// MaxManyRequests bounds the appends or renewals in one message.
	MaxManyRequests = 1000
	// MinProducerBytes keeps callers from naming a producer so that two would meet by chance.
	MinProducerBytes = 16
	// MarkInterval is how often a pipeline of appends is sent a new mark.
	MarkInterval = 5 * time.Second
	// PulseInterval is the longest that a pipeline goes without a message from the node.
	PulseInterval = 100 * time.Millisecond
	// PulseTimeout is the silence after which a caller should move to another node.
	PulseTimeout = 4 * PulseInterval
	// PipelineLapse is the silence after which the node itself ends a pipeline.
	PipelineLapse = 5 * time.Second
)

// ShardOf returns the shard of a stream, service or saved cursor.
func ShardOf(name string, shards int) uint32 {
	return uint32(xxhash.Sum64String(name) % uint64(shards))
}

// CheckName explains what is wrong with a name; what is "stream", "service" and so on.
func CheckName(what, name string) error {
	if name == "" || len(name) > MaxNameBytes {
		return fmt.Errorf("%s name has %d bytes: use 1 to %d", what, len(name), MaxNameBytes)
	}
	for _, r := range name {
		if '!' <= r && r <= '~' {
			continue
		}
		if r == utf8.RuneError || unicode.IsSpace(r) || unicode.IsControl(r) {
			return fmt.Errorf("%s name %q: use UTF-8 without spaces or control characters", what, name)
		}
	}
	return nil
}

// CheckPrefix explains what is wrong with the prefix of a namespace or a group, which may be empty.
// Lists show one with a star at its end. Taken as it is, that would match no stream, and nobody would be told.
func CheckPrefix(prefix string) error {
	switch {
	case prefix == "":
		return nil
	case strings.HasSuffix(prefix, "*"):
		return fmt.Errorf("%q is a prefix, and no pattern: leave out the *", prefix)
	case strings.HasPrefix(prefix, "\ufeff"):
		return fmt.Errorf("the prefix %q begins with a byte order mark", prefix)
	}
	return CheckName("prefix", prefix)
}

// Cost is the credit that a subscription spends on e.
func (e *Entry) Cost() int { return len(e.Name) + len(e.Data) + len(e.Headers) + 32 }

// WriteOverhead is what a write costs beside its events. It stands for a node's work on it.
const WriteOverhead = 256

// Cost is the credit that a client spends on w. See Want.
func (w *Write) Cost() int {
	cost := WriteOverhead
	for _, event := range w.Events {
		cost += len(event) + len(w.Headers)
	}
	return cost
}

// IsOrderedWithWrites reports whether r must not overtake the writes that were sent before it.
func (r *Request) IsOrderedWithWrites() bool {
	return r.Write != nil || r.Want != nil || r.Offer != nil
}

// IsFlowControl reports whether r is a subscription's credit or cancellation, which gets no answer.
func (r *Request) IsFlowControl() bool {
	return r.Cancel || r.Credit > 0 || len(r.DropParts) > 0 || len(r.Acks) > 0
}

// These follow a state machine's name, in the operations by which a backup reads it and a restore writes it.
const (
	ExportSuffix = ".export"
	ImportSuffix = ".import"
)

// ValuesMachine is the state machine that has the values, among which are the saved cursors.
const ValuesMachine = "cursors"

// SessionPreamble opens a session's connection.
const SessionPreamble = "TLCLIENT"

// Limits on one message of a session. A request has room for more than the
// largest write, so that the node itself can say what is too large.
const (
	MaxRequestBytes  = 2 * MaxBatchBytes
	MaxResponseBytes = 1 << 30
)

// ClusterHeader is the gRPC metadata with the ClusterName of the only cluster that may serve a call.
const ClusterHeader = "tideline-cluster"

// ClusterName returns a cluster's id as gRPC callers have it.
func ClusterName(id uint64) string { return fmt.Sprintf("%016x", id) }

// HistoryHeader is the gRPC metadata or HTTP header in which an answer names its history, and a call the latest that
// its caller has seen. See ONE HISTORY in tideline.proto.
const HistoryHeader = "tideline-history"

// ResumeTrailer is the gRPC trailer with the cursor from which to go on after a gap.
const ResumeTrailer = "tideline-resume"

// UnknownStaleness is the staleness_us, over a century, of a progress mark for
// a subscription that is still catching up.
const UnknownStaleness = 1 << 52

// Micros returns a staleness in microseconds, rounded up so that it stays a bound.
func Micros(staleness time.Duration) uint64 {
	return min(uint64(staleness/time.Microsecond)+1, UnknownStaleness)
}

// Commit waits are counted in buckets whose upper bounds double, from
// FirstCommitWait. The last bucket has no bound.
const (
	CommitWaitBuckets = 17
	FirstCommitWait   = 125 * time.Microsecond
)

// CommitWaitBucket returns the bucket that counts a wait.
func CommitWaitBucket(wait time.Duration) int {
	return min(bits.Len64(uint64(max(wait-1, 0)/FirstCommitWait)), CommitWaitBuckets-1)
}

// TooManyWatches is the message of a subscription that is DENIED for its token's budget, and not its rights.
const TooManyWatches = "the token has too many watches on this node"

// InstanceBytes returns what counts against MaxInstanceBytes. It leaves out what an
// update or the cluster adds, so that an instance that could be registered can be drained.
func InstanceBytes(in *Instance) int {
	return in.SizeVT() - (&Instance{Incarnation: in.Incarnation, Revision: in.Revision, Draining: in.Draining, Drained: in.Drained, LingerMs: in.LingerMs}).SizeVT()
}
