// Package wallclock keeps the time of day that a node goes by. That labels events, ends the tokens that expire, and says where a leap lands.
//
// A reading that is ahead does lasting harm: times never go back within a shard, and a revoked token stays so.
// A node therefore goes by its own clock only within timing.ClockLead of the median of the members' clocks,
// and otherwise by that median. If that jumps ahead, the node runs on from before the jump for timing.ClockJump.
package wallclock

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborline/tideline/api"
	"github.com/harborline/tideline/internal/protocol/host"
	"github.com/harborline/tideline/internal/protocol/shardmap"
	"github.com/harborline/tideline/internal/protocol/timing"
)

// A Clock keeps each clock as the Unix time, in milliseconds, at which the node's monotonic clock showed 0.
type Clock struct {
	host *host.Host
	// read reads this machine's clock.
	read func() time.Time
	// own is this machine's clock as of the last tick, median is the members', and bounded is what the node goes by.
	own, median, bounded int64
	// fraction is what own has been rounded down by. Without it an event could seem older than its append.
	fraction time.Duration
	others   map[shardmap.NodeID]int64
	sorted   []int64
	// sent has when this node's recent heartbeats left, oldest first.
	sent []sending
	// waited is how long the node has run, as of comparedAt, since it last heard a member's clock for the first time.
	waited, comparedAt time.Duration
	// isPartial is set while "most members" means most of those that have been heard. See countVoices.
	isPartial bool
	// most is the latest clock that most members are not behind, or 0 while too few have been heard.
	most int64
	// steady is what most members' clocks have shown since steadySince, which is 0 until most have agreed.
	// jumpedAt is since when they have shown something else, or 0.
	steady                int64
	steadySince, jumpedAt time.Duration
}

// New returns a clock that goes by read, which is this machine's, until its first Tick.
func New(h *host.Host, read func() time.Time) *Clock {
	return &Clock{host: h, read: read, others: map[shardmap.NodeID]int64{}}
}

func differ(a, b int64) bool { return max(a-b, b-a) > timing.ClockLead.Milliseconds() }

func (c *Clock) compare(now time.Duration, members []shardmap.Member) {
	origin := c.read().Add(-now)
	c.own = origin.UnixMilli()
	c.fraction = origin.Sub(time.UnixMilli(c.own))
	c.sorted = append(c.sorted[:0], c.own)
	for _, m := range members {
		if other, heard := c.others[m.ID]; heard {
			c.sorted = append(c.sorted, other)
		}
	}
	slices.Sort(c.sorted)
	c.median = c.sorted[(len(c.sorted)-1)/2] // In a tie, the earlier clock does less harm.
	voices := c.countVoices(now, len(members))
	if c.isPartial && voices == len(members) { // What a few clocks have shown must not hold most of them back.
		c.steadySince, c.jumpedAt = 0, 0
	}
	c.most, c.isPartial = 0, voices < len(members)
	if majority := voices/2 + 1; len(c.sorted) >= majority {
		c.most = c.sorted[len(c.sorted)-majority]
	}
	c.bounded = c.own
	if differ(c.own, c.median) {
		c.bounded = c.median
	}
	if c.isShownByMost(voices) || c.steadySince != 0 && 2*len(c.sorted) > voices {
		c.followJump(now)
	}
	if c.isHeldBack() {
		c.bounded = c.steady
	}
}

// isShownByMost reports whether most members' clocks agree with the median. Until they do, it may be one wrong
// clock, and the true time would later be taken for a jump. A node that has yet to join knows no member.
func (c *Clock) isShownByMost(members int) bool {
	agreeing := 0
	for _, clock := range c.sorted {
		if !differ(clock, c.median) {
			agreeing++
		}
	}
	return members > 0 && 2*agreeing > members
}

// isHeldBack reports whether the median has jumped ahead, and is not yet followed. A jump back is followed at once.
func (c *Clock) isHeldBack() bool { return c.jumpedAt != 0 && c.median > c.steady }

// followJump keeps steady with the median, but for a jump that has yet to last.
func (c *Clock) followJump(now time.Duration) {
	switch {
	case c.steadySince == 0 || c.jumpedAt != 0 && now-c.jumpedAt >= timing.ClockJump:
		c.steadySince = now
	case differ(c.median, c.steady):
		c.jumpedAt = cmp.Or(c.jumpedAt, now)
		return
	}
	c.steady = c.median
	c.jumpedAt = 0
}

// SteadyFor returns how long most members' clocks have run without a jump.
func (c *Clock) SteadyFor(now time.Duration) time.Duration {
	if c.steadySince == 0 || c.jumpedAt != 0 || c.isPartial {
		return 0
	}
	return now - c.steadySince
}

// HasSurelyPassed reports whether something may be destroyed because a Unix time in milliseconds is past.
// A jump of the clocks, or a start with wrong ones, passes many times at once. So they
// must have run through that time, or have run on for long enough to have been set right.
func (c *Clock) HasSurelyPassed(unixMs int64, now time.Duration) bool {
	ago, steady := c.bounded+now.Milliseconds()-unixMs, c.SteadyFor(now)
	return ago >= 0 && (ago < steady.Milliseconds() || steady >= timing.ClockProof)
}

// PassedByMost returns a Unix time in milliseconds that most members' clocks have passed, or 0 if none is known.
// Unlike the time that the node goes by, no single clock can move it ahead. Nor does a jump, until it is followed.
func (c *Clock) PassedByMost(now time.Duration) int64 {
	if c.most == 0 {
		return 0
	}
	const roundingMs = 1 // Hear rounds the node's own time down.
	passed := c.most
	if c.isHeldBack() {
		passed = min(passed, c.steady)
	}
	return passed + now.Milliseconds() - roundingMs
}

// Problem says how the clocks disagree, or returns "".
func (c *Clock) Problem() string {
	switch {
	case differ(c.own, c.median):
		return "this machine's clock is " + describeSkew(c.own-c.median) + " the median of the members' clocks, which this node goes by instead: check their time synchronization"
	case c.isHeldBack():
		return "most members' clocks have jumped, and are " + describeSkew(c.median-c.steady) + " their earlier time: check their time synchronization." +
			" This node follows them once that has lasted for " + timing.ClockJump.String()
	}
	return ""
}

func describeSkew(ms int64) string {
	skew := time.Duration(ms/1000) * time.Second
	if skew < 0 {
		return skew.Abs().String() + " behind"
	}
	return skew.String() + " ahead of"
}

// Tick compares the clocks. It logs a disagreement when it begins and ends, since it may be over before the problems are next logged.
func (c *Clock) Tick(now time.Duration) {
	disagree := func() bool { return differ(c.own, c.median) || c.isHeldBack() }
	before := disagree()
	c.compare(now, c.host.Map.Members)
	switch {
	case !before && disagree():
		c.host.Log.Warn(c.Problem())
	case before && !disagree():
		c.host.Log.Info("this machine's clock agrees with the members' clocks again")
	}
}

// Now returns the time of day that the node goes by.
func (c *Clock) Now() time.Time {
	if c.bounded == 0 {
		return c.read()
	}
	return time.UnixMilli(c.bounded).Add(c.fraction + c.host.Now())
}

// Base returns the bounded clock, or 0 before the first tick.
func (c *Clock) Base() int64 { return c.bounded }

// Latest returns the clock that is furthest ahead, of those that the node has heard.
func (c *Clock) Latest() int64 {
	return slices.Max(slices.AppendSeq([]int64{c.own, c.steady}, maps.Values(c.others)))
}

// UnixMsAt returns the time of day, in milliseconds, at a time of the node's monotonic clock.
func (c *Clock) UnixMsAt(at time.Duration) int64 { return c.bounded + (c.fraction + at).Milliseconds() }

// Describe adds this machine's clock, and its skew, to a status.
func (c *Clock) Describe(status *api.NodeStatus) {
	status.UnixSeconds = c.read().Unix()
	status.ClockSkewMs = c.own - c.median
}
