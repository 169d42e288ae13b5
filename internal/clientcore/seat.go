package clientcore

import (
	"github.com/harborline/tideline/api"
)

// maxUnsentAcks is how many runs' acknowledgements may wait for timing.AckDelay.
const maxUnsentAcks = 256

// A seat is a Member's subscription at one node.
type seat struct {
	attempt
	m  *Member
	at *node
	// needed is set if the node has a replica, and writes if it is a writer.
	needed, writes bool
	// unreported has the runs with handled events that the node has not been told of, and handled is the Cost of those.
	unreported []*run
	handled    int
	// notes go with the next message. So does freed, the credit to give back, unless it is negative.
	notes []*api.RunAck
	freed int
	// held is the Cost of the events that it has been sent, and has yet to free.
	held int
	// saving is set while a member that leaves waits for this node.
	saving bool
	// answered is set once this subscription has had an answer.
	answered bool
	missed   int // sweeps since the last answer
	tries    int
	rest     timer
}

func (t *seat) resume() {
	m := t.m
	if t.link != nil || t.rest.armed || m.err != nil {
		return
	}
	l := t.at.link
	if t.writes {
		l = m.s.reach(t.at)
	} else if m.s.dial(t.at); !l.healthy() {
		return // A follower is not worth a detour.
	}
	if l == nil {
		return
	}
	t.missed = 0
	l.subscriptions++
	m.s.send(&t.attempt, t.at, l, nil, &api.Request{Subscribe: &api.Subscribe{
		Filter: &api.Filter{Kind: api.Filter_GROUP, Name: m.config.Group}, Group: m.config.Ref, Credit: uint32(m.config.Window), CountsHeaders: true,
	}})
}

func (t *seat) onAnswer(r *api.Response) {
	switch m := t.m; {
	case m.history != m.s.History():
		m.End(ErrNoLease) // The epochs that it knows may be ahead of the new history's.
	case r.Code == api.Code_OK:
		t.missed, t.tries = 0, 0
		if !t.answered {
			t.answered = true
			t.tellSlots()
		}
		if r.Run != nil {
			t.hold(costOf(r.Entries))
			m.receive(t, r.Run, r.Entries)
		}
	case retryable(r.Code):
		t.detach()
		t.tries++
		m.s.backOff(&t.rest, r.Code, t.tries)
		m.continueLeaving()
	default:
		t.detach()
		m.End(answerError(r))
	}
}

func (t *seat) hold(cost int) {
	if t.held += cost; t.m.config.OnHeld != nil && cost != 0 {
		t.m.config.OnHeld(cost)
	}
}

func costOf(entries []*api.Entry) (cost int) {
	for _, e := range entries {
		cost += e.Cost()
	}
	return cost
}

// free gives back the credit of entries that have been taken or dropped.
func (t *seat) free(cost int) {
	t.freed += cost
	t.hold(-cost)
	t.flushIfDue()
}

func (t *seat) flushIfDue() {
	// A stream may have a quarter of the window, and must not run dry while it waits for the timer.
	if max(t.freed, t.handled) >= t.m.config.Window/16 || len(t.unreported)+len(t.notes) >= maxUnsentAcks {
		t.flush()
	} else {
		t.m.ackSoon()
	}
}

// say sends something that the node is waiting for, after what it has yet to be told.
func (t *seat) say(acks ...*api.RunAck) {
	all := append(make([]*api.RunAck, 0, len(t.notes)+len(t.unreported)+len(acks)), t.notes...)
	for _, r := range t.unreported {
		if r.unreported = false; !r.ended {
			all = append(all, &api.RunAck{Run: r.id, Next: r.next})
		}
	}
	credit := max(t.freed, 0)
	if all = append(all, acks...); len(all) > 0 || credit > 0 {
		t.m.s.steer(&t.attempt, &api.Request{Acks: all, Credit: uint32(credit)})
	}
	clear(t.unreported)
	t.unreported, t.handled = t.unreported[:0], 0
	t.notes, t.freed = nil, t.freed-credit
}

func (t *seat) flush() { t.say() }

// delaysLeave reports whether the node may yet save acknowledgements. It would refuse any that the member's deregistration overtook.
func (t *seat) delaysLeave() bool { return t.saving && (t.writes || t.link.healthy()) }

// close tells the node what has been handled, and to stop, and detaches.
func (t *seat) close() {
	t.m.s.timers.stop(&t.rest)
	if t.link != nil {
		t.flush()
		t.m.s.steer(&t.attempt, &api.Request{Cancel: true})
		t.detach()
	}
}

// detach forgets the subscription and its runs. The node sends again what it has not had acknowledged.
func (t *seat) detach() {
	t.link.subscriptions--
	t.m.s.release(&t.attempt)
	t.m.forgetSeat(t)
	t.hold(-t.held)
	t.unreported, t.handled = nil, 0
	t.notes, t.freed = nil, 0
	t.saving, t.answered = false, false
}

func (t *seat) sweep() {
	if s := t.m.s; s.expectsMarks(t.link, true) {
		if t.missed++; t.missed > missedMarks {
			t.close()
			t.resume()
			s.widen()
		}
	}
}
