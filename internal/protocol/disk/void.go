package disk

import (
	"sort"

	"github.com/harborline/tideline/internal/protocol/record"
)

// A Void is the offsets without records. It has a range for each epoch, so it is searched and never walked.
type Void struct {
	ranges record.Ranges
	// ranks has, for each range, how many offsets below it are not void.
	ranks []record.Offset
}

// NewVoid keeps the ranges.
func NewVoid(ranges record.Ranges) Void {
	v := Void{ranges: ranges}
	var below record.Offset
	for _, r := range ranges {
		v.ranks = append(v.ranks, r.From-below)
		below += r.To - r.From
	}
	return v
}

// rank returns how many offsets below one are not void.
func (v Void) rank(at record.Offset) record.Offset {
	i := sort.Search(len(v.ranges), func(i int) bool { return v.ranges[i].From >= at }) - 1
	if i < 0 {
		return at
	}
	return v.ranks[i] + at - min(at, v.ranges[i].To)
}

// atRank returns the lowest offset that has a rank.
func (v Void) atRank(rank record.Offset) record.Offset {
	i := sort.Search(len(v.ranks), func(i int) bool { return v.ranks[i] >= rank }) - 1
	if i < 0 {
		return rank
	}
	return v.ranges[i].To + rank - v.ranks[i]
}
