package node

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/disk"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// DefaultShards is how many shards a new cluster has.
const DefaultShards = 256

// defaultRememberedWrites has no flag: replicas forget as they apply records, and must all forget the same.
const defaultRememberedWrites = 16 * api.MaxWritesInFlight

// MostKeys is the most for Tuning.MaxKeys.
const MostKeys = 4 * api.MaxShardKeys

// largestCheckpoint bounds a shard's checkpoint: its registry, its remembered writes,
// its idempotency keys and a few numbers. A replica with a new disk can get the state in no
// other way, so the declaration below fails to compile unless a peer can send that much.
// It leaves out the epoch index, which only retention bounds. What is left over holds about 10 million epochs.
const largestCheckpoint = api.MaxShardStateBytes + defaultRememberedWrites*dedup.MaxDedupBytes +
	(MostKeys+MostKeys/dedup.RegistrationReserve)*dedup.MaxSavedKeyBytes + 1<<10

const _ = uint(peer.MaxCheckpointBytes - largestCheckpoint)

// Config is how a node was started. Zero fields take defaults.
type Config struct {
	// Addr is the address that others reach the node at.
	Addr string
	Zone string
	// Join lists some of the cluster's nodes, which a node without a map asks for one.
	Join []string

	// Shards, Retention and MaxEventBytes are used only to found a cluster.
	// Any that is set and differs from the map is reported as a problem.
	Shards        int
	Retention     time.Duration
	MaxEventBytes int

	// Local and PackAfter are as in history.ArchiveConfig.
	Local, PackAfter time.Duration

	Tuning Tuning
}

// Tuning holds a node's timeouts and limits. Most only trade time and memory, but some
// change answers: AwayAfter decides when leases expire in a doubt, DedupEntries and
// KeyLifetime which retries are recognized, and MaxKeys and PendingBytes which writes are refused.
type Tuning struct {
	// GroupWindow is in place of api.GroupWindow.
	GroupWindow int
	// Suspicion is the shortest silence after which a node is suspected. The timeout
	// grows from there while nodes are late. If it is 0, a node that takes appends is suspected sooner than the default.
	Suspicion time.Duration
	// AwayAfter is how long a node may be down before others take over its history. It
	// also limits how long a writer that doubts that holders can reach it keeps their leases.
	AwayAfter time.Duration
	// ScrubPeriod is how soon damage that no read meets must be found. The default follows the retention.
	ScrubPeriod time.Duration
	// MaxStateBytes is in place of api.MaxShardStateBytes, for the shards that the node writes.
	MaxStateBytes int
	// WriterZones is a placement.WriterZones. That of the epoch store's leader counts.
	WriterZones []string
	// Remember is how long a stream's head is kept after retention has removed its event. Tests shorten it, or make it negative for none.
	Remember time.Duration
	// RaftEntries is how many entries the epoch store keeps behind its snapshot.
	RaftEntries int
	// LongestLock is how long locks stay in doubt after a loss, in place of api.MaxTTL.
	LongestLock time.Duration
	// NewestVersion is the newest cluster version that the node knows. Tests lower it to play an older release.
	NewestVersion api.ClusterVersion
	// HoldUpgrade keeps the cluster from raising its version by itself.
	HoldUpgrade bool

	// See shardlog.Config.
	RepairBytesPerSecond int
	DedupEntries         int
	MaxKeys              int
	KeyLifetime          time.Duration
	CheckpointBytes      int
	PendingBytes         int
	KeptBytes            int
	PageRecords          int
	NoHandovers          bool
	NoTakeovers          bool
}

func (c Config) withDefaults() Config {
	c.Shards = cmp.Or(c.Shards, DefaultShards)
	c.Retention = cmp.Or(c.Retention, timing.Retention)
	c.MaxEventBytes = cmp.Or(c.MaxEventBytes, api.DefaultMaxEventBytes)
	t := &c.Tuning
	// The detector's other timeouts are multiples of Suspicion.
	t.Suspicion = min(cmp.Or(t.Suspicion, timing.Suspicion), timing.Forever/1000)
	t.AwayAfter = min(cmp.Or(t.AwayAfter, timing.AwayAfter), timing.Forever)
	t.NewestVersion = cmp.Or(t.NewestVersion, api.NewestClusterVersion)
	t.LongestLock = cmp.Or(t.LongestLock, api.MaxTTL)
	t.Remember = cmp.Or(t.Remember, api.HeadsKeptFor)
	t.RaftEntries = cmp.Or(t.RaftEntries, 256)
	t.DedupEntries = cmp.Or(t.DedupEntries, defaultRememberedWrites)
	t.MaxStateBytes = cmp.Or(t.MaxStateBytes, api.MaxShardStateBytes)
	t.MaxKeys = cmp.Or(t.MaxKeys, api.MaxShardKeys)
	t.KeyLifetime = cmp.Or(t.KeyLifetime, api.KeysKeptFor)
	t.CheckpointBytes = cmp.Or(t.CheckpointBytes, 4<<20)
	t.KeptBytes = cmp.Or(t.KeptBytes, t.PendingBytes, 64<<20) // Over two seconds of what a full node writes.
	t.PendingBytes = cmp.Or(t.PendingBytes, 16<<20)
	t.PageRecords = cmp.Or(t.PageRecords, 2048)
	return c
}

// A World is everything outside a node: real in the server, hostile in the simulator.
type World struct {
	// Parallel, if set, calls work once for each item, in any order or several at once, and returns when all are
	// done. records says how much work there is in all. Calls that overlap get different queues.
	Parallel func(items, records int, work func(int, *prefetch.Queue))
	// Now reads a monotonic clock afresh. It is positive.
	Now  func() time.Duration
	Rand *rand.Rand
	// Send never blocks, and may drop the envelope.
	Send func(addr string, lane peer.Lane, e *peer.Envelope)
	// Inflow returns what has arrived from an address, whether or not the node has been given it yet. The relay calls it too.
	Inflow func(addr string, lane peer.Lane) peer.Inflow
	// Relay is for a driver that runs the node's relay. Without it, no client may name another node.
	Relay RelayWorld
	// Outflow returns how many packets have been sent to an address, and how many of them again.
	Outflow func(addr string) peer.Outflow
	Disk    disk.Disk
	Log     *slog.Logger
	// Archive is nil if the node has none.
	Archive history.Archive
	// Arrived, if set, returns when the input that the node is handling was read, or 0.
	Arrived func() time.Duration
	// LogSlow, if set, takes the lines about slow requests. It must not wait, since the log may be on the disk that is slow.
	LogSlow func(message string, attributes ...any)
	// ClientLag returns how long a request that has reached this machine may have been
	// waiting for the node to be given it.
	ClientLag func() time.Duration
	// WriteLag returns that for appends, which other requests may pass.
	WriteLag func() time.Duration
	// RenewalLag returns that for renewals: what all clients share, and what only some tenants
	// suffer, because they send more than their share. One that was turned away waits for ever.
	// handshakes is how long a new connection has been waiting for TLS, which shows no token yet.
	RenewalLag func() (shared, handshakes time.Duration, byTenant map[access.Tenant]time.Duration)
	// InTurns returns the total time that the node's turns have taken.
	InTurns func() time.Duration
	// Background runs work outside any turn, and then done in one. It is for computing that
	// would make a turn outlast the detector's timeout. work must touch nothing that can change.
	Background func(work, done func())
	// Problems, if set, returns those that only the driver can see, for the status.
	Problems func() []*api.Problem
	// TimeOfDay reads the wall clock, for events' times, tokens' expiry and the status.
	TimeOfDay func() time.Time
	// Count, if set, is told the name of each coverage.Branch reached.
	Count func(name string)
	// Applied, if set, is told of each Raft entry that the epoch store applies.
	Applied func(index, term uint64, data []byte)
	// Tokens, if set, is told the cluster's tokens when they are first known, and when they change.
	Tokens func(cluster uint64, tokens access.Tokens)
	// Budget, if set, returns a budget for a session that another node forwards, drawn from that of
	// its token's tenant. It calls evict, in a turn, if another token needs the room.
	Budget func(tenant access.Tenant, evict func()) Budget
	// Forwarded, if set, is called for each such session. What it returns is told
	// of each request that the session takes, and of each answer as it is made.
	Forwarded func() (asked func(*api.Request), answered func(*api.Response))
}
