package history

import (
	"errors"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// NoteLostCheckpoints is for a state that is too old to replay from, when no member has a newer one. If the disks or the
// archive can tell the epochs that the map has forgotten, it gives the map those (shardmap/recall.go). Otherwise it notes the loss.
// atPurged says that the next record has been removed. Until the state gets to such a one, the log may be enough.
func (s *Shard) NoteLostCheckpoints(applied record.Offset, atPurged bool) {
	info := s.Info()
	lost, earliest := record.Range{From: applied, To: info.RemakeFrom()}, max(info.Horizon, info.TrimsFrom)
	switch {
	case info.ForgottenTo() > max(applied, earliest):
		s.recall(lost, earliest)
	case applied < lost.To:
		s.all.NoteLoss(s.ID, 0, lost)
	case atPurged:
		s.all.NoteLoss(s.ID, 0, record.Range{From: applied, To: applied + 1})
	}
}

// TakesStateAlong reports whether a loss is of the checkpoints, and records beyond its range have been removed.
func (h *History) TakesStateAlong(loss shardmap.Loss) bool {
	in, seen := h.LostIn(loss)
	return seen && in == 0 && loss.Range.To < h.Map.Shards[loss.Shard].WholeFrom()
}

// recall asks for the forgotten epochs back to an offset at most, and notes a loss if neither the disks nor the archive can tell any.
func (s *Shard) recall(lost record.Range, earliest record.Offset) {
	if s.recalling {
		return
	}
	s.recalling = true
	isCurrent := func() bool { return s.Info().RemakeFrom() == lost.To && s.replica.Progress().Applied == lost.From }
	c := &peerFetch{request: peer.Fetch{Stretches: true, Query: record.Query{Shard: s.ID}}, sources: s.sources(0, s.segment.Epoch)}
	c.done = func(_ peer.Fetched, err error) {
		s.recalling = false
		if !errors.Is(err, ErrNowhere) || !isCurrent() {
			return
		}
		info, held := s.Info(), append(c.stretches, s.stretches())
		epochs := info.Recallable(held, earliest)
		archived := record.Range{From: max(lost.From, earliest, info.Archive.Evicted), To: lost.To}.Within(info.Archived())
		if archived.From >= archived.To || len(epochs) > 0 && epochs[0].Range.From <= archived.From {
			s.recallOrLose(epochs, lost)
			return
		}
		s.recalling = true
		s.archivedEpochs(archived, nil, func(found []record.Stretch, err error) {
			if s.recalling = false; err == nil && isCurrent() {
				// An archived record was committed, so it counts as if every home had it.
				held = append(held, slices.Repeat([][]record.Stretch{found}, shardmap.Copies)...)
				s.recallOrLose(s.Info().Recallable(held, archived.From), lost)
			}
		})
	}
	s.all.askNext(c)
}

// recallOrLose notes a loss unless there are epochs to recall. That spares the archived records.
func (s *Shard) recallOrLose(epochs []record.Stretch, lost record.Range) {
	if s.proposeRecall(epochs) {
		return
	}
	archived := s.Info().Archived()
	unarchived := record.Range{From: archived.To, To: lost.To}
	if archived.To > max(archived.From, lost.From) && len(s.Info().Lost.Gaps(unarchived)) > 0 {
		lost = unarchived // Once that is given up, the next recall passes it.
	}
	s.all.NoteLoss(s.ID, 0, lost)
}

// archivedEpochs adds the stretches of a range that is archived to those before it.
func (s *Shard) archivedEpochs(span record.Range, found []record.Stretch, done func([]record.Stretch, error)) {
	if span.From >= span.To {
		done(found, nil)
		return
	}
	s.readArchive(record.Query{Shard: s.ID, Range: span, MaxRecords: s.all.PageRecords, MaxBytes: PageBytes}, func(page record.Page, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		for _, e := range page.Entries {
			if n := len(found); n > 0 && found[n-1].Epoch == e.Epoch && found[n-1].Range.To == e.Offset {
				found[n-1].Range.To++
			} else {
				found = append(found, record.Stretch{Epoch: e.Epoch, Range: record.Range{From: e.Offset, To: e.Offset + 1}})
			}
		}
		s.archivedEpochs(record.Range{From: page.Next, To: span.To}, found, done)
	})
}

// proposeRecall reports whether there are any epochs, and the map can take them.
func (s *Shard) proposeRecall(epochs []record.Stretch) bool {
	recall := shardmap.Recall{Shard: s.ID, Epochs: epochs}
	if len(epochs) == 0 || recall.HasSkips() && s.all.Map.ClusterVersion() < api.ClusterVersion4 {
		return false
	}
	s.all.losses = slices.DeleteFunc(s.all.losses, func(seen seenLoss) bool { return seen.Shard == s.ID && seen.in == 0 })
	s.all.Propose(shardmap.Command{Recall: &recall})
	return true
}

// recallSkipsAfterArchive has the writer tell the map that no record follows the archive's end, if the map
// forgot that before there was an archive, or under 0.5.0. It then keeps those epochs (shardmap/forget.go).
func (s *Shard) recallSkipsAfterArchive() {
	info := s.Info()
	forgotten := record.Range{From: info.Archived().To, To: info.Start()}
	if forgotten.From >= forgotten.To || !s.all.Map.HasArchive() || !s.replica.Progress().Serving || !info.HasRoomForEpochs() ||
		info.PastVoid(forgotten.From) >= forgotten.To || s.archivedEnd() < forgotten.To {
		return
	}
	var epochs []record.Stretch
	for segment, span := range s.Backward(forgotten.To - 1) {
		if span.To <= forgotten.From {
			break
		}
		if span = span.Within(forgotten); span.From < span.To {
			epochs = append(epochs, record.Stretch{Epoch: segment.Epoch, Range: span})
		}
	}
	if len(epochs) > 0 && epochs[0].Range.To == forgotten.To {
		epochs = append(epochs, record.Stretch{Range: record.Range{From: forgotten.From, To: forgotten.From}})
		slices.Reverse(epochs)
		s.proposeRecall(epochs)
	}
}

func (s *Shard) stretches() []record.Stretch { return s.all.Disk.HeldFrom(s.ID, 0) }
