package load

import (
	"math/bits"
	"math/rand/v2"
)

// A ranking maps ranks to streams one to one, without a table.
type ranking struct{ step, start, n uint64 }

func firstRanking(streams int) ranking { return ranking{1, 0, uint64(max(streams, 1))} }

func drawRanking(r *rand.Rand, streams int) ranking {
	n := uint64(max(streams, 1))
	for {
		step := 1 + r.Uint64N(n)
		a, b := step, n
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 { // A step that shares no factor with n visits every stream.
			return ranking{step, r.Uint64N(n), n}
		}
	}
}

func (k ranking) stream(rank int) int {
	high, low := bits.Mul64(k.step, uint64(rank))
	return int((bits.Rem64(high, low, k.n) + k.start) % k.n)
}
