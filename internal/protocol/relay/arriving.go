package relay

import (
	"maps"
	"slices"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A large batch can take many seconds on a slow link, and every channel of its lane waits behind it.
// That is not silence: if the channel broke, the client would ask again, and the new copy would
// queue behind the old one for ever.

// Inflow returns what has arrived on a lane from an address.
type Inflow func(addr string, lane peer.Lane) peer.Inflow

// hearLane notes that a lane has brought work. Keepalives don't count for other channels than
// their own, since a member that doesn't hear this one sends those too.
func (cs *channels) hearLane(addr string, lane peer.Lane) {
	for _, c := range cs.all {
		if c.addr == addr && c.lane == lane {
			c.heardAt = cs.clock
		}
	}
}

// listen looks whether more of an unfinished envelope has come. It costs nothing while batches do.
func (c *channel) listen() {
	cs := c.channels
	if cs.clock-c.batchAt <= timing.ChannelKeepalive {
		return
	}
	if pieces := cs.inflow(c.addr, c.lane).Pieces; pieces != c.pieces {
		c.pieces, c.heardAt, c.movedAt = pieces, cs.clock, cs.clock
	}
	end, forwards := c.end.(*relayEnd)
	if forwards && c.heardAt-max(c.batchAt, end.reassuredAt) > timing.ChannelDoubt {
		end.reassuredAt = cs.clock
		end.reassure()
	}
}

// reassure tells the clients that wait on the channel that their answers are only held up.
func (e *relayEnd) reassure() {
	for _, id := range slices.Sorted(maps.Keys(e.streams)) {
		if s := e.streams[id]; len(s.pending) > 0 {
			s.caller.say(&api.Response{Arriving: true})
		}
	}
}
