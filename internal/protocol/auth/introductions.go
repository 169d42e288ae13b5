package auth

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// An introduction is the leader's wait until no node can get a lease on tokens by a list
// of members from before some joins and removals. See authority.go and shardmap/introduced.go.
type introduction struct {
	// joined and removed are as of the map's version.
	joined, removed []shardmap.NodeID
	version         uint64
	// outwaitedAt is when the voters' backing of every older list has lapsed. It is 0 until most voters have that version.
	outwaitedAt time.Duration
}

// introduceMembers has the epoch store's leader record that no majority goes by an older list of members.
func (a *Authority) introduceMembers(now time.Duration) {
	in, m := &a.introduction, a.host.Map
	if m.Tokens.Issued == 0 || a.store.Leader() != a.host.ID() {
		return
	}
	joined, removed := m.Unintroduced(), m.Unannounced()
	if !slices.Equal(joined, in.joined) || !slices.Equal(removed, in.removed) {
		*in = introduction{joined: joined, removed: removed, version: m.Version}
		return
	}
	if len(joined)+len(removed) == 0 {
		return
	}
	versionAt := func(id shardmap.NodeID) uint64 {
		if id == a.host.ID() {
			return m.Version
		}
		return a.revocations.mapVersions[m.Addr(id)]
	}
	voters := m.VoterList()
	if in.outwaitedAt == 0 && reachedBy(most(voters), voters, versionAt) >= in.version {
		in.outwaitedAt = now + timing.VoterWait
	}
	// A node of release 0.4.0 takes its lease from most members for ever, so it can't be outwaited.
	outwaited := in.outwaitedAt != 0 && now >= in.outwaitedAt && m.ClusterVersion() >= api.ClusterVersion4
	if outwaited || reachedByHalf(m, versionAt) >= in.version {
		a.store.Propose(shardmap.Command{Introduce: joined, Announce: removed})
	}
}
