package history

import (
	"iter"
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The map has a shard's newest epochs, and the epoch index has all that were applied.
// This file joins the two. shardmap.Epochs says why there are two.

// An EpochIndex has the epochs of the retained offsets below End. While the state is
// loaded, End is the offset that it is at. A node that is no longer a replica keeps its
// index, since it may still hold the records.
type EpochIndex struct {
	Epochs shardmap.Epochs `cbor:"1,keyasint"`
	End    record.Offset   `cbor:"2,keyasint"`
}

// Applied adds to the index the record at an offset, which is in segment.
func (s *Shard) Applied(segment shardmap.Segment, offset record.Offset) {
	if !s.index.endsIn(segment.Epoch) {
		segment.Start, segment.Skipped = offset, 0
		s.index.Epochs.Add(segment, s.Info().Base())
	}
	s.index.End = offset + 1
}

func (x *EpochIndex) endsIn(epoch record.Epoch) bool {
	n := len(x.Epochs.Segments)
	return n > 0 && x.Epochs.Segments[n-1].Epoch == epoch
}

// EndsBefore reports whether the index has only earlier epochs than one.
func (s *Shard) EndsBefore(epoch record.Epoch) bool {
	return s.index.Epochs.EndOf(epoch-1) == shardmap.NoEnd
}

// Index returns the epoch index, for a checkpoint.
func (s *Shard) Index() EpochIndex { return s.index }

// SetIndex replaces the index, as the state is replaced by a checkpoint's.
func (s *Shard) SetIndex(x EpochIndex) { s.index = x }

// OfferIndex takes the index of a checkpoint whose state is not taken up, if it goes further.
func (s *Shard) OfferIndex(x EpochIndex) {
	if x.End > s.index.End {
		s.index = x
	}
}

// Reindex has the index end at an offset that the state has skipped to. After a rebuild
// of the epoch store, a checkpoint may be from epochs that the new map never heard of.
// So the map overrules the index wherever it has a segment.
func (s *Shard) Reindex(end record.Offset) {
	var newestFirst []shardmap.Segment
	for segment, span := range s.backwardWith(s.index, end-1) {
		if span.From < span.To || segment.Skipped > 0 {
			newestFirst = append(newestFirst, segment)
		}
	}
	s.index = EpochIndex{End: end}
	for _, segment := range slices.Backward(newestFirst) {
		s.index.Epochs.Add(segment, s.Info().Base())
	}
}

// KnowsEpochs reports whether this node can tell the epoch of every retained offset.
func (s *Shard) KnowsEpochs() bool {
	return s.Info().Start() <= max(s.Info().Base(), s.index.End)
}

// Backward visits the known segments that begin at or below an offset, with their offsets, the newest first.
func (s *Shard) Backward(from record.Offset) iter.Seq2[shardmap.Segment, record.Range] {
	if !s.KnowsEpochs() {
		return s.Info().Backward(from)
	}
	return s.backwardWith(s.index, from)
}

func (s *Shard) backwardWith(index EpochIndex, from record.Offset) iter.Seq2[shardmap.Segment, record.Range] {
	return func(yield func(shardmap.Segment, record.Range) bool) {
		info := s.Info()
		for segment, span := range info.Backward(from) {
			if !yield(segment, span) {
				return
			}
		}
		if info.Start() <= info.Base() {
			return
		}
		for segment, span := range index.Epochs.Backward(min(from, info.Start()-1)) {
			span.To = min(span.To, info.Start())
			if span.From > span.To { // The map has the rest of its skip.
				segment.Start, segment.Skipped = span.To, span.To-segment.PreviousEnd()
				span.From = span.To
			}
			if !yield(segment, span) {
				return
			}
		}
	}
}

// locate returns the epoch and span of the segment with an offset, if this node knows it.
func (s *Shard) locate(offset record.Offset) (record.Epoch, record.Range, bool) {
	if offset >= s.Info().Start() || offset >= s.index.End {
		return s.Info().Locate(offset)
	}
	epoch, span, found := s.index.Epochs.Locate(offset)
	span.To = min(span.To, s.Info().Start(), s.index.End)
	return epoch, span, found
}

// Segment returns an epoch's segment, or zero if this node doesn't know it.
func (s *Shard) Segment(epoch record.Epoch) shardmap.Segment {
	if epoch == s.segment.Epoch {
		return s.segment
	}
	segment, _, found := s.Info().Segment(epoch)
	if !found {
		segment, _, _ = s.index.Epochs.Segment(epoch)
	}
	return segment
}

// endOf returns where the segments up to an epoch end, if this node can tell.
func endOf(info *shardmap.Shard, index EpochIndex, epoch record.Epoch) (record.Offset, bool) {
	end := info.EndOf(epoch)
	if end > info.Start() || end <= info.Base() {
		return end, true
	}
	return min(end, index.Epochs.EndOf(epoch)), info.Start() <= index.End
}
