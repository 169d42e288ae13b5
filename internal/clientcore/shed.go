package clientcore

import "time"

// Appends that come faster than a node can take them wait in line, until their deadlines. After a long
// overload the line is a whole timeout long, and every later append waits for it. A caller that can't slow
// down may rather have some refused, and the rest prompt. Only the caller knows that: a bulk producer
// makes the same calls, and is content to wait. So it says for each append how long that may wait for credit.
//
// The oldest is refused, and never the newest, so the line is never empty while the node has room.
// A fault leaves a line too, but one that drains by itself. So nothing is shed unless the node's last
// grant has said that the overload is a lasting one (protocol/flow/lasting.go).

// ShedAfter has an append refused with ErrOverloaded once it has waited for so long in a lasting overload. 0 is never.
// op must have just been returned by Write or one of its siblings.
func ShedAfter(op Op, wait time.Duration) { op.(*write).shedAfter = wait }

// shouldShed is for the write at the front of n's line.
func (n *node) shouldShed(w *write, now time.Duration) bool {
	return w.shedAfter > 0 && now-w.began >= w.shedAfter && now < n.overloadedUntil && w.awaitsCredit()
}

// shed ends the write at the next tick, or in this one. Ending it here would run its callback too early.
func (n *node) shed(w *write) {
	n.hasShed = true
	w.givenUp, w.isShed = true, true
	n.s.timers.set(&w.deadline, w.began)
}
