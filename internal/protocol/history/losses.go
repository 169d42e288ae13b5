package history

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A loss is records or a checkpoint of which every member has said that it has no copy. It
// is remembered only for a while, and repair or catching up finds it again for as long as it is real.

type seenLoss struct {
	shardmap.Loss
	// in is the epoch of the records, or 0 if it is a checkpoint that is gone.
	in record.Epoch
	at time.Duration
	// boots are the members' at that time. One that starts again may bring a copy back.
	boots []shardmap.Boot
}

// NoteLoss remembers that no member has a range of an epoch or, for epoch 0, a checkpoint beyond the range's start.
func (h *History) NoteLoss(shard record.ShardID, in record.Epoch, r record.Range) {
	loss := shardmap.Loss{Shard: shard, Range: r}
	if i := slices.IndexFunc(h.losses, func(s seenLoss) bool { return s.Loss == loss }); i >= 0 {
		h.losses[i].at, h.losses[i].boots = h.Now(), h.boots()
		return
	}
	h.Log.Error("every copy of some records is gone", "shard", shard, "from", r.From, "to", r.To)
	h.forgetLosses()
	h.losses = append(h.losses, seenLoss{loss, in, h.Now(), h.boots()})
}

func (h *History) boots() (boots []shardmap.Boot) {
	for _, member := range h.Map.Members {
		boots = append(boots, h.detector.View().Member(member.ID).Boot)
	}
	return boots
}

func (h *History) forgetLosses() {
	h.losses = slices.DeleteFunc(h.losses, func(s seenLoss) bool {
		// The disk may have read the records after all, or repair may have brought them from one that has.
		found := s.in != 0 && h.Disk.Held(s.Shard, s.in).Overlaps(s.Range)
		// A state may have been replayed from the archive.
		passed := s.in == 0 && h.shards[s.Shard].replica.Progress().Applied > s.Range.From
		return found || passed || h.Now()-s.at > timing.LossMemory || h.Map.Accepted(s.Loss) || !slices.Equal(s.boots, h.boots())
	})
}

// Losses returns what this node has lately found no copy of.
func (h *History) Losses() (losses []shardmap.Loss) {
	h.forgetLosses()
	for _, s := range h.losses {
		losses = append(losses, s.Loss)
	}
	return losses
}

// LostIn returns the epoch that NoteLoss was given for a loss, if it is remembered.
func (h *History) LostIn(loss shardmap.Loss) (in record.Epoch, seen bool) {
	i := slices.IndexFunc(h.losses, func(s seenLoss) bool { return s.Loss == loss })
	if i < 0 {
		return 0, false
	}
	return h.losses[i].in, true
}

// ConfirmLoss asks every member again for a range of an epoch, and says whether all of it is still gone.
func (s *Shard) ConfirmLoss(in record.Epoch, r record.Range, done func(gone bool)) {
	q := record.Query{Shard: s.ID, Epoch: in, Range: r, MaxRecords: 1, MaxBytes: 1}
	s.fetchFromPeers(peer.Fetch{Query: q}, func(_ peer.Fetched, err error) {
		lost, ok := errors.AsType[*LostError](err)
		done(ok && lost.Range == q.Range && !s.all.Disk.Held(s.ID, q.Epoch).Overlaps(q.Range))
	})
}
