package history

import (
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// Offsets that never had records lie between any two epochs (shardmap/skips.go), and in the map's Skipped.
// The map forgets the former with their segments, so whoever walks or counts old offsets asks here.

// SkipAt implements shardmap.SkipFinder.
func (s *Shard) SkipAt(offset record.Offset) (record.Range, bool) {
	if offset >= s.Info().Start() || offset >= s.index.End {
		return s.Info().SkipAt(offset)
	}
	skip, inside := s.index.Epochs.SkipAt(offset)
	skip.To = min(skip.To, s.Info().Start())
	return skip, inside
}

// Skips returns the offsets of a range that lie between two epochs.
func (s *Shard) Skips(within record.Range) record.Ranges {
	forgotten := within.Within(record.Range{To: min(s.Info().Start(), s.index.End)})
	return s.index.Epochs.Skips(forgotten).Union(s.Info().Skips(within))
}

// Void returns the offsets that are lost, and those of a range that were skipped.
func (s *Shard) Void(within record.Range) record.Ranges { return s.Skips(within).Union(s.Info().Lost) }

// RecordsIn counts the offsets of a range that were not skipped.
func (s *Shard) RecordsIn(r record.Range) uint64 {
	return s.Skips(r).Union(s.Info().Skipped).Gaps(r).Count()
}

// pastVoid returns the first offset from one on that is neither lost nor skipped.
func (s *Shard) pastVoid(offset record.Offset) record.Offset {
	return shardmap.PastAll(offset, s, s.Info().Lost)
}

// PastSkipped returns where a read goes on from an offset: beyond any that were skipped, but within its range.
func (s *Shard) PastSkipped(next record.Offset, within record.Range, backward bool) record.Offset {
	if !backward {
		return max(next, min(shardmap.PastAll(next, s, s.Info().Skipped), within.To))
	}
	for next > within.From {
		before := s.Info().BeforeSkipped(next)
		if skip, inside := s.SkipAt(before - 1); inside {
			before = skip.From
		}
		if before == next {
			break
		}
		next = max(before, within.From)
	}
	return next
}

// PassSkip takes the index and the tallies from their end to the start of a segment, with no record between.
func (s *Shard) PassSkip(segment shardmap.Segment) {
	if s.tallies.next == s.index.End {
		s.tallies.next = segment.Start
	}
	x := &s.index
	segment.Skipped = segment.Start - x.End
	switch last := len(x.Epochs.Segments) - 1; {
	case x.endsIn(segment.Epoch):
	case last >= 0 && x.Epochs.Segments[last].Start == x.End:
		// An empty segment gives way, or it would have an older one packed. Repair goes by the replicas of those that are whole.
		segment.Skipped += x.Epochs.Segments[last].Skipped
		x.Epochs.Segments = append(x.Epochs.Segments[:last:last], segment)
	default:
		x.Epochs.Add(segment, s.Info().Base())
	}
	x.End = segment.Start
}
