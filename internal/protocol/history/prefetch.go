package history

import "github.com/harborline/tideline/internal/prefetch"

// PrefetchIndex asks for the memory that Applied and Count need.
func (s *Shard) PrefetchIndex(q *prefetch.Queue, _ uint64) {
	prefetch.Slice(s.tallies.floors)
	prefetch.Slice(s.tallies.each)
	prefetch.Later(q, &s.tallies, (*tallies).prefetchEach, 0)
	if segments := s.index.Epochs.Segments; len(segments) > 0 {
		prefetch.Value(&segments[len(segments)-1].Epoch)
	}
}

func (all *tallies) prefetchEach(q *prefetch.Queue, _ uint64) {
	const few = 3 // With more namespaces, most would be fetched in vain.
	for _, t := range all.each[:min(len(all.each), few)] {
		prefetch.Visit(q, t, (*tally).prefetchEnds, 0)
	}
}

func (t *tally) prefetchEnds(*prefetch.Queue, uint64) {
	prefetch.Value(&t.samples[0])
	prefetch.Value(&t.samples[len(t.samples)-1])
}
