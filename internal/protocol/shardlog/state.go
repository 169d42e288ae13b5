package shardlog

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// state says how far a replica has folded the log into its App and its dedup table.
type state struct {
	loaded  bool
	applied record.Offset
	// watched says that a subscription was live when records were last applied. deferred is set while the shard is in Log.deferred.
	watched, deferred bool
	// latestTime is the latest that any record has, in Unix milliseconds.
	latestTime int64

	// suspended is set while the state waits for a checkpoint or a page of records.
	// generation makes the answer void if the state was dropped meanwhile.
	suspended  bool
	generation int
	// askedPeers is set once no peer had a better checkpoint, until catching up stalls or ends.
	askedPeers bool
	// stalled is why the last fetch in catching up got nothing, or nil.
	stalled error
	// unusableOwn is why the checkpoint on this node's disk can't be used, until
	// another has replaced it. unusableFetched is the same for the last one from a
	// peer, and unusableFetches counts those, until the state has caught up.
	unusableOwn, unusableFetched error
	unusableFetches              int
	// forked is where the log ended when the state last skipped lost records, or 0.
	// Up to there, a copy of the state that was made before may differ from it.
	forked record.Offset
	// forkedIn is the epoch in which it did. skippedTo is where that took it, until the map has the fork.
	forkedIn  record.Epoch
	skippedTo record.Offset
	// skippedFrom is the first offset that such a state has skipped, and skippedAtMs is as in shardmap.Fork.
	skippedFrom record.Offset
	skippedAtMs int64
	// savedFork is the forkedIn of the last checkpoint that was loaded from this node's disk, or saved there.
	savedFork record.Epoch

	saving                   bool
	savedAt                  time.Duration
	savedBytes, unsavedBytes int
	// recordBytes is about the size of the latest records.
	recordBytes int
}

// applyWindow applies the committed records that are in memory.
func (s *Shard) applyWindow() { s.applyOthers(true) }

// canApply reports whether the state's next record is committed and in memory.
func (s *Shard) canApply() bool {
	return s.state.loaded && s.state.applied < s.commit && s.window.has(s.state.applied)
}

// fold takes the next committed record, which is in segment, into the state.
func (s *Shard) fold(e record.Entry, segment shardmap.Segment) {
	s.require(e.Epoch == segment.Epoch, "a record is indexed under its own epoch")
	s.require(e.Offset == s.state.applied, "records are applied in order, once each")
	s.require(e.Offset < s.commit, "only committed records are applied")
	s.state.applied = e.Offset + 1
	s.History.Applied(segment, e.Offset)
	s.state.recordBytes += (len(e.Record) - s.state.recordBytes) / 4
	s.state.unsavedBytes += len(e.Record) + recordOverhead
	s.state.latestTime = max(s.state.latestTime, e.Record.Fields().Time())
	s.dedup.Apply(e)
	s.app.Apply(e)
	if w := s.writer; w != nil {
		w.inFlight.Folded(e, s.Info().Unsure.Has(e.Offset))
	}
}

// apply is fold, and then publishes the record and answers the write that begins with it.
func (s *Shard) apply(e record.Entry, segment shardmap.Segment) {
	s.fold(e, segment)
	s.app.PrefetchPublish(&s.log.prefetches)
	s.log.prefetches.Run()
	s.publish()
}

// publish tells watchers and writers of the records that have been folded.
func (s *Shard) publish() {
	s.app.Publish()
	if w := s.writer; w != nil {
		w.addPending(s.log, -w.inFlight.AnswerFolded())
	}
}

// dropState frees the state of a shard that this node is no longer a replica of.
func (s *Shard) dropState() {
	loaded := s.state.loaded
	s.state = state{generation: s.state.generation + 1, saving: s.state.saving}
	s.dedup.Reset()
	s.freshness.at, s.freshness.claim = 0, claim{}
	if loaded {
		s.restoreApp(nil)
	}
}
