package shardlog

import (
	"cmp"
	"errors"

	"github.com/harborline/tideline/internal/protocol/coverage"
	"github.com/harborline/tideline/internal/protocol/flow"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// catchUp takes the next step in bringing a replica's state up to its window:
// its own checkpoint, a peer's if it is far behind or records can't be had, and
// then records. A writer begins to serve when it gets there.
func (s *Shard) catchUp() {
	st := &s.state
	if s.fetching != nil {
		s.fetching.Continue()
	}
	if !s.isReplica || st.suspended || st.loaded && s.Info().IsHalfwayThroughLoneLeap() {
		return
	}
	s.passSkipped()
	s.applyWindow()
	switch behind := (record.Range{From: st.applied, To: s.window.start}); {
	case !st.loaded:
		resume := s.suspend()
		s.log.Disk.LoadCheckpoint(s.ID, func(data []byte) {
			s.decodeCheckpoint(data, func(c *decodedCheckpoint, unusable error) { resume(func() { s.loadOwn(c, unusable) }) })
		})
	case behind.From >= behind.To:
		st.askedPeers, st.unusableFetched, st.unusableFetches = false, nil, 0
		s.arrive()
	case !s.mayFetch():
	case !st.askedPeers && (s.isFarBehind(behind) || st.stalled != nil || st.applied < s.Info().ReplayFrom() || s.givenUp(st.applied)):
		s.fetchCheckpoint()
	default:
		s.replay()
	}
}

// isFarBehind reports whether a peer's checkpoint is probably cheaper than so many records.
// Repair fetches those in any case, so to replay them would take them across the link twice.
// A writer has appends waiting, and has as a rule just copied the few records that it lacks.
func (s *Shard) isFarBehind(behind record.Range) bool {
	const leastSaving = 8 << 10
	records := record.Offset(s.Info().Skips(behind).Gaps(behind).Count())
	// A stand-in has seen no record of the shard. To take them for empty would have it replay a whole page in every shard at once.
	const usualRecordBytes = 256
	recordBytes := cmp.Or(s.state.recordBytes, usualRecordBytes)
	if s.state.savedBytes > history.PageBytes {
		// The open epoch's records are on this disk. While a large checkpoint came, it would fall as far behind with them again.
		behind.To = min(behind.To, s.segment.Start)
		return behind.From < behind.To && int(s.Info().Skips(behind).Gaps(behind).Count())*recordBytes > s.state.savedBytes
	}
	dearer := s.writer == nil && int(records)*recordBytes > 2*s.state.savedBytes+leastSaving
	return dearer || records > record.Offset(s.log.PageRecords)
}

// passSkipped takes the state past offsets that never had records. That changes nothing in it, so every replica does it for itself.
func (s *Shard) passSkipped() {
	st, info := &s.state, s.Info()
	from, end := st.applied, info.PastUnused(st.applied)
	if !st.loaded || st.suspended || from == end || end > s.window.start || info.Fork.Overrules(end, st.forkedIn) || info.IsHalfwayThroughLoneLeap() {
		return
	}
	if shardmap.PastAll(from, info) == end {
		s.passSkipOf(info.SegmentAt(end - 1))
		return
	}
	st.applied = end
	s.History.Reindex(end) // The App is not told, since its watchers must still meet an inherited loss.
}

// passSkipOf takes the state to the start of a segment, from which only skips between epochs separate it.
func (s *Shard) passSkipOf(segment shardmap.Segment) {
	skipped := record.Range{From: s.state.applied, To: segment.Start}
	s.state.applied = segment.Start
	s.History.PassSkip(segment)
	s.app.Skip(skipped)
}

// suspend stops catching up until resume is called. That runs a step, unless the
// state has been dropped meanwhile, and goes on.
func (s *Shard) suspend() (resume func(step func())) {
	s.state.suspended = true
	generation := s.state.generation
	return func(step func()) {
		if generation != s.state.generation {
			return
		}
		loaded, applied, asked := s.state.loaded, s.state.applied, s.state.askedPeers
		step()
		s.state.suspended = false
		// A step that got nowhere is tried again at the next sweep.
		if !loaded || s.state.applied > applied || s.state.askedPeers && !asked {
			s.catchUp()
		}
	}
}

func (s *Shard) loadOwn(c *decodedCheckpoint, unusable error) {
	if s.restore(c) {
		s.log.Count(coverage.CheckpointLoaded)
		s.state.savedFork = c.ForkedIn
		return
	}
	if s.overruled(c) {
		unusable = errOverruled
	}
	s.state.unusableOwn = unusable
	s.History.SetIndex(history.EpochIndex{})
	s.state.loaded = true
}

// fetchCheckpoint takes even one that is too old to replay from, and catchUp then asks again.
// If no newer one is left, its epoch index keeps the records before it from being lost too.
func (s *Shard) fetchCheckpoint() {
	g, generation, resume := s.grant, s.state.generation, s.suspend()
	f := s.checkpointFrom(s.Horizon())
	f.Kind, f.Wanted = flow.CatchingUp, func() bool { return generation == s.state.generation }
	f.Done = func(data []byte, err error) {
		if s.fetching == f {
			s.fetching = nil
		}
		s.decodeCheckpoint(data, func(c *decodedCheckpoint, unusable error) {
			resume(func() { s.takeFetched(c, err, unusable) })
		})
	}
	s.grant, s.fetching = nil, f
	s.History.FetchCheckpoint(f, g)
}

// checkpointFrom describes a peer's checkpoint that is ahead of this node's state, and has reached least.
func (s *Shard) checkpointFrom(least record.Offset) *history.CheckpointFetch {
	past := max(s.state.applied+1, least) - 1
	if s.givenUp(s.state.applied) {
		past = s.state.applied
	}
	// After an unusable checkpoint, start with another peer, which may have a good one.
	return &history.CheckpointFetch{Past: past, Skip: s.state.unusableFetches, Urgent: s.IsWriter}
}

// takeFetched takes up a peer's checkpoint, if one could be fetched and decoded.
func (s *Shard) takeFetched(c *decodedCheckpoint, unfetched, unusable error) {
	from, replayFrom := s.state.applied, s.Info().ReplayFrom()
	atPurged := errors.Is(s.state.stalled, history.ErrTrimmed)
	s.state.stalled = unfetched
	if unusable != nil {
		s.state.unusableFetched = unusable
		s.state.unusableFetches++
	}
	restored := s.restore(c)
	switch {
	case restored:
		s.log.Count(coverage.CheckpointFetched)
		s.state.savedAt = 0
	case errors.Is(unfetched, history.ErrNowhere):
		s.state.askedPeers = true
		if from < replayFrom && !s.givenUp(from) {
			s.History.NoteLostCheckpoints(from, atPurged)
		} else if atPurged && !s.givenUp(from) {
			s.History.NoteLostStray(from)
		}
	default:
		// The log will do instead, unless a silent peer may have what it lacks.
		s.state.askedPeers = from >= replayFrom && !s.givenUp(from)
	}
}

// replay applies the next page of records from before the window.
func (s *Shard) replay() {
	// The map may forget these epochs during the read.
	from, info := s.state.applied, s.Info()
	if s.givenUp(from) {
		s.suspend()(s.skipLoss)
		return
	}
	pageBytes, resume := s.suspendToFetch(from >= s.segment.Start)
	q := record.Query{Range: record.Range{From: from, To: s.window.start}, MaxRecords: s.log.PageRecords, MaxBytes: pageBytes}
	s.History.Read(q, func(page record.Page, err error) {
		resume(page.Bytes, func() {
			// A loss is skipped only just after every member has said that it has no state beyond it.
			s.state.askedPeers, s.state.stalled = s.state.askedPeers && err == nil && !s.givenUp(page.Next), err
			for _, e := range page.Entries {
				if history.IsRemoved(e) {
					continue
				}
				segment, _, known := info.Segment(e.Epoch)
				if !known { // The map had forgotten it, and the record is from the archive.
					segment = shardmap.Segment{Epoch: e.Epoch}
				}
				if s.passPurged(e.Offset, info); s.passSkipBefore(e, segment, info) {
					s.apply(e, segment)
				}
			}
			s.passPurged(page.Next, info)
			if err == nil && s.state.applied == from && !s.givenUp(from) { // The next record has been removed, so only a checkpoint will do.
				s.state.askedPeers, s.state.stalled = false, history.ErrTrimmed
			}
		})
	})
}

// passSkipBefore takes the state up to a record of a segment if only a skip lies between them, and reports whether it is there.
// Where the map has forgotten the epochs, the record is from the archive, and only the gap's length tells.
func (s *Shard) passSkipBefore(e record.Entry, segment shardmap.Segment, info *shardmap.Shard) bool {
	gap := record.Range{From: s.state.applied, To: e.Offset}
	if gap.From >= gap.To {
		return gap.From == gap.To
	}
	isForgotten := gap.From < info.Start() && info.FitsSkips(gap) && s.History.EndsBefore(e.Epoch)
	if !isForgotten && shardmap.PastAll(gap.From, info) != gap.To || info.Fork.Overrules(gap.To, s.state.forkedIn) {
		return false
	}
	segment.Start = gap.To
	s.passSkipOf(segment)
	return true
}

// arrive tells the App, once in each epoch, that the state has caught up.
func (s *Shard) arrive() {
	if s.tentative() {
		s.proposeFork()
	}
	// A writer whose state is past its epoch's start has been deposed.
	if s.caughtUp || !s.Ready() || s.writer != nil && s.state.applied != s.segment.Start {
		return
	}
	if s.caughtUp = true; s.writer != nil {
		s.log.asking.add(s)
	}
	s.app.Changed()
}
