// Package shard serves clients' requests from a shard's log and state machines. Package shardlog replicates that log.
//
// A session hands a request to Set.Serve (shard.go), which may park it (parking.go). Then it is one of these:
//
//   - a write (write.go), which passes the checks of admission.go and is answered by acks.go;
//   - a renewal (leases.go), whose timers may pause (expirypause.go), and move with the writer (handover.go);
//   - a read of records (read.go) or of state (lookup.go, streams.go);
//   - a subscription (watch.go), or a step of a backup (cuts.go).
//
// machines.go applies committed records, and timers.go appends the events of timers. The Set is the only way in: the node's turn drives it (set.go), and
// package admin has it describe itself (describe.go). What belongs to one client, whatever the shard, is in package session.
package shard

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/dispatch"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/fairshare"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/wallclock"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// A Session is where a request came from. The package's own name is left to the many parameters that hold one.
type Session = session.Session

// Tuning is the shards' part of node.Tuning, which describes each field. None has a default here.
type Tuning struct {
	AwayAfter, LongestLock, Remember                  time.Duration
	MaxStateBytes, MaxKeys, PendingBytes, PageRecords int
	WriterZones                                       []string
}

// Config is what a Set is made from.
type Config struct {
	Tuning   Tuning
	Host     *host.Host
	Detector *detector.Detector
	Store    *epochstore.Store
	Clock    *wallclock.Clock
	Auth     *auth.Authority
	Sessions *session.Set
	Watches  *watch.Watches
	Groups   *dispatch.Groups
	Roll     *silence.Roll
	// IsPaused reports whether the node turns some renewals away since a pause or a cut.
	IsPaused func(now time.Duration) bool
	// RenewalLag is as in node.World.
	RenewalLag func() (shared, handshakes time.Duration, byTenant map[access.Tenant]time.Duration)
}

// A Set is all of the cluster's shards as one node has them, and the limits that they share.
type Set struct {
	// These are from the Config.
	tuning   Tuning
	host     *host.Host
	detector *detector.Detector
	store    *epochstore.Store
	clock    *wallclock.Clock
	auth     *auth.Authority
	sessions *session.Set
	watches  *watch.Watches
	groups   *dispatch.Groups

	// log and shards are nil until the node has a map.
	log    *shardlog.Log
	shards []*shard
	// leasing has, in order, those with lease timers to run or to hand over, and any that had at the last sweep.
	leasing []*shard

	prefetches prefetch.Queue
	spare      spareWrite
	served     served
	waited     commitWaits
	unnoted    []*shard // See commitnotes.go.
	expiry     expiryPause
	lockWait   lockWait
	loads      loads
	firing     firing

	// parkedBytes is the size of the requests that wait for a shard.
	parkedBytes int
	// hedged has the shards at which some of them are hedges.
	hedged []*shard
	// These record how much each token has used of the limits in confirm.go, head.go and fulldisk.go.
	confirming, headLookups, writtenWhileFull fairshare.Account
	quotas                                    quotas
	margins                                   margins
	// ringBytes is the least that the log has had since its limit could last drop events. A ring is
	// always full, so the margin begins there, or a new namespace would stop all tenants at once.
	ringBytes uint64
}

// NewSet returns a Set that has no shards until OpenLog, and attaches it to the sessions.
func NewSet(c Config) *Set {
	set := &Set{
		tuning: c.Tuning, host: c.Host, detector: c.Detector, store: c.Store, clock: c.Clock, auth: c.Auth,
		sessions: c.Sessions, watches: c.Watches, groups: c.Groups,
		expiry: expiryPause{isPaused: c.IsPaused, renewalLag: c.RenewalLag, roll: c.Roll},
	}
	c.Sessions.Attach(set)
	return set
}

// OpenLog makes the log, and builds on each of its shards. Call it once, when the node first has a map.
func (set *Set) OpenLog(c shardlog.Config) *shardlog.Log {
	set.log = shardlog.New(c, set.host, set.detector, set.store, set.newShard)
	return set.log
}

// Applied returns how far the node has applied a shard.
func (set *Set) Applied(id record.ShardID) record.Offset { return set.shards[id].Applied() }

// HasReplica reports whether the node is a replica of any shard.
func (set *Set) HasReplica() bool {
	return slices.ContainsFunc(set.shards, func(s *shard) bool { return s.IsReplica() })
}

// OwesTimers reports whether another writer in reach has yet to get some of this node's lease timers, and may soon.
func (set *Set) OwesTimers(now time.Duration) bool {
	return slices.ContainsFunc(set.shards, func(s *shard) bool { return s.awaitsHandover(now) })
}

// CommitWait returns how long writes have lately taken to commit.
func (set *Set) CommitWait() time.Duration { return set.waited.lately }

// TimeNextWrite has one more write counted in CommitWait and in the status.
func (set *Set) TimeNextWrite() { set.waited.due = true }

// ReceiveBeforeLog takes an envelope's reports of load and use, and its warnings about expiry.
// The log's confirmations release look-ups, which would otherwise be answered without the warning.
func (set *Set) ReceiveBeforeLog(e *peer.Envelope) {
	if e.Loads != nil {
		set.loads.balancer.Add(e.From.Node, *e.Loads)
	}
	set.receiveUses(e)
	set.noteHolds(e)
	set.receiveNotes(e)
}

// ReceiveAfterLog takes what an envelope says of silent holders, and its lease timers.
func (set *Set) ReceiveAfterLog(e *peer.Envelope) {
	set.expiry.evidence.Crowds.Receive(e, set.host.Now())
	set.receiveTimers(e)
}

// TickLimits refills the namespaces' rates, lets deletions go on that a quota held back, and follows the nodes' free space.
func (set *Set) TickLimits(now time.Duration) {
	set.retryRemovals()
	set.quotas.Refill(now)
	set.tickMargins()
}

// SweepLimits runs the slow timers of the limits on space.
func (set *Set) SweepLimits(now time.Duration) {
	set.renewFullDiskAllowance()
	set.sweepQuotas(now)
}

// Sweep runs the other slow timers: those of leases, locks, balancing, and each shard's own.
func (set *Set) Sweep(now time.Duration) {
	set.sweepLeases(now)
	set.outwaitLocks(now)
	set.balance(now)
	for s := range set.sweep(set.shards) {
		s.expireCuts(now)
		s.expireParked(now)
		s.sweepMachines(now)
		s.shedCrowd()
		s.noteLosses(now)
	}
}
