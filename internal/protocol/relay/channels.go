package relay

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// channels is all of a relay's channels, or all of those that a node has as a target.
type channels struct {
	host   *host.Host
	inflow Inflow

	all  []*channel
	byID map[uint64]*channel
	// clock stops while the node doesn't run, since it hears nobody then.
	clock, lastTick time.Duration
	// steps counts those of the spacing, and steppedAt is when the last was. See spacing.go.
	steps     uint64
	steppedAt time.Duration
}

func (cs *channels) init(h *host.Host, inflow Inflow) {
	*cs = channels{host: h, inflow: inflow, byID: map[uint64]*channel{}, lastTick: h.Now()}
}

func isLaneOfChannels(lane peer.Lane) bool {
	return lane == standIn || (peer.ForwardedRenewals <= lane && lane < peer.Lanes)
}

// receive takes a batch from the member at addr, for a channel that it takes to be open.
func (cs *channels) receive(addr string, b *peer.Batch) {
	if len(b.Messages) > 0 {
		cs.hearLane(addr, b.Lane)
	}
	c := cs.byID[b.To]
	known := c != nil && c.addr == addr && (c.peerID == b.From || c.peerID == 0)
	switch {
	case !isLaneOfChannels(b.Lane):
	case known && b.Reset:
		c.lose("it has closed the channel")
	case known:
		c.receive(b)
	case !b.Reset:
		e := cs.host.To(addr, b.Lane)
		e.Batches = append(e.Batches, peer.Batch{Lane: b.Lane, From: b.To, To: b.From, Reset: true})
	}
}

func (cs *channels) add(id uint64, addr string, lane peer.Lane, e end) *channel {
	c := &channel{channels: cs, id: id, addr: addr, lane: lane, end: e, due: true}
	c.heardAt, c.movedAt, c.batchAt, c.pieces = cs.clock, cs.clock, cs.clock, cs.inflow(addr, lane).Pieces
	cs.all, cs.byID[c.id] = append(cs.all, c), c
	return c
}

// Disconnected breaks the channels to a process that has closed or refused a connection.
func (cs *channels) Disconnected(addr string) {
	for _, c := range cs.all {
		if c.addr == addr {
			c.fail("it has closed its connections")
		}
	}
}

// tick keeps the channels alive, and ends those that are silent or unused.
func (cs *channels) tick(now time.Duration) {
	cs.clock, cs.lastTick = cs.clock+min(now-cs.lastTick, timing.LongestTick), now
	for _, c := range cs.all {
		c.tick()
	}
}
