package dispatch

import (
	"github.com/harborline/tideline/internal/protocol/record"
)

// A group without members is idle. It keeps track of streams only so that its lag is known, and nobody is
// charged for that memory. So a node's idle groups share one bound, and past it they leave their events unread in the log.

const (
	// maxIdleStreams is that bound. A stream takes about 850 bytes.
	maxIdleStreams = 32 << 10
	// leastStreams is what a dispatcher may have in any case, so that the age of its oldest event is known.
	leastStreams = 4
)

func (g *group) idle() bool { return len(g.roster.members) == 0 }

// track counts n more streams for the group. It is called with 0 when the group may have begun or ceased to be idle.
func (g *group) track(n int) {
	g.groups.idleStreams -= g.idleStreams
	if g.streams, g.idleStreams = g.streams+n, 0; g.idle() {
		g.idleStreams = g.streams
	}
	g.groups.idleStreams += g.idleStreams
	g.chargeTenant()
}

// pause ends the feed at the event at next. One that merely waited would keep its inbox in memory.
func (d *dispatcher) pause(next record.Offset) {
	d.feed.Cancel()
	d.inbox, d.scanned, d.pausedWith = nil, next, len(d.list)
}

// paused holds until there is a member and room for as many streams again, or half of them are gone.
// To go on sooner would read a page for each stream.
func (d *dispatcher) paused() bool {
	return d.pausedWith > 0 && len(d.list) > d.pausedWith/2 && (d.group.idle() || !d.group.hasRoomFor(d.pausedWith))
}
