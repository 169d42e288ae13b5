package clientcore

import (
	"slices"
	"time"

	"github.com/harborline/tideline/api"
)

// A write that a node can't take yet is better kept here than sent. In a socket it holds up
// renewals, and on the node's link it starves replication. Here renewals pass it, and if it
// runs out of time it is known to be refused. So writes to a node wait in line (line.go) for:
//
//   - Credit, while the node says that it rations appends. It knows when its links, CPUs or disks are full.
//   - Otherwise an allowance of bytes that are not known to have arrived. That is for a slow
//     link at the client's own end, and for the moment before a node's word comes.
//
// A write that has neither sends a Want, whose answer brings credit or shows that all has arrived.
// A client that sends little never needs one.

const (
	// The allowance doubles or halves by how long a Want takes.
	leastAllowance, firstAllowance, mostAllowance = 16 << 10, 256 << 10, 64 << 20
	// A Want asks for credit for wantedAtFirst, or twice the last grant. Counting more would be wasted.
	wantedAtFirst = 32 << 10
)

// A budget is what a node may be sent, by whatever way.
type budget struct {
	rationed          bool
	credit, lastGrant int
	// overloadedUntil is when the word of its last grant runs out, that appends may be shed.
	// hasShed is set if one has been since the last Want. See shed.go.
	overloadedUntil time.Duration
	hasShed         bool

	// sent and arrived are running totals of the writes' cost. A session is ordered, so an answer
	// shows that all earlier writes have arrived, even those that a dead shard will never answer.
	sent, arrived int64
	allowance     int64

	want want
	// pause is armed after a Want was turned away, which has happened refusals times in a row.
	pause    timer
	refusals int
	// saidBusy is set if a write has been answered BUSY since the last Want was answered, and
	// busyRounds counts how often in a row that was so. A stored write clears both.
	saidBusy   bool
	busyRounds int

	line   line
	served int // how many writes have been sent from the line
	// drawn is the shard that the lottery chose when served was drawnAt.
	drawn   *writeQueue
	drawnAt int
}

// A want is a request for credit. A node has at most one in flight.
type want struct {
	attempt
	// after is the budget's sent when it left.
	after int64
	least int
}

// needsCredit reports whether w must be paid for. The registry goes on under overload.
func (n *node) needsCredit(w *write) bool { return n.rationed && len(w.body.Events) > 0 }

// awaitsCredit reports whether w has never been sent, though its writer answers, because that rations.
func (w *write) awaitsCredit() bool {
	n := w.queue.shard.writer()
	return !w.tried && w.queue.tries == 0 && n != nil && n.needsCredit(w) && n.way().healthy()
}

// hasRoomFor reports whether w may be sent now. It may overdraw the allowance, but not the credit.
func (n *node) hasRoomFor(w *write) bool {
	if n.needsCredit(w) {
		return n.credit >= w.cost()
	}
	return n.sent-n.arrived < n.allowance
}

// spend charges for w, which is being sent.
func (n *node) spend(w *write) {
	cost := w.cost()
	if n.needsCredit(w) {
		n.credit -= cost
	}
	n.sent += int64(cost)
	w.sentThrough = n.sent
}

// askForRoom sends a Want for the writes in line, of which w is the first, unless one is under way.
func (n *node) askForRoom(w *write, l *link) {
	if n.want.link == l || n.pause.armed {
		return
	}
	n.s.release(&n.want.attempt)
	n.want.after = n.sent
	most := max(2*n.lastGrant, wantedAtFirst) + n.credit
	if !n.hasShed { // Otherwise more will come than the line shows, and small grants would cost the node more Wants.
		most = n.line.cost(most)
	}
	n.hasShed = false
	r := &api.Want{Least: uint32(max(w.cost()-n.credit, 0)), Most: uint32(max(most-n.credit, 0))}
	request := &api.Request{Want: r}
	n.want.least = int(r.Least)
	// Its turn may be seconds away, which is no silence. The link's own pings find out if it has failed.
	n.s.begin(&n.want.attempt, n, l, nil, request)
	l.send(request)
	if due := n.want.sent + probeSubscribed; l.check.at > due {
		n.s.timers.set(&l.check, due)
	}
}

func (l *link) carriesWant() bool {
	return slices.ContainsFunc(l.s.nodes, func(n *node) bool { return n.want.link == l })
}

func (wt *want) onAnswer(r *api.Response) {
	n, took := wt.node, wt.node.s.world.Now()-wt.sent
	n.s.release(&wt.attempt)
	n.arrived = max(n.arrived, wt.after)
	if n.busyRounds++; !n.saidBusy {
		n.busyRounds = 0
	}
	n.saidBusy = false
	n.overloadedUntil = 0
	if r.LastingOverload {
		n.overloadedUntil = n.s.world.Now() + overloadBelieved
	}
	switch {
	case retryable(r.Code):
		n.refusals++
		n.s.backOff(&n.pause, r.Code, n.refusals)
		return
	case r.Granted != nil:
		n.ration()
		n.lastGrant = int(*r.Granted)
		n.credit += n.lastGrant
	case n.rationed && n.busyRounds > 1:
		// A full inbox or forwarder turns writes away without rationing. Try one at a time, until one is stored.
		n.credit += wt.least
		n.s.backOff(&n.pause, api.Code_BUSY, n.busyRounds)
	case n.rationed: // A refusal for good will be given to the writes too.
		n.rationed, n.credit = false, 0
	case took < slowAnswer:
		n.allowance = min(2*n.allowance, mostAllowance)
	default:
		n.allowance = max(n.allowance/2, leastAllowance)
	}
	n.refusals = 0
}

// stored notes that n has stored a write, and so isn't turning all away.
func (n *node) stored() {
	if n.busyRounds > 1 {
		n.s.timers.stop(&n.pause)
	}
	n.saidBusy, n.busyRounds = false, 0
}

// ration has appends wait for credit, until a Want is answered without any.
func (n *node) ration() {
	n.rationed, n.allowance, n.s.hedges.welcomeUntil = true, min(n.allowance, firstAllowance), 0
}

// Rationed reports whether appends are waiting for credit.
func (s *Session) Rationed() bool {
	return slices.ContainsFunc(s.nodes, func(n *node) bool { return n.rationed && len(n.line) > 0 && n.way().healthy() })
}

// onRationed takes a node's word that it rations. It says so once in each spell, of which the last one's grants tell nothing.
func (s *Session) onRationed(addr string) {
	for _, n := range s.nodes {
		if n.addr == addr {
			n.overloadedUntil = 0
			n.ration()
		}
	}
}

// forgetWay is for a node whose writes will be sent again by another way. What is stuck in the old one holds up none of them.
func (n *node) forgetWay() {
	n.s.release(&n.want.attempt)
	n.arrived = n.sent
}

// tooLate reports whether a write has waited in line for so long that its answer could hardly come in
// time. In a long overload that is true of every write at the front, so none would be acknowledged.
func (w *write) tooLate(now time.Duration) bool {
	const waitPerMargin = 16
	return w.deadline.at-now < min((now-w.began)/waitPerMargin, lastCall)
}

// giveUpEarly ends the write at the next tick. Ending it here would run its callback too early.
func (w *write) giveUpEarly(now time.Duration) {
	w.givenUp = true
	w.queue.s.timers.set(&w.deadline, now)
}
