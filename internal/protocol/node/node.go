// Package node is one whole Tideline node as a state machine. It makes the parts,
// joins them, and says in which order they run in a turn.
//
// Messages, requests, finished disk work and the time go in; sends and disk
// work come out. It has no goroutines, sockets, files or clocks of its own, so
// the server and the simulator run the same code.
//
// Clients' requests are not served here. They enter at package session, which passes them to package shard or
// package admin, and asks package auth about their tokens. This package keeps what concerns the node as a whole:
// its health and reach (reach.go), pauses (thaw.go), a damaged disk (damage.go) and leaving (leave.go).
//
// The driver gives a node turns, one at a time: some inputs, and then a Flush, which
// sends and stores what they have led to. No method or disk callback may be called
// outside a turn, so nothing here or below has a lock.
package node

import (
	"cmp"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/admin"
	"github.com/harborline/tideline/internal/protocol/auth"
	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/dispatch"
	"github.com/harborline/tideline/internal/protocol/epochstore"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/latency"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/relay"
	"github.com/harborline/tideline/internal/protocol/session"
	"github.com/harborline/tideline/internal/protocol/shard"
	"github.com/harborline/tideline/internal/protocol/shardlog"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/silence"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/protocol/wallclock"
	"github.com/harborline/tideline/internal/protocol/watch"
)

// ErrReplaced means that another disk has taken this one's place in the cluster.
// The node can start again with a new identity and the same records.
var ErrReplaced = epochstore.ErrReplaced

// ErrSuperseded means that another history has superseded this node's. It must stay stopped until an operator has chosen one.
var ErrSuperseded = epochstore.ErrSuperseded

// Stopping is the problem by which a World says that the process has been told to stop. The node is then not ready.
const Stopping = admin.Stopping

// A Node is one boot of one member.
type Node struct {
	config  Config
	given   Config // config before its defaults were filled in
	send    func(addr string, lane peer.Lane, e *peer.Envelope)
	host    *host.Host
	archive history.ArchiveConfig

	detector *detector.Detector
	store    *epochstore.Store
	targets  *relay.Targets
	relaying relaying
	// log is nil until the node has a map.
	log      *shardlog.Log
	watches  *watch.Watches
	groups   *dispatch.Groups
	roll     *silence.Roll
	clock    *wallclock.Clock
	auth     *auth.Authority
	sessions *session.Set
	shards   *shard.Set
	admin    *admin.Admin

	reach Reach
	// clientLag is World.ClientLag.
	clientLag func() time.Duration

	// loopback has the envelopes that the node has sent to itself.
	loopback []*peer.Envelope
	counters map[string]uint64

	// clearingDamage is set while the disk has a ClearDamage under way.
	clearingDamage bool
	// toldToStop is when Leave was called, or 0.
	toldToStop time.Duration
	// thawLeft is thawLeftAt(lastTick), and thawBegan is the first tick since it was last 0.
	thawLeft, thawBegan time.Duration

	lastTick, lastSweep, lastComplained time.Duration
}

// New boots a node.
func New(given Config, w World) *Node {
	c := given.withDefaults()
	n := &Node{config: c, given: given, send: w.Send, clientLag: w.ClientLag, counters: map[string]uint64{}, lastComplained: w.Now()}
	n.reach = Reach{Unfit: true}
	n.host = &host.Host{Now: w.Now, Rand: w.Rand, Disk: w.Disk, Log: w.Log, Applied: w.Applied, Background: w.Background, Parallel: w.Parallel, Count: func(b coverage.Branch) {
		if n.counters[string(b)]++; w.Count != nil {
			w.Count(string(b))
		}
	}}
	n.clock = wallclock.New(n.host, w.TimeOfDay)
	n.archive = history.ArchiveConfig{Archive: w.Archive, Local: c.Local, PackAfter: c.PackAfter, TimeOfDay: n.clock.Now}
	n.host.TimeOfDay = n.clock.Now
	n.host.LatestUnixMs = n.clock.Latest
	n.host.Latency = latency.New(latency.World{Now: w.Now, TimeOfDay: n.clock.Now, Arrived: w.Arrived, TenantName: n.tenantName, Log: w.LogSlow})
	identity := w.Disk.Identity()
	n.host.From = peer.Sender{Cluster: identity.Cluster, Node: shardmap.NodeID(identity.Node), Boot: shardmap.Boot(w.Rand.Uint64() | 1), Addr: c.Addr}
	w.Disk.NoteBoot(uint64(n.host.From.Boot))
	n.detector = detector.New(detector.Config{Suspicion: c.Tuning.Suspicion, Streams: given.Tuning.Suspicion == 0, WriterZones: c.Tuning.WriterZones, ClientLag: w.ClientLag, InTurns: w.InTurns, Inflow: w.Inflow, Outflow: w.Outflow}, n.host)
	n.roll = silence.NewRoll(n.host, n.detector)
	n.targets = relay.NewTargets(n.host, n.acceptForwarded, w.Inflow)
	n.makeRelay(w)
	n.watches = watch.New(n.host.Count, &n.host.Bulk)
	n.watches.Latency = n.host.Latency
	n.groups = dispatch.New(dispatch.World{
		Now: w.Now, TimeOfDay: n.clock.Now, Count: n.host.Count, Bulk: &n.host.Bulk, Latency: n.host.Latency, Window: cmp.Or(c.Tuning.GroupWindow, api.GroupWindow), Subscribe: n.subscribeItself,
		Version: func() api.ClusterVersion { return n.host.Map.ClusterVersion() },
	})
	n.store = epochstore.New(epochstore.Config{
		Zone: c.Zone, Join: c.Join, Shards: c.Shards,
		Settings:  shardmap.Settings{Retention: c.Retention, MaxEventBytes: c.MaxEventBytes, Version: c.Tuning.NewestVersion},
		AwayAfter: c.Tuning.AwayAfter, CompactAfter: c.Tuning.RaftEntries,
		HighestArchived: highestIn(w.Archive), WholeShards: n.verifiedShards, TimeOfDay: w.TimeOfDay,
	}, n.host, n.detector, n.onMap)
	n.makeClientPath(w)
	n.store.Start()
	return n
}

// makeClientPath makes the parts that serve clients, each from those before it.
func (n *Node) makeClientPath(w World) {
	t := n.config.Tuning
	n.auth = auth.New(n.host, n.store, n.clock, w.Tokens)
	n.sessions = session.NewSet(session.Config{
		Node: sessionsNode{n}, Host: n.host, Detector: n.detector, Store: n.store, Auth: n.auth,
		Relay: n.relaying.relay, ToRelay: n.toRelay, ToNode: w.Relay.ToNode, Watches: n.watches, Groups: n.groups,
		PageRecords: t.PageRecords, WriteLag: w.WriteLag, Budget: w.Budget, Forwarded: w.Forwarded,
	})
	n.shards = shard.NewSet(shard.Config{
		Host: n.host, Detector: n.detector, Store: n.store, Clock: n.clock, Auth: n.auth, Sessions: n.sessions,
		Watches: n.watches, Groups: n.groups, Roll: n.roll, IsPaused: n.isThawing, RenewalLag: w.RenewalLag,
		Tuning: shard.Tuning{
			AwayAfter: t.AwayAfter, LongestLock: t.LongestLock, Remember: t.Remember, WriterZones: t.WriterZones,
			MaxStateBytes: t.MaxStateBytes, MaxKeys: t.MaxKeys, PendingBytes: t.PendingBytes, PageRecords: t.PageRecords,
		},
	})
	n.admin = admin.New(admin.Config{
		Host: n.host, Detector: n.detector, Store: n.store, Clock: n.clock, Auth: n.auth, Sessions: n.sessions, Shards: n.shards, Watches: n.watches,
		Join: n.config.Join, NewestVersion: t.NewestVersion, Counters: n.counters, Problems: w.Problems,
		IgnoredFlags: func() []string { return ignoredFlags(n.given, n.host.Map) },
	})
}

func (n *Node) onMap() {
	if t := n.config.Tuning; n.log == nil {
		n.log = n.shards.OpenLog(shardlog.Config{
			PendingBytes: t.PendingBytes, KeptBytes: t.KeptBytes, DedupEntries: t.DedupEntries, MaxKeys: t.MaxKeys, KeyLifetime: t.KeyLifetime,
			CheckpointBytes: t.CheckpointBytes, PageRecords: t.PageRecords, RepairBytesPerSecond: t.RepairBytesPerSecond, NoHandovers: t.NoHandovers,
			NoTakeovers: t.NoTakeovers,
		})
		n.admin.SetLog(n.log)
		n.archive.ScrubPeriod = n.config.scrubPeriod(n.host.Map.Settings.Retention)
		n.log.History.ArchiveConfig = n.archive
		n.host.Disk.ScrubEvery(n.archive.ScrubPeriod)
		for _, problem := range ignoredFlags(n.given, n.host.Map) {
			n.host.Log.Warn(problem)
		}
	}
	n.sessions.MapChanged()
	n.shards.FollowNamespaces()
	n.log.MapChanged()
	n.groups.MapChanged()
}

// Err returns why the node must stop, or nil.
func (n *Node) Err() error { return n.store.Err() }

// Self returns the name that a segment would have for this boot.
func (n *Node) Self() shardmap.Replica { return n.host.Self() }

// Map returns the newest map that the node knows, or nil.
func (n *Node) Map() *shardmap.Map { return n.host.Map }

// Status describes the node, and the cluster as it sees it.
func (n *Node) Status() *api.NodeStatus { return n.admin.Status() }

// Spacing returns the time that clients leave between their packets. It is 0 unless packets or CPU are scarce.
func (n *Node) Spacing() time.Duration { return n.sessions.Spacing().Now() }

// TurnGap returns the least time that the driver should leave between turns, so that partners get fewer packets too.
func (n *Node) TurnGap() time.Duration { return n.sessions.Spacing().TurnGap() }

// GroupStreams returns how many streams the node keeps in memory for consumer groups.
func (n *Node) GroupStreams() int { return n.groups.Streams() }

// Applied returns how far a node that has a map has applied a shard.
func (n *Node) Applied(id record.ShardID) record.Offset { return n.shards.Applied(id) }

// Receive handles an envelope from another node, once its answers have been taken for the Relay.
func (n *Node) Receive(e *peer.Envelope) {
	n.store.Receive(e)
	if n.log == nil || !n.store.Heeds(e.From) {
		return
	}
	n.log.Prefetch(e)
	n.auth.Receive(e)
	if n.host.Map.Has(e.From.Node) {
		n.detector.Receive(e)
		if e.Heartbeat != nil {
			n.clock.Hear(e.From.Node, e.Heartbeat, n.host.Now())
		}
		n.roll.Receive(e)
		for i := range e.Batches {
			n.targets.Receive(e.From.Addr, &e.Batches[i])
		}
	}
	if e.Heartbeat != nil {
		n.host.Disk.AdvanceClock(e.Heartbeat.DiskClock)
	}
	n.shards.ReceiveBeforeLog(e)
	n.sessions.NoteFollowed(e)
	n.noteFollowed(e)
	if !n.store.HasOldMap() { // See epochstore/oldmap.go.
		n.log.Receive(e)
	}
	n.shards.ReceiveAfterLog(e)
}

// Disconnected says that the process at addr closed or refused a connection.
func (n *Node) Disconnected(addr string) {
	if n.log != nil {
		n.detector.Disconnected(addr)
		n.roll.Refused(addr)
		n.targets.Disconnected(addr)
		n.toRelay(func() { n.relaying.relay.Disconnected(addr) })
	}
}

// Flush runs the timers that are due, and sends and stores what has been
// batched. It ends a turn, and returns when the next is due, inputs or not.
func (n *Node) Flush() (next time.Duration) {
	now := n.host.Now()
	var watchAt time.Duration
	if n.log != nil {
		n.log.ApplyCommitted(now)
		n.shards.WriteCommitNotes()
		watchAt = n.detector.Watch(now)
	}
	// A failover is several steps of news, and none should wait for the next tick.
	if since := now - n.lastTick; since >= timing.Tick || (n.log != nil && n.detector.Pending() && since >= timing.NewsTick) {
		n.tick(now)
		n.lastTick = now
		n.sessions.NoteTick(now)
	}
	n.sessions.Continue(now)
	next = n.lastTick + timing.Tick
	if n.log != nil && n.detector.Pending() {
		next = n.lastTick + timing.NewsTick
	}
	next = min(next, cmp.Or(watchAt, next))
	next = min(next, cmp.Or(n.sessions.GrantCredit(now), next))
	// Held deliveries and probes are nearly always about to be due. A turn for each would undo the spacing of turns.
	nextTurn := now + n.TurnGap()
	watchesAt := cmp.Or(n.watches.Flush(now, n.shards.CommitWait()), next)
	if !n.watches.HasBacklog() {
		watchesAt = max(watchesAt, nextTurn)
	}
	next = min(next, watchesAt)
	n.host.Bulk.Serve(now)
	next = min(next, cmp.Or(n.groups.Flush(now), next))
	for {
		if n.log != nil {
			next = min(next, max(cmp.Or(n.log.Flush(), next), nextTurn))
		}
		flushed := n.host.Map
		n.store.Flush()
		n.host.Flush(n.dispatch)
		if n.host.Map != flushed {
			next = now // A new epoch has released parked writes, which the next pass sends, and records for watchers.
		} else if len(n.loopback) == 0 {
			break
		}
		own := n.loopback
		n.loopback = nil
		for _, e := range own {
			n.Receive(e)
		}
	}
	next = min(next, cmp.Or(n.sessions.PushRoutes(now), next))
	n.flushRelay()
	next = min(next, cmp.Or(n.targets.Flush(n.sessions.Spacing().Now()), next)) // Last, since all of the above may answer a forwarded request.
	n.host.Flush(n.dispatch)
	n.sessions.ReleaseAnswers(now)
	next = min(next, cmp.Or(n.host.Bulk.Due(now), next))
	return min(next, cmp.Or(n.sessions.EndTurn(now), next))
}

func (n *Node) dispatch(addr string, lane peer.Lane, e *peer.Envelope) {
	n.shards.AnnounceHolds(e)
	n.auth.Announce(addr, e)
	if e.Heartbeat != nil {
		n.clock.Tell(e.Heartbeat, n.lastTick)
	}
	if addr == n.config.Addr {
		n.loopback = append(n.loopback, e)
		return
	}
	route := n.detector.Route(addr, lane)
	if route != lane {
		n.send(addr, lane, &peer.Envelope{From: e.From}) // This shows the receiver when the lane works again.
	}
	n.send(addr, route, e)
}

func (n *Node) tick(now time.Duration) {
	n.shards.TimeNextWrite()
	if n.thawLeft == 0 {
		n.thawBegan = now
	}
	n.thawLeft = n.thawLeftAt(now)
	if now-n.lastComplained >= timing.ProblemLogGap {
		n.lastComplained = now
		problems := n.admin.Problems()
		if n.log != nil {
			problems = append(problems, n.log.History.ArchiveProblems()...)
		}
		for _, problem := range problems {
			n.host.Log.Warn(problem.Text)
		}
	}
	if n.log == nil {
		n.store.Tick()
		return
	}
	sweep := now-n.lastSweep >= timing.Sweep
	if sweep {
		n.clearMendedDamage() // First, since the leader's tick leaves Raft with work that is not synced.
	}
	n.clock.Tick(now)
	n.detector.Tick()
	n.sessions.TickRationing(now, now-n.lastTick, n.log)
	n.sessions.TickSpacing(now-n.lastTick, n.relaying.takePackets(), n.toldToStop != 0)
	n.tickBulk(now - n.lastTick)
	n.store.Tick()
	n.continueLeaving(now)
	n.detector.Beat(n.health(now))
	n.log.Tick()
	n.shards.RefuseNeedlessHedges()
	n.targets.Tick()
	n.sessions.TickRelayed()
	n.reach = n.findReach()
	n.auth.Tick(now)
	n.shards.TickLimits(now)
	n.sessions.MarkProgress(now - n.lastTick)
	if sweep {
		n.lastSweep = now
		n.watches.Sweep()
		n.host.Latency.Sweep(now)
		n.groups.Sweep(now)
		n.shards.SweepLimits(now)
		n.auth.ExpireTokens(now)
		n.noteLead(now)
		n.admin.SweepUpgrade(now)
		// A thaw is told from its start, since an absence that has ended can't be prolonged.
		n.roll.Report(n.relaying.stuckRenewals, n.mayStrandHolders(now))
		n.log.History.SweepArchive(now)
		n.shards.Sweep(now)
	}
	n.shards.FireTimers(now) // After the quotas' report, which would take uncommitted events for counted.
}

func (n *Node) health(now time.Duration) peer.Health {
	usage := n.host.Disk.Usage()
	h := peer.Health{Full: usage.Full, BeyondLimit: usage.BeyondLimit, Leaving: n.toldToStop != 0, NewestVersion: n.config.Tuning.NewestVersion}
	h.Low = usage.Low
	h.HoldsUpgrade = n.config.Tuning.HoldUpgrade
	h.Margin, h.MarginUsed, h.MarginOfLimit = n.shards.OwnMargin(usage)
	for _, since := range [...]time.Duration{n.log.SyncingSince(), n.store.SavingSince()} {
		// After a pause of the whole node, a finished sync is just waiting to be noticed.
		if since != 0 && now-max(since, n.detector.AwakeSince()) > timing.StuckAfter {
			h.Stuck = true
		}
	}
	// A disk can fail to read while it still syncs, as when it retries a bad sector.
	h.Stuck = h.Stuck || min(usage.ReadingFor, now-n.detector.AwakeSince()) > timing.ReadStuckAfter
	h.Rationing = n.sessions.IsRationing()
	n.store.Describe(&h)
	return h
}
