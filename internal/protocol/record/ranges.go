package record

import (
	"slices"
	"sort"
)

// A Range is the offsets from From up to, but not including, To.
type Range struct{ From, To Offset }

// Within returns the part of r that is in bounds. If there is none, its From is at or above its To.
func (r Range) Within(bounds Range) Range {
	return Range{max(r.From, bounds.From), min(r.To, bounds.To)}
}

// Ranges is a set of offsets: sorted, non-empty ranges that don't touch.
type Ranges []Range

// Add returns the set with r in it. Like append, it may reuse the receiver.
func (rs Ranges) Add(r Range) Ranges {
	if r.From >= r.To {
		return rs
	}
	i := sort.Search(len(rs), func(i int) bool { return rs[i].To >= r.From })
	j := i
	for ; j < len(rs) && rs[j].From <= r.To; j++ {
		r = Range{min(r.From, rs[j].From), max(r.To, rs[j].To)}
	}
	return slices.Replace(rs, i, j, r)
}

// Union returns a new set with the offsets of both.
func (rs Ranges) Union(others Ranges) Ranges {
	both := slices.Clone(rs)
	for _, r := range others {
		both = both.Add(r)
	}
	return both
}

// Reach returns the first offset at or after from that is not in the set.
func (rs Ranges) Reach(from Offset) Offset {
	if i := sort.Search(len(rs), func(i int) bool { return rs[i].To > from }); i < len(rs) && rs[i].From <= from {
		return rs[i].To
	}
	return from
}

// Count returns how many offsets are in the set.
func (rs Ranges) Count() (count uint64) {
	for _, r := range rs {
		count += uint64(r.To - r.From)
	}
	return count
}

// Has reports whether an offset is in the set.
func (rs Ranges) Has(offset Offset) bool { return rs.Reach(offset) > offset }

// Overlaps reports whether any offset of r is in the set.
func (rs Ranges) Overlaps(r Range) bool {
	return slices.ContainsFunc(rs, func(in Range) bool { return max(in.From, r.From) < min(in.To, r.To) })
}

// Gaps returns the parts of want that are not in the set.
func (rs Ranges) Gaps(want Range) Ranges {
	var gaps Ranges
	for _, r := range rs {
		gaps = gaps.Add(Range{want.From, min(r.From, want.To)})
		want.From = max(want.From, r.To)
	}
	return gaps.Add(want)
}

// End returns the offset after the set's last, or 0 if it is empty.
func (rs Ranges) End() Offset {
	if len(rs) == 0 {
		return 0
	}
	return rs[len(rs)-1].To
}
