// Package shardlog is the replicated log: every shard, as one node sees it.
//
// An append that package dedup has found new goes through these files:
//
//	writer.go     number it, in the window of newest records (window.go)
//	replicate.go  give it to the disk and to the followers
//	lanes.go      as far as each one's window has room
//	follower.go   take it from the writer, and acknowledge it once it is synced
//	commit.go     commit what two replicas have synced
//	apply.go      apply it to the shard's App (state.go), and have the write answered
//
// An epoch ends when policy.go finds a reason. A writer that can commit hands over (handover.go),
// and the followers of a silent one agree on a takeover (takeover.go), if it has let them (grant.go).
// Otherwise recover.go drives four steps, and two more follow on every node that the new map reaches:
//
//	seal.go       stop the replicas and learn their tails
//	end.go        choose the end
//	copy.go       get the tail onto two disks
//	close.go      fix the end in the map, with the replicas that package placement chose
//	shard.go      take up the new epoch
//	catchup.go    load a checkpoint (checkpoint.go), replay the rest, serve
//	background.go have followers do that in turn, and only with what the links have to spare
//
// readindex.go proves that an epoch is still open, for renewals and reads. Package history has what
// is committed, and sees a shard through history.go. trouble.go tells an
// operator what is lost or awaited. sendcheckpoint.go gives peers a shard's state,
// and fork.go goes on after a loss.
//
// The package is a state machine, used only in the node's turns. It knows nothing
// of what records mean.
package shardlog

import (
	"slices"
	"sort"
	"time"

	"github.com/harborline/tideline/internal/prefetch"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
	"github.com/harborline/tideline/internal/reuse"
)

// An App is the state that a shard's records fold into.
type App interface {
	// Apply takes each committed record, in order. Publish then gives those records to their watchers.
	Apply(record.Entry)
	Publish()
	// Skip says that the state has passed the offsets between two epochs.
	Skip(record.Range)
	// IsLocal reports whether Apply of a record would now change nothing outside the shard, unless its offset is
	// unsure. Several shards' local records may be applied at once, on other threads. See apply.go.
	IsLocal(record.Record) bool
	// Unwatched reports whether Publish has nobody to tell.
	Unwatched() bool
	// Prefetch asks for the memory that Apply needs for any record. PrefetchApply comes two
	// steps later, and asks for what it needs for one. Neither changes anything.
	prefetch.Target
	PrefetchApply(*prefetch.Queue, record.Record)
	// These are the same for Publish, and for a probe or its answer.
	PrefetchPublish(*prefetch.Queue)
	PrefetchConfirming(*prefetch.Queue)
	// Checkpoint captures the state quickly. encode may then be called outside a turn.
	Checkpoint() (encode func() []Section)
	// LastingBytes is the size of the part of a checkpoint that may be large and unchanged for days.
	LastingBytes() int
	// Decode may be called outside a turn, and changes nothing. restore then replaces
	// the state by the checkpoint's, or by an empty one for nil.
	Decode([]Section) (restore func(), err error)
	// Disown takes back what the records at these offsets have granted. Others may hold the same.
	Disown(record.Ranges)
	// Abandon says that the state is about to be replaced by one that may not follow from it.
	Abandon()
	// Changed says that the shard has a new epoch, or has caught up with it.
	Changed()
}

// An EpochStore takes proposals for the map.
type EpochStore interface {
	SavedCommit() uint64
	Available() bool
	HasDetour() bool
	ExpectsLeader() bool
	Leader() shardmap.NodeID
	Propose(shardmap.Command)
	TakeUp([]shardmap.Handover)
	RecordHandovers([]shardmap.Handover)
	MayAccept() bool
	Accept(t shardmap.Takeover, saved func())
	Accepted(record.ShardID, record.Epoch) *shardmap.Takeover
	// NoteCopy and HasCopied keep, in the same way, that this node has copied an epoch's last records. See copy.go.
	NoteCopy(shard record.ShardID, epoch record.Epoch, saved func())
	HasCopied(shard record.ShardID, epoch record.Epoch) bool
}

// Config holds the log's limits.
type Config struct {
	// PendingBytes bounds what this node has numbered and not yet committed.
	PendingBytes int
	// KeptBytes bounds what it holds on to for followers that are behind.
	KeptBytes int
	// DedupEntries bounds each shard's table of past writes.
	DedupEntries int
	// MaxKeys bounds each shard's idempotency keys, which are kept for at least KeyLifetime.
	MaxKeys     int
	KeyLifetime time.Duration
	// CheckpointBytes is the least that a busy shard applies between checkpoints.
	CheckpointBytes int
	// PageRecords bounds one read from a disk or a peer.
	PageRecords          int
	RepairBytesPerSecond int
	// NoHandovers has a writer seal its epoch for every change, as it otherwise does only if it can't plan one. It is for tests.
	NoHandovers bool
	// NoTakeovers has followers end no epoch without the epoch store. It is for tests too: it gains nothing, and makes a
	// change of epoch 10 to 15 ms longer (journal/agreed-takeover.md).
	NoTakeovers bool
}

// A Log holds all the shards of one node.
type Log struct {
	Config
	*host.Host
	History  *history.History
	detector *detector.Detector
	store    EpochStore
	shards   []*Shard
	// own has those of which this node is a home, or a replica under any boot, in order. In
	// a large cluster they are few, and the timers visit no others. It is replaced, and never modified.
	own      []*Shard
	followed []followed

	// dirty has the shards with records to store or send, untold those whose
	// followers haven't heard the latest commit, and asking those that need a probe.
	dirty, untold, asking worklist
	applying
	handovers
	// agreeing has the shards that this node is taking over by agreement, or is letting the other follower take over.
	agreeing []*Shard
	// recovering has the shards whose epoch this node is changing.
	recovering []*Shard
	ended      []endedEpochs
	// leader is the epoch store's, as of the last tick, and ledAt is the last review at which there was one.
	leader shardmap.NodeID
	ledAt  time.Duration
	// closes have been waiting to be proposed since closesSince.
	closes      []shardmap.Close
	closesSince time.Duration
	forks       []shardmap.Fork

	pendingBytes, unsyncedBytes int
	// keptBytes is how much the windows hold on to for followers that are behind.
	keptBytes int
	// stuckBytes is how much of pendingBytes is in shards that can't commit, as of the last review.
	stuckBytes int
	// syncs has those under way, oldest first, and stored has the tails that their group commits make durable.
	syncs  reuse.Queue[pendingSync]
	stored reuse.Queue[storedTail]
	// onSync is finishSync, bound once.
	onSync func()
	// events is where writers encode them. See window for how long one may stay there.
	events reuse.Slab[byte]
	// scratch is the memory for a list of records that is given to the disk or an envelope, which copy it.
	scratch []record.Record
	// prefetches is empty except in prefetch.go.
	prefetches prefetch.Queue

	// lanes has one for each node that has been a follower.
	lanes []*lane

	// unconfirmed counts the losses that ConfirmLosses is still asking about.
	unconfirmed int

	checkpointSender checkpointSender
	// reclaiming is set while a checkpoint that was set aside is being looked at.
	reclaiming bool

	lastTick, lastSweep time.Duration
	probes              probePace
	sweeps              int
}

// New returns the log of a node that has a map. It makes an App for each shard.
// The shards take up their epochs at the first MapChanged.
func New(c Config, h *host.Host, d *detector.Detector, store EpochStore, newApp func(*Shard) App) *Log {
	l := &Log{Config: c, Host: h, detector: d, store: store, followed: make([]followed, len(h.Map.Shards))}
	l.onSync = l.finishSync
	seed := h.Rand.Uint64() // Random, and seen only by peers.
	tables := &dedup.Config{Entries: c.DedupEntries, MaxKeys: c.MaxKeys, KeyLifetime: c.KeyLifetime, Seed: seed, Now: h.Now, Count: h.Count}
	l.History = history.New(history.Config{
		PageRecords: c.PageRecords, RepairBytesPerSecond: c.RepairBytesPerSecond, FirstFetch: seed,
		Propose: store.Propose, SavedCommit: store.SavedCommit, Sync: l.sync,
	}, h, d)
	l.dirty.bit, l.untold.bit, l.asking.bit, l.committed.bit = 1, 2, 4, 8
	for id := range h.Map.Shards {
		s := &Shard{ID: record.ShardID(id), log: l, dedup: dedup.NewTable(tables)}
		s.History = l.History.Add(replica{s})
		s.app = newApp(s)
		l.shards = append(l.shards, s)
	}
	return l
}

// MapChanged follows the host's map.
func (l *Log) MapChanged() {
	own := make([]*Shard, 0, len(l.own))
	for id, info := range l.Map.Shards {
		f := &l.followed[id]
		if f.info == info && !f.own {
			continue
		}
		s := l.shards[id]
		changed := s.followFork()
		if open := s.Info().Open(); open.Epoch != s.segment.Epoch {
			s.enter(open)
		} else if changed {
			s.catchUp()
		}
		s.followRebuild()
		s.followPlan()
		if f.info != info {
			_, replica := info.Open().On(l.ID())
			*f = followed{info, replica || s.History.IsHome()}
		}
		if f.own {
			own = append(own, s)
		} else {
			s.troubleSince = 0
		}
	}
	l.own = own
	l.logEnded()
}

// followed is a shard's entry in the last map, and whether that made it one of the node's own.
type followed struct {
	info *shardmap.Shard
	own  bool
}

// Receive handles an envelope's messages for the log.
func (l *Log) Receive(e *peer.Envelope) {
	for _, m := range e.Replicates {
		l.with(m.Run.Shard, func(s *Shard) { s.onReplicate(e.From, m) })
	}
	for _, m := range e.Acks {
		l.with(m.At.Shard, func(s *Shard) { s.onAck(e.From, m) })
	}
	for _, m := range e.ReadIndexes {
		l.with(m.At.Shard, func(s *Shard) { s.onReadIndex(e.From, m) })
	}
	for _, m := range e.ReadIndexAcks {
		l.with(m.ReadIndex.At.Shard, func(s *Shard) { s.onReadIndexAck(e.From, m) })
	}
	for _, m := range e.Deposed {
		l.with(m.Shard, func(s *Shard) { s.onDeposed(m) })
	}
	l.onHandovers(e.Handovers)
	for _, m := range e.Grants {
		l.with(m.At.Shard, func(s *Shard) { s.onGrant(e.From, m) })
	}
	for _, run := range e.Tails {
		l.with(run.Shard, func(s *Shard) { s.onTail(e.From, run) })
	}
	for _, m := range e.Agreements {
		l.with(m.At.Shard, func(s *Shard) { s.onAgreement(e.From, m) })
	}
	for _, m := range e.Claims {
		l.with(m.At.Shard, func(s *Shard) { s.onClaim(e.From, m) })
	}
	for _, m := range e.Verdicts {
		l.with(m.At.Shard, func(s *Shard) { s.onVerdict(e.From, m) })
	}
	for _, m := range e.Seals {
		l.with(m.Shard, func(s *Shard) { s.onSeal(e.From, m) })
	}
	for _, m := range e.Sealed {
		l.with(m.At.Shard, func(s *Shard) { s.onSealed(e.From, m) })
	}
	for _, m := range e.Copies {
		l.with(m.At.Shard, func(s *Shard) { s.onCopy(e.From, m) })
	}
	for _, m := range e.Copied {
		l.with(m.At.Shard, func(s *Shard) { s.onCopied(e.From, m) })
	}
	l.History.Receive(e.From, &e.HistoryMessages)
}

func (l *Log) with(id record.ShardID, handle func(*Shard)) {
	if l.Map.HasShard(id) {
		handle(l.shards[id])
	}
}

// Tick runs the log's timers. It is called many times in each timing.Sweep.
func (l *Log) Tick() {
	now := l.Now()
	step := min(now-l.lastTick, timing.LongestTick)
	l.lastTick = now
	l.tickLanes(step)
	sweep := now-l.lastSweep >= timing.Sweep
	if sweep {
		l.lastSweep = now
		l.sweep(now)
	}
	if changed := l.detector.Changed(); changed || sweep {
		l.review(now, sweep)
	}
	l.giveUpAgreements(now)
	l.pressRecoveries(now)
	l.History.ExpireFetches(now)
	l.checkpointSender.tick(now)
	l.tellCommits()
	l.History.ContinueRepair(now)
}

func (l *Log) sweep(now time.Duration) {
	l.sweeps++
	for _, lane := range l.lanes {
		lane.sharedBytes = 0
	}
	l.reclaimCheckpoints()
	l.History.ContinueCheckpoints()
	l.shards[l.sweeps%len(l.shards)].eraseTimersIfDue()
	budget := checkpointBytesPerSweep
	// Starting somewhere new each time shares the checkpoints fairly.
	first := sort.Search(len(l.own), func(i int) bool { return int(l.own[i].ID) >= l.sweeps%len(l.shards) })
	for s := range prefetch.Each(&l.prefetches, slices.Concat(l.own[first:], l.own[:first]), (*Shard).prefetchSweep) {
		if !s.isReplica {
			s.copyCheckpointIfDue()
			continue
		}
		s.checkInvariants()
		s.pollFollowers()
		s.sweepProbes(now)
		s.trimWindow()
		if !s.state.deferred || !s.caughtUp || !s.canApply() {
			s.catchUp()
		}
		s.sweepDedup(now)
		if budget > 0 && s.saveIfDue(now) {
			budget -= s.state.savedBytes + checkpointFileCost
		}
	}
	l.History.MoveHorizons(now)
}

// Flush stores and sends what the inputs since the last call have led to. It
// returns when it must be called again, or 0.
func (l *Log) Flush() time.Duration {
	l.flushHandovers()
	l.storeAndSend()
	l.proposeCloses()
	l.proposeForks()
	return l.sendProbes()
}

// A pendingSync is a group commit of so many stored tails and bytes, or else has a done.
type pendingSync struct {
	began        time.Duration
	tails, bytes int
	done         func()
}

// sync calls done once everything appended so far is on the disk.
func (l *Log) sync(done func()) { l.startSync(pendingSync{done: done}) }

func (l *Log) startSync(p pendingSync) {
	p.began = l.Now()
	l.syncs.Push(p)
	l.Disk.Sync(l.onSync)
}

// finishSync takes the end of the oldest sync. The disk finishes them in order.
func (l *Log) finishSync() {
	if p := l.syncs.Pop(); p.done != nil {
		p.done()
	} else {
		l.finishGroupCommit(p)
	}
}

// SyncingSince returns when the oldest sync under way began, or 0.
func (l *Log) SyncingSince() time.Duration {
	if l.syncs.Len() == 0 {
		return 0
	}
	return l.syncs.At(0).began
}

// A worklist is a set of shards that keeps the order they were added in, so
// that an idle shard costs nothing and a simulation is repeatable.
type worklist struct {
	bit    uint8
	shards []*Shard
}

func (w *worklist) add(s *Shard) {
	if s.listed&w.bit == 0 {
		s.listed |= w.bit
		w.shards = append(w.shards, s)
	}
}

// drain empties the list. What visit adds stays for the next time.
func (w *worklist) drain(visit func(*Shard)) {
	n := len(w.shards)
	for i := range n {
		s := w.shards[i]
		s.listed &^= w.bit
		visit(s)
	}
	w.shards = append(w.shards[:0], w.shards[n:]...)
}
