package history

import "github.com/harborline/tideline/internal/prefetch"

// Prefetch asks for what Applied and Count need. The rest of a Shard is many times as large.
func (s *Shard) Prefetch(q *prefetch.Queue) {
	if s != nil { // Otherwise Go would read s to check that.
		prefetch.Span(&s.all, &s.inventory)
		prefetch.Value(&s.tallies)
		prefetch.Later(q, s, (*Shard).prefetchIndex, 0)
	}
}

func (s *Shard) prefetchIndex(q *prefetch.Queue, _ uint64) {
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
