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
func (s *Shard) NoteLostCheckpoints(applied record.Offset) {
	lost := record.Range{From: applied, To: s.Info().ReplayFrom()}
	if lost.To == s.Info().WholeFrom() || s.all.Map.ClusterVersion() < api.ClusterVersionCertain {
		s.all.NoteLoss(s.ID, 0, lost)
		return
	}
	if s.recalling {
		return
	}
	s.recalling = true
	c := &peerFetch{request: peer.Fetch{Stretches: true, Query: record.Query{Shard: s.ID}}, sources: s.sources(0, s.segment.Epoch)}
	c.done = func(_ peer.Fetched, err error) {
		s.recalling = false
		if !errors.Is(err, ErrNowhere) || s.Info().ReplayFrom() != lost.To || s.replica.Progress().Applied != applied {
			return
		}
		if epochs := s.Info().Recallable(append(c.stretches, s.stretches()), s.Info().WholeFrom()); len(epochs) > 0 {
			s.all.losses = slices.DeleteFunc(s.all.losses, func(seen seenLoss) bool { return seen.Shard == s.ID && seen.in == 0 })
			s.all.Propose(shardmap.Command{Recall: &shardmap.Recall{Shard: s.ID, Epochs: epochs}})
		} else {
			s.all.NoteLoss(s.ID, 0, lost)
		}
	}
	s.all.askNext(c)
}

func (s *Shard) stretches() []record.Stretch { return s.all.Disk.HeldFrom(s.ID, 0) }
