package node

import (
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/record"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// The time of day labels events, and ends the tokens that expire. Nothing else is decided by it.
//
// Times never go back within a shard, so one writer whose clock showed next year would hold
// them there until then. A node therefore runs at most timing.ClockLead ahead of some other member.

// timeOfDay keeps clocks as the Unix time, in milliseconds, at which the node's monotonic clock showed 0.
type timeOfDay struct {
	// read is World.TimeOfDay.
	read func() time.Time
	// own is this machine's clock as of the last tick, and bounded is what events get.
	own, bounded int64
	// fraction is what own has been rounded down by. Without it an event could seem older than its append.
	fraction time.Duration
	others   map[shardmap.NodeID]int64
}

func (c *timeOfDay) tick(now time.Duration, members []shardmap.Member) {
	origin := c.read().Add(-now)
	c.own = origin.UnixMilli()
	c.fraction = origin.Sub(time.UnixMilli(c.own))
	c.bounded = c.own
	heard, latest := false, int64(0)
	for _, m := range members {
		if other, ok := c.others[m.ID]; ok && (!heard || other > latest) {
			heard, latest = true, other
		}
	}
	if heard {
		c.bounded = min(c.own, latest+timing.ClockLead.Milliseconds())
	}
}

// ClockBase returns the bounded clock, or 0 before the first tick.
func (n *Node) ClockBase() int64 { return n.timeOfDay.bounded }

// latest returns the clock that is furthest ahead, of those that the node has heard.
func (c *timeOfDay) latest() int64 {
	return slices.Max(slices.AppendSeq([]int64{c.own}, maps.Values(c.others)))
}

// tell adds this machine's clock to a heartbeat.
func (c *timeOfDay) tell(beat *peer.Heartbeat, now time.Duration) {
	beat.UnixMs = c.own + now.Milliseconds()
}

func (c *timeOfDay) hear(from shardmap.NodeID, beat *peer.Heartbeat, now time.Duration) {
	if c.others == nil {
		c.others = map[shardmap.NodeID]int64{}
	}
	c.others[from] = beat.UnixMs - now.Milliseconds()
}

// eventFields appends the fields that each of a write's events gets.
func (s *shard) eventFields(fields record.Fields, w *write) record.Fields {
	unixMs := s.node.timeOfDay.bounded + (s.node.timeOfDay.fraction + w.Arrived).Milliseconds()
	if w.TimeMs != nil {
		unixMs = min(unixMs, *w.TimeMs)
	}
	if unixMs > 0 {
		fields = fields.WithTime(s.NextTime(unixMs))
	}
	if w.IfNext != nil {
		fields = fields.With(record.TagConditional, nil)
	}
	if len(w.Headers) > 0 {
		fields = fields.With(record.TagHeaders, w.Headers)
	}
	return fields
}
