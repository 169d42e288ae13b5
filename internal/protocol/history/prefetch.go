package history

import "github.com/harborline/tideline/internal/prefetch"

// PrefetchIndex asks for the memory that Applied needs.
func (s *Shard) PrefetchIndex(*prefetch.Queue, uint64) {
	if segments := s.index.Epochs.Segments; len(segments) > 0 {
		prefetch.Value(&segments[len(segments)-1].Epoch)
	}
}
