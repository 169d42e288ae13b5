package shardlog

import (
	"errors"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/history"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// A state that skips lost records differs from one that has applied them, and such a one may
// yet come back on an old disk. So the map says which is the shard's: see shardmap.Fork.
//
// Only the writer skips, and its state is then tentative: it is not saved, sent or answered
// from. Once it has caught up, the writer has the map record the fork, and serves. No sooner,
// since it may meet a loss that nobody has accepted, which a returning checkpoint must still mend.

var errOverruled = errors.New("it is from before a loss was accepted")

// givenUp reports whether an operator has accepted the loss of an offset, or that of the state there, which this one has yet to fork from.
func (s *Shard) givenUp(offset record.Offset) bool {
	return s.Info().Lost.Has(offset) || s.state.skippedTo <= offset && offset < s.Info().StateLostTo
}

// skipLoss goes on past records that were given up. Followers take the writer's checkpoint instead.
// Idempotency keys from before the loss stay true, so they are kept. Those of the lost
// records are gone with them, and a retry stores such a write anew.
func (s *Shard) skipLoss() {
	s.state.askedPeers = false
	if s.writer != nil {
		s.app.Abandon()
		if !s.tentative() {
			s.state.skippedFrom = s.state.applied
		}
		if s.log.Map.ClusterVersion() >= api.ClusterVersion5 {
			s.state.skippedAtMs = s.log.LatestUnixMs()
		}
		s.state.applied = min(s.Info().Lost.Reach(s.state.applied), s.window.start)
		s.dedup.ForgetProducers(s.History.PastSkipped(s.state.applied, record.Range{}, true)) // A leap after the loss hides no write.
		s.History.Reindex(s.state.applied)
		s.state.savedAt, s.state.forked = 0, s.segment.Start
		if s.Info().IsUnreached(s.state.forked) {
			s.state.forked-- // Whoever has this cursor got it from the new state, and needs no second resync.
		}
		s.state.forkedIn, s.state.skippedTo = s.segment.Epoch, max(s.state.applied, min(s.Info().StateLostTo, s.window.start))
		s.app.Disown(s.Info().Unsure)
		encode := s.app.Checkpoint()
		s.restoreApp(encode())
	}
}

// passPurged takes a state that is being remade (shardmap/remake.go) past removed records, up to an offset at most.
func (s *Shard) passPurged(to record.Offset, info *shardmap.Shard) {
	for st := &s.state; st.applied < min(to, st.skippedTo) && !info.Lost.Has(st.applied); {
		epoch, span, known := info.Locate(st.applied)
		if !known {
			span.To = min(info.Start(), info.Archive.Evicted) // No read asks for the epoch of those.
		}
		if span.To <= st.applied {
			return
		}
		if span.From > st.applied {
			s.passSkipOf(info.SegmentAt(st.applied))
			continue
		}
		gap := info.Lost.Gaps(record.Range{From: st.applied, To: min(to, st.skippedTo, span.To)})[0]
		if segment, _, _ := info.Segment(epoch); known {
			s.History.Applied(segment, gap.From)
			s.History.Applied(segment, gap.To-1)
		} else {
			s.History.SetIndex(history.EpochIndex{Epochs: s.History.Index().Epochs, End: gap.To})
		}
		if gap.From < info.Floors().Of(nil) {
			s.dedup.Reset() // The ticks are gone by which these keys have expired.
		}
		st.applied = gap.To
		s.dedup.ForgetProducers(st.applied)
		s.app.Abandon()
	}
}

// tentative reports whether the state has skipped a loss, and the map doesn't say so yet.
func (s *Shard) tentative() bool { return s.state.skippedTo != 0 }

// proposeFork queues the state's fork for the next flush. Each sweep repeats it until the map has it.
func (s *Shard) proposeFork() {
	f := shardmap.Fork{Shard: s.ID, Epoch: s.state.forkedIn, At: s.state.skippedTo, Span: s.state.skippedTo - s.state.skippedFrom, UnixMs: s.state.skippedAtMs}
	s.log.forks = append(s.log.forks, f)
}

func (l *Log) proposeForks() {
	if len(l.forks) > 0 {
		l.store.Propose(shardmap.Command{Forks: l.forks})
		l.forks = nil
	}
}

// followFork makes the state agree with a new map, and reports whether it must then go on catching up.
func (s *Shard) followFork() bool {
	st, info := &s.state, s.Info()
	switch {
	case s.tentative() && st.forkedIn == info.Fork.Epoch:
		st.skippedTo = 0
	case s.tentative() && st.forkedIn != info.Open().Epoch, info.Overrules(st.applied, st.forkedIn):
		s.app.Abandon()
		s.dropState()
		s.caughtUp = false
	default:
		return false
	}
	return true
}

// overruled reports whether there is a checkpoint, and it is not of the state that the shard went on with.
func (s *Shard) overruled(c *decodedCheckpoint) bool {
	return c != nil && s.Info().Overrules(c.Next, c.ForkedIn)
}
