package health

import (
	"time"

	"github.com/harborline/tideline/internal/protocol/timing"
)

// fullUse is the share of its time that a node can spend in turns before work queues up.
const fullUse = 0.8

// syncWeight is about how many syncs their mean time is taken over.
const syncWeight = 16

// A Load follows how hard this node is working. The machine's use of CPU would mislead,
// since a node can't see how much of that it may have. So it measures its own turns: how
// much of the time they take, and how long work waits for them.
type Load struct {
	// use is the mean share of the time that turns take, and recentUse that of the last moments.
	use, recentUse float64
	// queueing is the mean wait for a turn, and syncing the mean time that a sync takes.
	queueing, syncing time.Duration
	// lastQueueing is the latest wait that was measured.
	lastQueueing     time.Duration
	busy, overloaded bool
	// onLinks is the mean wait of replication in queues, and congestedFor how much longer the links count as full.
	onLinks, congestedFor time.Duration
}

// Measure notes how much of the time that has elapsed went on turns, and how long work waited for them.
func (l *Load) Measure(elapsed, inTurns, queueing time.Duration) {
	if elapsed <= 0 {
		return
	}
	// One long pause says little about load, so it counts for no more than a short one.
	step := min(elapsed, timing.LongestTick)
	use := inTurns.Seconds() / elapsed.Seconds()
	l.use = follow(l.use, use, step, timing.TypicalMemory)
	l.recentUse = follow(l.recentUse, use, step, timing.SlowAfter/2)
	l.queueing = follow(l.queueing, min(queueing, 2*timing.OverloadWait), step, timing.TypicalMemory)
	l.lastQueueing = min(queueing, timing.LongestLag)
	l.busy = l.use > fullUse || isOver(l.queueing, timing.BusyWait, l.busy)
	l.overloaded = isOver(l.queueing+l.syncing, timing.OverloadWait, l.overloaded)
}

// OnLinks returns the part of a ping's delay that waits for a CPU don't explain.
// A ping and its pong wait for a turn at each end, and a round of the poller before that.
func (l *Load) OnLinks(queueing time.Duration) time.Duration {
	return max(queueing-4*l.WaitForTurn(), 0)
}

// WaitForTurn returns how long work has lately waited for a turn.
func (l *Load) WaitForTurn() time.Duration { return max(l.queueing, l.lastQueueing) }

// MeasureLinks notes how long replication has waited in queues for a step of time.
func (l *Load) MeasureLinks(step, queueing time.Duration) {
	queueing = l.OnLinks(queueing)
	l.onLinks = follow(l.onLinks, min(queueing, 3*timing.CongestedWait), step, timing.TypicalMemory/2)
	l.congestedFor = max(l.congestedFor-step, 0)
	if l.onLinks > timing.CongestedWait && !l.busy { // A node that is short of CPU is late with its pings too.
		l.congestedFor = timing.CongestionMemory
	}
}

// ForgetCongestion is for a node that the others find slow. Its delays are then its own fault, as when it loses
// packets, and end with that fault. If they were remembered, no other node could be relieved for a while afterwards.
func (l *Load) ForgetCongestion() {
	if l.onLinks <= timing.CongestedWait {
		l.congestedFor = 0
	}
}

// Congested reports whether the node's link has lately been full. Nothing shows how much room
// a link has until it has none, so that is remembered for a while.
func (l *Load) Congested() bool { return l.congestedFor > 0 }

// Use returns the share of the time that turns take. It follows a surge sooner than the
// surge can make a node count as slow, or the others would seem to have room for its work.
func (l *Load) Use() float64 { return max(l.use, l.recentUse) }

// NoteSync takes how long a sync took. One that was much slower than those before counts
// for less, since a stall of the whole node looks the same.
func (l *Load) NoteSync(took time.Duration) {
	took = max(took-2*l.WaitForTurn(), 0) // It waited for a turn at each end.
	l.syncing += (min(took, 2*l.syncing+timing.SlowDiskMargin) - l.syncing) / syncWeight
}

// NoteStuck takes how long a sync took during which the node ran, and said that its disk was stuck.
func (l *Load) NoteStuck(took time.Duration) { l.syncing = max(l.syncing, took/syncWeight) }

// Syncing returns the mean time that a sync takes.
func (l *Load) Syncing() time.Duration { return l.syncing }

// Busy reports whether the node has no CPU to spare.
func (l *Load) Busy() bool { return l.busy }

// Overloaded reports whether the node is well behind, for want of CPU or of disk time.
func (l *Load) Overloaded() bool { return l.overloaded }

// follow moves a mean towards the value that has held for a step of time.
func follow[T time.Duration | float64](mean, value T, step, memory time.Duration) T {
	return mean + T(float64(value-mean)*float64(step)/float64(memory))
}

// isOver compares a wait with a limit. One that was over must fall well below, so that
// a wait near the limit doesn't change the answer at every tick.
func isOver(wait, limit time.Duration, wasOver bool) bool {
	return wait > limit || (wasOver && wait > limit/2)
}
