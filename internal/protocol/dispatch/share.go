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

// hasRoom reports whether the node has room for one more of the dispatcher's streams.
func (d *dispatcher) hasRoom() bool {
	switch g := d.group; {
	case len(d.list) < leastStreams:
		return true
	case g.idle():
		return fairshare.Fits(g.idleStreams, d.groups.idleStreams, 1, maxIdleStreams)
	default:
		return g.hasRoomFor(1)
	}
}

// exceedsShare reports whether one more stream would be too many. At a full window, only an idle group gives up its feed.
func (d *dispatcher) exceedsShare() bool {
	if d.full() {
		return d.group.idle() && len(d.list) >= leastStreams
	}
	return !d.hasRoom()
}
