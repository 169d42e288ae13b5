package history

import (
	"errors"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// NoteLostCheckpoints is for a state that is too old to replay from, when no member has a newer one. If the disks
// can tell the epochs that the map has forgotten, it gives the map those (shardmap/recall.go). Otherwise it notes the loss.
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

// recall asks for the forgotten epochs back to an offset at most, and notes a loss if the disks can tell none.
func (s *Shard) recall(lost record.Range, earliest record.Offset) {
	if s.recalling {
		return
	}
	s.recalling = true
	c := &peerFetch{request: peer.Fetch{Stretches: true, Query: record.Query{Shard: s.ID}}, sources: s.sources(0, s.segment.Epoch)}
	c.done = func(_ peer.Fetched, err error) {
		s.recalling = false
		if !errors.Is(err, ErrNowhere) || s.Info().RemakeFrom() != lost.To || s.replica.Progress().Applied != lost.From {
			return
		}
		recall := shardmap.Recall{Shard: s.ID, Epochs: s.Info().Recallable(append(c.stretches, s.stretches()), earliest)}
		if len(recall.Epochs) > 0 && (!recall.HasSkips() || s.all.Map.ClusterVersion() >= api.ClusterVersion4) {
			s.all.losses = slices.DeleteFunc(s.all.losses, func(seen seenLoss) bool { return seen.Shard == s.ID && seen.in == 0 })
			s.all.Propose(shardmap.Command{Recall: &recall})
		} else {
			s.all.NoteLoss(s.ID, 0, lost)
		}
	}
	s.all.askNext(c)
}

func (s *Shard) stretches() []record.Stretch { return s.all.Disk.HeldFrom(s.ID, 0) }
