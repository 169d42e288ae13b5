package clientcore

import "time"

// Appends that come faster than a node can take them wait in line, until their deadlines. After a long
// overload the line is a whole timeout long, and every later append waits for it. A caller that can't slow
// down may rather have some refused, and the rest prompt. Only the caller knows that: a bulk producer
// makes the same calls, and is content to wait. So it says for each append how long that may wait for credit.
//
// The oldest is refused, and never the newest, so the line is never empty while the node has room.
//
// A fault leaves a line too, but one that drains by itself. So nothing is shed until a node has rationed
// for lastingOverload, nor for a while after a failover, a lost link or an outage.

// A shedding is what a session knows of recent faults.
type shedding struct {
	// graceEnds is when the backlog of the last has had time to drain.
	graceEnds time.Duration
	// moves counts the changes of writer in the run of them that began at movesBegan.
	moves      int
	movesBegan time.Duration
}

// ShedAfter has an append refused with ErrOverloaded once it has waited for so long in a lasting overload. 0 is never.
// op must have just been returned by Write or one of its siblings.
func ShedAfter(op Op, wait time.Duration) { op.(*write).shedAfter = wait }

// shouldShed is for the write at the front of n's line.
func (n *node) shouldShed(w *write, now time.Duration) bool {
	return w.shedAfter > 0 && now-w.began >= w.shedAfter && w.awaitsCredit() &&
		now-n.rationedAt >= lastingOverload && now >= n.s.shedding.graceEnds
}

// shed ends the write at the next tick, or in this one. Ending it here would run its callback too early.
func (w *write) shed() {
	w.givenUp, w.isShed = true, true
	w.queue.s.timers.set(&w.deadline, w.began)
}

// noteFault follows one after which the cluster may have less capacity.
func (sd *shedding) noteFault(now time.Duration) { sd.graceEnds = now + longestGrace }

func (sd *shedding) noteOutage(now, lasted time.Duration) {
	sd.graceEnds = max(sd.graceEnds, now+min(lastingOverload+gracePerOutage*lasted, longestGrace))
}

// noteSpoke follows a response on a suspect link. A node that was only overloaded has answered the ping at once.
func (l *link) noteSpoke(now time.Duration) {
	if silence := now - l.silentSince; silence >= 2*pingAfter {
		l.s.shedding.noteOutage(now, silence)
	}
}

// noteStored follows the acknowledgement of w. A long time without any was an outage, unless n had said that it rations.
func (n *node) noteStored(w *write, now time.Duration) {
	since, until := max(w.firstSent, n.storedAt), now
	if n.rationed {
		until = n.rationedAt
	}
	if until-since >= pingAfter {
		n.s.shedding.noteOutage(now, now-since)
	}
	n.storedAt = now
}

// noteMove follows a change of writer. Balancing moves a few shards, and a failover all that one node had.
func (s *Session) noteMove(now time.Duration) {
	sd := &s.shedding
	if now-sd.movesBegan > lastingOverload {
		sd.moves, sd.movesBegan = 0, now
	}
	if sd.moves++; 2*sd.moves*len(s.members) >= len(s.shards) {
		sd.noteFault(now)
	}
}
