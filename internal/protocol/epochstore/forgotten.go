package epochstore

import (
	"fmt"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// If an operator vouches for an old disk, the store may go on without entries that it had committed. An absent node
// that has those is then in another history, though under the same id. See shardmap/leaps.go.

// hasPartedFrom reports whether a map of this node's history shows that to have happened. The side that was forgotten stops.
func (s *Store) hasPartedFrom(m *shardmap.Map) bool {
	own := s.known()
	switch {
	case own == nil || m == nil || m.Cluster != own.Cluster || m.History() != own.History():
		return false
	case m.HasLeaptOver(own.Recorded()):
		s.err = fmt.Errorf("%w: `tideline vouch` was given for a disk that was old, and the cluster at %s has gone on without changes that this disk has."+
			" Acknowledged writes may be among them", ErrSuperseded, addresses(m.Members))
		return true
	}
	return own.HasLeaptOver(m)
}
