package latency

import "math/rand/v2"

// samplesPerSweep is about the most of one kind that are timed in a sweep, which is 200 a second.
const samplesPerSweep = 20

// A Weight is how many requests a sample stands for. It is 0 for one that is not in the sample.
type Weight uint32

// A sampler picks one in every so many, from a random start. It goes by their number and never by
// the time: the first request after a pause is not a typical one.
type sampler struct {
	// gap is how many are left out between two samples, and skip how many more before the next.
	gap, skip uint32
	// seen and taken count since the last sweep.
	seen, taken uint32
}

func (s *sampler) next(random *rand.PCG) Weight {
	if s.seen++; s.skip > 0 {
		s.skip--
		return 0
	}
	return s.take(random)
}

func (s *sampler) take(random *rand.PCG) Weight {
	weight := s.gap + 1
	s.skip = s.gap
	if s.taken++; s.taken%(2*samplesPerSweep) == 0 { // A burst can't wait for the sweep.
		s.setGap(2*weight-1, random)
	}
	return Weight(weight)
}

// adapt expects as many in the next sweep as in the last.
func (s *sampler) adapt(random *rand.PCG) {
	s.setGap(s.seen/samplesPerSweep, random)
	s.seen, s.taken = 0, 0
}

func (s *sampler) setGap(gap uint32, random *rand.PCG) {
	s.gap, s.skip = gap, uint32(random.Uint64()%(uint64(gap)+1))
}
