package health

import (
	"slices"

	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// RelaysTo reports whether m is in reach, and says that it hears the target. What the
// target last said of m doesn't count, since that is as old as the cut from this node.
func (m *Member) RelaysTo(target shardmap.NodeID) bool {
	return m.Punctual() && !slices.Contains(m.Unheard, target)
}
