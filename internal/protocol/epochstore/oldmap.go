package epochstore

import (
	"fmt"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/health"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
)

// The rest of a node assumes api.OldestClusterVersion. An older map would keep no doubt, and an older binary
// would skip commands and records. So a node that finds such a map proposes nothing but to raise it, and takes
// no message for a shard. No shard can then serve here. It stops if it hears a member whose binary is too old to follow.

// oldestVersion is api.OldestClusterVersion, unless a test has this node play a release from before that.
func (s *Store) oldestVersion() api.ClusterVersion {
	return min(api.OldestClusterVersion, s.Settings.Version)
}

func (s *Store) isTooOld(m *shardmap.Map) bool { return m.ClusterVersion() < s.oldestVersion() }

// HasOldMap reports whether a member's map has yet to be raised to api.OldestClusterVersion.
func (s *Store) HasOldMap() bool { return s.isTooOld(s.host.Map) }

// raiseOldMap proposes that, once every member in reach has said that it knows the version. It doesn't wait for an
// absent member, which stops by itself if it comes back with an older binary.
func (s *Store) raiseOldMap() {
	mayBeOlder := func(m *health.Member) bool { return m.Reachable && m.Said.NewestVersion < s.oldestVersion() }
	if !s.HasOldMap() || s.view().Any(mayBeOlder) {
		return
	}
	upgrade := shardmap.Upgrade{To: s.oldestVersion()}
	for _, m := range s.host.Map.Members {
		upgrade.Members = append(upgrade.Members, m.ID)
	}
	s.Propose(shardmap.Command{Upgrade: &upgrade})
}

// refuseOlderPeer stops this node, since to raise the map would stop the older ones, which may be the whole cluster.
// A peer that has yet to pass its restart check doesn't count: that may show it a raised map which this node has yet to get.
func (s *Store) refuseOlderPeer(from peer.Sender, said peer.Health) {
	if s.HasOldMap() && s.host.Map.Has(from.Node) && said.Term != 0 && said.NewestVersion < s.oldestVersion() {
		s.err = fmt.Errorf("the node at %s runs Tideline 0.3.0, beside which this release can't run: either upgrade the nodes one at a time"+
			" to 0.4.0 first, or stop them all and start them all with this release", from.Addr)
	}
}

// oldClusterProblem is for a new node, which doesn't ask to be added to a cluster with an old map. It couldn't tell the
// members' releases until it was a member, and would then leave them with one that has stopped.
func oldClusterProblem(addr string) string {
	return fmt.Sprintf("waiting for the cluster at %s to reach cluster version %d before joining it: upgrade its nodes to Tideline 0.4.0 or later,"+
		" and run `tideline upgrade finish`", addr, api.OldestClusterVersion)
}
