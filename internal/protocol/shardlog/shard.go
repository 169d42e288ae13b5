package shardlog

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/dedup"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/placement"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/stamp"
)

// A Shard is one shard at one node. invariants.go says how its offsets are ordered.
type Shard struct {
	ID record.ShardID
	// History has the committed records, wherever they are.
	History *history.Shard
	log     *Log
	app     App
	listed  uint8

	// segment is the open one, and isReplica says that it names this node and boot.
	segment   shardmap.Segment
	isReplica bool
	// sealed is the highest epoch that this node has sealed. It is not on the
	// disk, because a restart seals every epoch anyway.
	sealed record.Epoch

	window window
	// closed is what was left of the window of the last epoch with records, for readers, until closedTrims trims have passed.
	closed      window
	closedTrims int
	// tail and synced are how much of the open epoch the disk was given and has synced.
	tail, synced record.Offset
	// commit is how far the log is known to be committed.
	commit record.Offset
	// early holds what a new writer sent before this node had the map that names it.
	early []earlyRun

	state state
	dedup *dedup.Table
	// awaitsBackground is set while the shard is in line to catch up. grant is set during its turn. See background.go.
	awaitsBackground bool
	grant            *flow.Grant
	// fetching is the peer's checkpoint that the state waits for, or nil.
	fetching *history.CheckpointFetch
	// caughtUp is set once the App has been told that its state has reached the open epoch.
	caughtUp  bool
	freshness freshness
	// writer is set while this node is the open epoch's writer.
	writer *writer

	recovery *recovery
	// survivors has the answers to the open epoch's seal of members that are not its replicas. See survivors.go.
	survivors []Reply
	handover  handover
	// agreement is a follower's part in a takeover, and granted is the latest grant that it has been sent.
	agreement agreement
	granted   peer.Grant
	// verdict is the first claim that this node got as a witness, for the latest epoch that it got any for.
	verdict peer.Claim
	// sharedTailOf is the last epoch whose tail this node has sent to the other follower.
	sharedTailOf record.Epoch
	// enteredAt is when this node took up the open epoch.
	enteredAt time.Duration
	backoff   placement.Backoff
	// troubleSince is when this node first saw a reason to end the open epoch, or 0.
	troubleSince time.Duration
	copying      bool
	// notedCopy is the last epoch of which this boot has synced a note that it copies the tail.
	notedCopy record.Epoch
	// copyingCheckpoint is set while a node that is no replica waits for a checkpoint.
	copyingCheckpoint bool
	// withoutTimers is the offset of a checkpoint on this node's disk that was found to have none: see erasure.go.
	withoutTimers record.Offset
	// reclaimed counts the sets of checkpoints that have been looked at: see reclaim.go.
	reclaimed int
	// foundEpoch is that of the checkpoint which was on the disk at a rebuild, or 0. See seal.go.
	foundEpoch record.Epoch
	// foundApplied is what it had applied, for peer.Sealed.
	foundApplied []record.Stretch
	findingEpoch bool
}

// Info returns the map's entry for the shard.
func (s *Shard) Info() *shardmap.Shard { return s.log.Map.Shards[s.ID] }

// Epoch returns the open epoch.
func (s *Shard) Epoch() record.Epoch { return s.segment.Epoch }

// Writer returns the open epoch's.
func (s *Shard) Writer() shardmap.Replica { return s.segment.Writer() }

// Applied returns the offset that the App's state is at.
func (s *Shard) Applied() record.Offset { return s.state.applied }

// Horizon returns where the retained log begins.
func (s *Shard) Horizon() record.Offset { return s.Info().Horizon }

// Diverged reports whether a copy of the App's state at a cursor may have what
// the state here lacks, because that had to go on without some lost records.
func (s *Shard) Diverged(cursor record.Offset) bool {
	return s.state.forked != 0 && cursor <= s.state.forked
}

// IsReplica reports whether this node is one of the open epoch's replicas.
func (s *Shard) IsReplica() bool { return s.isReplica }

// IsWriter reports whether the open epoch names this node as its writer.
func (s *Shard) IsWriter() bool { return s.writer != nil }

// Serving reports whether this node takes the shard's writes.
func (s *Shard) Serving() bool { return s.writer != nil && s.caughtUp && s.open() && !s.isDraining() }

// Ready reports whether this node is a replica whose state has reached the open epoch.
func (s *Shard) Ready() bool {
	return s.isReplica && s.state.loaded && !s.tentative() && s.state.applied >= s.segment.Start
}

// open reports whether this node is an unsealed replica of the open epoch.
func (s *Shard) open() bool { return s.isReplica && s.sealed < s.segment.Epoch }

func (s *Shard) at() peer.At { return peer.At{Shard: s.ID, Epoch: s.segment.Epoch} }

// enter leaves the epoch that has closed and takes up the open one.
func (s *Shard) enter(next shardmap.Segment) {
	s.require(next.Epoch > s.segment.Epoch, "epochs only rise")
	s.seal(s.segment.Epoch)
	s.endChange(next)
	s.survivors = nil
	// A claim from a closed epoch must not release anyone who is waiting.
	s.freshness.claim = claim{}
	s.keepClosedRecords()
	deposed := s.writer
	if s.writer != nil {
		s.log.keptBytes -= s.writer.keptBytes
	}
	// The epoch that a node finds when it starts may have begun long ago.
	if s.enteredAt != 0 {
		s.backoff.Note(next.Reason, s.log.Now())
	}
	s.enteredAt = s.log.Now()

	s.segment, s.writer, s.caughtUp, s.troubleSince = next, nil, false, 0
	s.History.Enter(next)
	s.isReplica = slices.Contains(next.Replicas, s.log.Self())
	s.tail, s.synced, s.commit = next.Start, next.Start, next.Start
	s.restartWindow()
	if !s.isReplica {
		s.dropState()
	}
	if next.Writer() == s.log.Self() {
		s.writer = s.log.newWriter(next, s.dedup)
		s.stampStep(stamp.EpochEntered)
	}

	if deposed != nil {
		deposed.interrupt(s.log)
	}
	s.failWaiters(s.log.Now())
	s.passSkipped()
	s.app.Changed()
	s.reviewGrant(false)
	s.catchUp()
	early := s.early
	s.early = nil
	for _, e := range early {
		s.onReplicate(e.from, e.message)
	}
}

// keepClosedRecords cuts the window at the end that the map gave this node's
// epoch, and applies what is left. A writer thereby acknowledges the writes
// that made it in.
func (s *Shard) keepClosedRecords() {
	if !s.isReplica {
		return
	}
	if _, span, ok := s.Info().Segment(s.segment.Epoch); ok {
		// After a guessed end, an operator has accepted that committed records may be lost.
		s.require(span.To >= s.commit || s.Info().Abandoned >= s.segment.Epoch, "a close keeps every committed record")
		s.commit = span.To
	}
	if s.window.end() > s.commit {
		s.log.Count(coverage.TailDropped)
		s.window.cut(s.commit)
	}
	s.applyWindow()
}
