package dispatch

import (
	"github.com/harborline/tideline/internal/access"
	"github.com/harborline/tideline/internal/protocol/fairshare"
)

// A member that handles nothing fills its group's window in every shard. So a node's groups with members share a bound
// too. A tenant may have no more of it than it leaves free, and a group no more than it leaves of its tenant's share.

// maxWindows is that bound, in full windows.
const maxWindows = 384

// chargeTenant brings the group's charge up to date. A reset may have given it another tenant.
func (g *group) chargeTenant() {
	g.groups.busyStreams.Add(g.tenant, -g.busyStreams)
	g.tenant, g.busyStreams = access.Tenant(g.definition.GetTenant()), g.streams-g.idleStreams
	g.groups.busyStreams.Add(g.tenant, g.busyStreams)
}

// hasRoomFor reports whether a group with members may have n more streams.
func (g *group) hasRoomFor(n int) bool {
	held, most := g.groups.busyStreams.Share(g.tenant, maxWindows*g.groups.Window)
	return fairshare.Fits(g.busyStreams, held, n, most)
}

// exceedsShare reports whether one more stream would be too many.
func (d *dispatcher) exceedsShare() bool {
	if d.group.idle() {
		return d.exceedsIdleShare()
	}
	return len(d.list) >= leastStreams && !d.full() && !d.group.hasRoomFor(1)
}
