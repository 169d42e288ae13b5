package shardmap

import (
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/record"
)

// A deposed writer may have stored records beyond its epoch's end. If old disks then forget the close, nothing tells those from
// committed ones, and the leap (leaps.go) must keep them. So each epoch begins above them all, and the leap then covers every
// offset of the forgotten ones. Handovers skip too, since a takeover may race with one, and both must open the same epoch.
//
// Such a skip is in no list. It is part of the segment that follows it, and goes wherever that does: from the map to the
// epoch index, until retention has passed it. It needs api.ClusterVersion4. lab/model/leaps checks the rule.

// EpochSkip is how many offsets lie between two epochs. A writer stores fewer than so many beyond its commit point.
// It is prime, so that lost records hardly ever pass for skips where only the disks are left to tell.
// A shard would have to change epochs 140 times a second to outrun the clock's floor.
const EpochSkip = 30011

// skipAfter returns how many offsets lie between a segment and the next.
func (m *Map) skipAfter(open Segment) record.Offset {
	if m.ClusterVersion() < api.ClusterVersion4 || len(open.Replicas) == 0 {
		return 0
	}
	return EpochSkip
}

// skipAfterVoid is skipAfter, if a leap, a floor or a loss has already taken the shard so many offsets beyond the end.
// Those have an epoch of their own, so EndBefore counts on two skips.
func (m *Map) skipAfterVoid(open Segment, void record.Offset) record.Offset {
	switch {
	case void == 0:
		return m.skipAfter(open)
	case void < 2*EpochSkip:
		return 2 * m.skipAfter(open)
	}
	return 0
}

// FitsSkips reports whether Skipped leaves something of a range, and some changes of epoch would skip exactly that.
// It is for a gap between records whose epochs are forgotten.
func (s *Shard) FitsSkips(gap record.Range) bool { return areSkips(s.Skipped.Gaps(gap)) }

func areSkips(ranges record.Ranges) bool {
	return len(ranges) > 0 && !slices.ContainsFunc(ranges, func(r record.Range) bool { return (r.To-r.From)%EpochSkip != 0 })
}

// EndBefore returns the latest at which an epoch can have ended, if a later one has a record at an offset, and every
// change between them has skipped. The shard may have leapt over epochs, whose number then says nothing.
func EndBefore(epoch, later record.Epoch, offset record.Offset) record.Offset {
	if later-epoch >= guessedEpochs {
		return offset
	}
	return offset - min(offset, record.Offset(later-epoch)*EpochSkip)
}

// SkipsFromNowOn reports whether every epoch after a shard's open one begins with a skip.
func (m *Map) SkipsFromNowOn(s *Shard) bool {
	return m.skipAfter(s.Open()) > 0 && (s.Planned == nil || s.Planned.Skipped > 0)
}

// SkipAt returns the skip that has an offset, if there is one.
func (e *Epochs) SkipAt(offset record.Offset) (record.Range, bool) {
	segment := e.SegmentAt(offset)
	return segment.Skip(), offset < segment.Start
}

// BeforeSkips returns an offset, or the start of the skips that lead up to it.
func (e *Epochs) BeforeSkips(next record.Offset) record.Offset {
	for next > 0 {
		skip, inside := e.SkipAt(next - 1)
		if !inside {
			break
		}
		next = skip.From
	}
	return next
}

// Skips returns the offsets of a range that lie between two segments.
func (e *Epochs) Skips(within record.Range) (skips record.Ranges) {
	if within.From >= within.To {
		return nil
	}
	var newestFirst []record.Range
	for segment := range e.Backward(within.To - 1) {
		if segment.Start <= within.From {
			break
		}
		newestFirst = append(newestFirst, segment.Skip().Within(within))
	}
	for _, skip := range slices.Backward(newestFirst) {
		skips = skips.Add(skip)
	}
	return skips
}

// A SkipFinder is an Epochs, or the map's together with an epoch index.
type SkipFinder interface {
	SkipAt(record.Offset) (record.Range, bool)
}

// PastAll returns the first offset from one on that is neither in a skip nor in any of some sets.
func PastAll(offset record.Offset, skips SkipFinder, sets ...record.Ranges) record.Offset {
	for {
		next := offset
		for _, set := range sets {
			next = set.Reach(next)
		}
		if skip, inside := skips.SkipAt(next); inside {
			next = skip.To
		}
		if next == offset {
			return offset
		}
		offset = next
	}
}

// PastVoid returns the first offset from one on that is neither lost nor skipped, as far as the map tells.
func (s *Shard) PastVoid(offset record.Offset) record.Offset { return PastAll(offset, s, s.Lost) }

// Void returns the offsets that are lost or skipped, as far as the map tells.
func (s *Shard) Void() record.Ranges { return s.Skips(record.Range{To: NoEnd}).Union(s.Lost) }
