package gateway

import (
	"sync/atomic"
	"time"
)

// A caller stays at its node for as long as that is good, so a new or restarted node would get none. A node
// therefore has one caller after another compare it with some other node. See journal/grpc-standby.md.

const (
	// In a node with a few callers, one looks in every lookEvery. With many, each does about once in lookCycle.
	lookEvery = time.Second
	lookCycle = 2 * time.Minute
	// Looks come hurriedBy times as often for hurryFor after one has moved its caller, since more are likely to.
	hurriedBy = 4
	hurryFor  = 5 * time.Second
	// A caller has no turn until it has been here for settledAfter. One that leaves within movedWithin of its turn has moved.
	settledAfter = 5 * time.Second
	movedWithin  = time.Second
)

// callers counts a node's calls of AppendPipeline, of which each client has one.
type callers struct {
	count atomic.Int64
	// lookedAt is when one last had its turn, and movedAt when one last moved.
	lookedAt, movedAt atomic.Pointer[time.Time]
}

// A caller is one of those calls. Only its sender uses it.
type caller struct {
	of                 *callers
	joinedAt, lookedAt time.Time
}

func (c *callers) join() *caller {
	c.count.Add(1)
	return &caller{of: c, joinedAt: time.Now()}
}

func (c *caller) leave() {
	c.of.count.Add(-1)
	if now := time.Now(); now.Sub(c.lookedAt) < movedWithin {
		c.of.movedAt.Store(&now)
	}
}

// turnToLook returns the number of callers if it is this one's turn, and otherwise 0.
func (c *caller) turnToLook(now time.Time) uint32 {
	count := c.of.count.Load()
	if count < 2 || now.Sub(c.joinedAt) < settledAfter {
		return 0
	}
	gap := min(lookEvery, lookCycle/time.Duration(count))
	if moved := c.of.movedAt.Load(); moved != nil && now.Sub(*moved) < hurryFor {
		gap /= hurriedBy
	}
	// A busy caller asks most often. It would get every turn, though it may be one that never moves.
	if now.Sub(c.lookedAt) < gap*time.Duration(count)/2 {
		return 0
	}
	last := c.of.lookedAt.Load()
	if (last != nil && now.Sub(*last) < gap) || !c.of.lookedAt.CompareAndSwap(last, new(now)) {
		return 0
	}
	c.lookedAt = now
	return uint32(count)
}

// hasRoomBeside reports whether a caller should come from a node that has so many. The margin keeps it from going back.
func (c *callers) hasRoomBeside(others int64) bool {
	own := c.count.Load()
	return others >= own+2+own/5
}
