package shardmap

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/record"
)

// The map forgets an epoch only once nothing needs it from there. A home whose checkpoint lacks it does, since that
// disk may be the last to survive. So does the archive's end: only the map says whether records or skips follow that.
// The writer decides this, by what it reports as Progress.Indexed.

// mostKeptBlocks bounds the map while a home or the bucket is absent. Beyond them, an epoch goes once the replicas have it.
const mostKeptBlocks = 8

// Forgettable returns the offset below which a shard may forget its epochs. indexed is how far the checkpoints
// of the replicas that are taking records have come. savedBy says so of any member, or gives 0.
func (m *Map) Forgettable(s *Shard, indexed record.Offset, savedBy func(NodeID) record.Offset) record.Offset {
	below := indexed
	for _, homes := range [][]NodeID{s.Homes, s.Usual} {
		for _, home := range homes {
			if m.Has(home) {
				below = min(below, savedBy(home))
			}
		}
	}
	if m.HasArchive() {
		below = min(below, s.Archived().To)
	}
	if extra := len(s.Past) - mostKeptBlocks; extra > 0 {
		below = max(below, min(indexed, s.Past[extra-1].Range.To))
	}
	return below
}

// HasRoomForEpochs reports whether one more block would be kept.
func (s *Shard) HasRoomForEpochs() bool { return len(s.Past) < mostKeptBlocks }

// WithForgottenSkips is for a snapshot whose map had forgotten the epochs after the archive's end, as 0.5.0's could.
// If those end in a leap, and all else between is as long as some skips, it returns a copy in which that is skipped too.
func (s *Shard) WithForgottenSkips(end record.Offset) *Shard {
	if len(s.Segments) == 0 {
		return s
	}
	forgotten := record.Range{From: max(end, s.Horizon), To: s.Start()}
	if forgotten.From >= forgotten.To || !s.Skipped.Has(forgotten.To-1) || !s.FitsSkips(forgotten) || s.HasLoss(forgotten) {
		return s
	}
	with := *s
	with.Lost = slices.Clone(s.Lost).Add(forgotten)
	with.Skipped = slices.Clone(s.Skipped).Add(forgotten)
	return &with
}
