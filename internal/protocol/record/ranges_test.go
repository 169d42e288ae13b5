package record

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A bitmap is the naive twin of Ranges.
type bitmap [64]bool

// ranges returns the parts of within whose bits equal set.
func (b *bitmap) ranges(within Range, set bool) (rs Ranges) {
	for o := within.From; o < within.To; o++ {
		if b[o] != set {
			continue
		}
		if len(rs) == 0 || rs[len(rs)-1].To != o {
			rs = append(rs, Range{From: o})
		}
		rs[len(rs)-1].To = o + 1
	}
	return rs
}

func TestRangesAgainstABitmap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		var rs Ranges
		var bits bitmap
		var end Offset
		for range 20 {
			from := Offset(2 + rng.IntN(50))
			r := Range{from, from - 2 + Offset(rng.IntN(9))} // Some are empty or inverted.
			rs = rs.Add(r)
			for o := r.From; o < r.To; o++ {
				bits[o], end = true, max(end, o+1)
			}
			if want := bits.ranges(Range{0, 64}, true); !slices.Equal(rs, want) || rs.End() != end {
				t.Fatalf("adding %v gave %v, ending at %d; want %v", r, rs, rs.End(), want)
			}

			q := Range{Offset(rng.IntN(64)), Offset(rng.IntN(64))}
			if got, want := rs.Gaps(q), bits.ranges(q, false); !slices.Equal(got, want) {
				t.Fatalf("gaps of %v in %v are %v, want %v", rs, q, got, want)
			}
			reach := q.From
			for bits[reach] {
				reach++
			}
			if got := rs.Reach(q.From); got != reach {
				t.Fatalf("%v reaches from %d to %d, want %d", rs, q.From, got, reach)
			}
		}
	}
}
