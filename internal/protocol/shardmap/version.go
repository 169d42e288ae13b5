package shardmap

import (
	"fmt"
	"slices"

	"github.com/harborline/tideline/api"
)

// ClusterVersion returns which formats the nodes may write. Every member either knows
// it or has stopped, so a node may use a feature as soon as its own map has the version.
func (m *Map) ClusterVersion() api.ClusterVersion {
	return max(m.Settings.Version, api.FirstClusterVersion)
}

// CheckVersion says why a binary that knows the versions up to newest can't run in the cluster, or returns nil.
func (m *Map) CheckVersion(newest api.ClusterVersion) error {
	if m.ClusterVersion() <= newest {
		return nil
	}
	return fmt.Errorf("cluster %016x is at version %d, and this binary knows only up to version %d: start the node with the release that the others run",
		m.Cluster, m.ClusterVersion(), newest)
}

// An Upgrade raises the cluster version.
type Upgrade struct {
	To api.ClusterVersion `cbor:"1,keyasint"`
	// Members have said that they know that version. If another has joined since, the command does nothing.
	Members []NodeID `cbor:"2,keyasint"`
}

func (m *Map) upgrade(u Upgrade) {
	unasked := func(n Member) bool { return !slices.Contains(u.Members, n.ID) }
	if u.To <= m.ClusterVersion() || slices.ContainsFunc(m.Members, unasked) {
		return
	}
	if m.ClusterVersion() == api.FirstClusterVersion && u.To >= api.ClusterVersionCertain {
		// That version's rebuilds kept no count of the serials that they passed over.
		m.SkippedTokens = max(m.SkippedTokens, m.Tokens.Issued-m.Tokens.Issued%forgottenTokens)
	}
	if m.ClusterVersion() < api.ClusterVersionCertain && u.To >= api.ClusterVersionCertain {
		m.beginKeepingTrims()
	}
	step := m.AgeStep()
	m.Settings.Version = u.To
	m.shortenStep(step - m.AgeStep())
}

// atLeast returns a copy of m that has been upgraded to a version, unless it is there already.
func (m *Map) atLeast(version api.ClusterVersion) *Map {
	next, u := *m, Upgrade{To: version}
	next.Shards = slices.Clone(m.Shards)
	for _, n := range m.Members {
		u.Members = append(u.Members, n.ID)
	}
	next.upgrade(u)
	return &next
}
