// Package history is each shard's committed records, wherever they are: it finds them for
// readers, keeps them on the shard's homes, and lets them go when their time is up.
//
//	epochs.go     say which epoch an offset is in
//	read.go       read across epochs, as far as the horizon and any loss allow
//	outcome.go    tell found from trimmed, lost and unavailable
//	fetch.go      get a page of one epoch from memory, the disk or a peer
//	gaps.go       find what a home should hold and doesn't
//	repair.go     copy that
//	packs.go      and do so by whole files, where a peer has them
//	repairplan.go choose which shard goes next
//	repairpace.go bound what is in flight, and the rate
//	repairstatus.go say how fast it goes, and why no faster
//	refill.go     copy records over the stubs that a history which was given up has left
//	refilled.go   remember that this is done
//	complete.go   say whether this node has all that it should
//	losses.go     remember what no member has
//	retention.go  move the horizons, and let the disk drop what is below them
//	removal.go    hide and purge what namespaces' floors and trims remove above them
//	checkpoints.go get a peer's checkpoint, in pieces
//	list.go       list the streams
//	used.go       count each namespace's bytes
//	tally.go      keep such a count by offset
//	recount.go    make it exact, before a quota trims by it
//	release.go    give up copies that the homes have
//	archive.go    read from the archive what the disks no longer have
//	archiver.go   share the work on the archive among the homes
//	eras.go       get leave to write to it, which no copy of the disks has
//	upload.go     send it records, and then let the disks give them up
//	finish.go     mark it as having every write, while an operator has stopped those
//	whole.go      find the records which a history that was given up had purged
//	wholecheck.go see that the archive has those
//	straystate.go give up a state that can't be replayed without them
//
// Package shardlog decides what is committed, and is seen from here only as a Replica. Like
// it, this package is a state machine, used only in the node's turns.
package history

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/detector"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// Config holds the limits of reading and repair, and the ways to the rest of the node.
type Config struct {
	// PageRecords bounds one read from a disk or a peer.
	PageRecords int
	// RepairBytesPerSecond is the operator's limit, or 0.
	RepairBytesPerSecond int
	// FirstFetch is random, so that an answer to an earlier boot is not taken for one to this.
	FirstFetch uint64
	// Propose gives the epoch store a command, which may be lost.
	Propose func(shardmap.Command)
	// Sync calls done once all that the node has appended is on its disk.
	Sync func(done func())
	// SavedCommit returns a version of the map that this node's disk is sure to have.
	SavedCommit func() uint64
	ArchiveConfig
}

// A Replica is one shard's replication at this node, whether or not the open epoch names it.
type Replica interface {
	Progress() Progress
	// Recent answers q from the newest records, which are in memory and may not be on the disk yet.
	Recent(q record.Query) record.Page
	// Report returns how far the shard is committed and checkpointed, if this node is its writer. Shard is always set.
	Report() shardmap.Progress
	// SendCheckpoint serves a peer's fetch of a checkpoint, through History.Answer.
	SendCheckpoint(from peer.Sender, request peer.Fetch)
}

// Progress is how far a shard has got at this node.
type Progress struct {
	// IsReplica is set if the open epoch names this boot, and Ready if its state has also reached that epoch.
	IsReplica, Ready bool
	// Synced is how much of the open epoch is on this node's disk.
	Synced, Commit, Applied record.Offset
	// Serving is set on the writer, whose next record gets the offset Next.
	Serving bool
	Next    record.Offset
	// FreshAt is a time by which every write that was acknowledged is below Applied, or 0.
	FreshAt time.Duration
}

// A History holds the history of all shards, as one node sees it.
type History struct {
	Config
	*host.Host
	detector *detector.Detector
	shards   []*Shard

	fetches   []*peerFetch
	lastFetch uint64

	checkpoints checkpointFetches

	repair    repair
	refilling bool
	// noRefillAt is when no shard was last found to need one.
	noRefillAt time.Duration
	passes     passBook
	archiver   archiver
	excessLog  excessLog
	purgeFirst purgeFirst
	keeping    keeping
	recounts   recounts
	losses     []seenLoss
	lastReport time.Duration
}

// A Shard is the history of one shard.
type Shard struct {
	ID record.ShardID
	// Trims and Remember are set by whoever has the shard's state. Remember is how long stubs are kept below the horizon.
	Trims    Trims
	Remember time.Duration

	all     *History
	replica Replica
	// segment is the open one, as replication last entered it.
	segment   shardmap.Segment
	index     EpochIndex
	inventory inventory
	currency  currency
	// inRepair is set while the shard is in repair's plan, or has a step under way.
	inRepair  bool
	archiver  shardArchiver
	purging   purging
	tallies   tallies
	paused    map[pausedRead]record.Offset
	stubLeave stubLeave
	refill    refill
	refills   uint64
	// recalling is set while the members are asked which records they hold. See recall.go.
	recalling bool
	// seekingStray is set while they are asked for a record that a replay needs. See straystate.go.
	seekingStray bool
	// released is where the records end that the disk may drop since the homes have them, and
	// holders has those that have said so of the epochs before the open one. See release.go.
	released record.Offset
	holders  []shardmap.NodeID
	// Answers may wait for long to be read, so their age counts from their questions. askedAt is the
	// time of the oldest that holders have answered, and releasedAt the same when all last had.
	askedAt, releasedAt time.Duration
}

// New returns a History without shards, for a node that has a map.
func New(c Config, h *host.Host, d *detector.Detector) *History {
	history := &History{Config: c, Host: h, detector: d, lastFetch: c.FirstFetch, excessLog: excessLog{asked: map[record.ShardID]record.Offset{}}}
	history.repair.windows = map[shardmap.NodeID]*window{}
	history.loadPasses()
	return history
}

// Add adds the next of the map's shards.
func (h *History) Add(r Replica) *Shard {
	s := &Shard{ID: record.ShardID(len(h.shards)), all: h, replica: r}
	h.shards = append(h.shards, s)
	return s
}

// Receive handles an envelope's messages about history.
func (h *History) Receive(from peer.Sender, e *peer.HistoryMessages) {
	for _, m := range e.Fetches {
		if h.Map.HasShard(m.Query.Shard) {
			h.shards[m.Query.Shard].onFetch(from, m)
		}
	}
	for _, m := range e.Fetched {
		h.onFetched(from, m)
	}
	for _, m := range e.HistoryAsks {
		if h.Map.HasShard(m.At.Shard) {
			h.shards[m.At.Shard].onHistoryAsk(from, m)
		}
	}
	for _, m := range e.HistoryHeld {
		if h.Map.HasShard(m.At.Shard) {
			h.shards[m.At.Shard].onHistoryHeld(from, m)
		}
	}
}

// Enter says that replication has taken up a new open epoch.
func (s *Shard) Enter(open shardmap.Segment) {
	if s.segment.Epoch != 0 {
		s.all.Disk.GiveWay(timing.GiveWay)
	}
	s.segment, s.holders = open, nil
}

// giveWayToFailovers has the disk put off its packing from the first sign that a partner has failed or is stopping.
func (h *History) giveWayToFailovers() {
	if h.detector.View().Any(func(m *health.Member) bool {
		return m.Partner && (m.Reachable && m.Said.Leaving || !m.Punctual() && max(m.Silence, m.FaultFor) < timing.GiveWay)
	}) {
		h.Disk.GiveWay(timing.GiveWay)
	}
}

// Info returns the map's entry for the shard.
func (s *Shard) Info() *shardmap.Shard { return s.all.Map.Shards[s.ID] }

// Horizon returns where the retained log begins.
func (s *Shard) Horizon() record.Offset { return s.Info().Horizon }

// IsHome reports whether this node keeps the shard's history.
func (s *Shard) IsHome() bool { return slices.Contains(s.Info().Homes, s.all.ID()) }

func (s *Shard) at() peer.At { return peer.At{Shard: s.ID, Epoch: s.segment.Epoch} }
