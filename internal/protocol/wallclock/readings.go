package wallclock

import (
	"slices"
	"time"

	"github.com/harborline/tideline/internal/protocol/peer"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A heartbeat may have lain in a socket for any time, as when either node was frozen or cut off, and its clock would then seem
// that far behind. But it is younger than the heartbeat of ours that it echoes. So a reading is taken only if that one is recent.
//
// A reading is kept against the monotonic clock, which runs through pauses. It stays true until its member's clock is set.

// A sending says that this node's heartbeats, from one on, were sent no sooner than some time.
type sending struct {
	sequence uint64
	at       time.Duration
}

// Tell adds this machine's clock to a heartbeat.
func (c *Clock) Tell(beat *peer.Heartbeat, now time.Duration) {
	beat.UnixMs = c.own + now.Milliseconds()
	if len(c.sent) == 0 || now-c.sent[len(c.sent)-1].at >= timing.Sweep && beat.Sequence > c.sent[len(c.sent)-1].sequence {
		c.sent = slices.DeleteFunc(c.sent, func(s sending) bool { return now-s.at > timing.FarClockAge })
		c.sent = append(c.sent, sending{beat.Sequence, now})
	}
}

// Hear takes a member's clock from its heartbeat, if that is known to be recent.
func (c *Clock) Hear(from shardmap.NodeID, beat *peer.Heartbeat, now time.Duration) {
	oldest := timing.ClockAge
	if beat.Far {
		oldest = timing.FarClockAge
	}
	first := slices.IndexFunc(c.sent, func(s sending) bool { return now-s.at <= oldest })
	if first < 0 || beat.Echo.Boot != c.host.From.Boot || beat.Echo.Sequence < c.sent[first].sequence {
		return
	}
	if _, known := c.others[from]; !known {
		c.waited = 0
	}
	c.others[from] = beat.UnixMs - now.Milliseconds()
}

// countVoices returns how many members' clocks a majority is taken of. That is all of them, unless half have not been heard since
// this node started, and no other has been for a while. A shard takes appends without them, so its timers must not wait for them.
func (c *Clock) countVoices(now time.Duration, members int) int {
	heard := len(c.sorted)
	if heard > 1 { // One clock decides nothing.
		c.waited += min(now-c.comparedAt, timing.LongestTick)
	}
	c.comparedAt = now
	if heard > 1 && 2*heard <= members && c.waited >= timing.ClockWait {
		return heard
	}
	return members
}
