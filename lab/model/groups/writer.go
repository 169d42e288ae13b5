package groups

import "github.com/harborline/tideline/lab/model"

type writer struct {
	// known counts the changes that its node has heard of.
	known   uint8
	applied ledger
	// proposal is its one record under way, which is proposed and then committed.
	proposal ledger
	stage    uint8
	// holder and releasedBy are as in dispatch. cleared has a bit for each member that has answered a barrier.
	holder, releasedBy member
	cleared            uint8
	// message is the one that is under way, in either direction.
	message message
}

const proposed, committed = 1, 2

type message struct {
	kind kind
	to   member
	term uint8
}

type kind uint8

const (
	events kind = iota + 1
	recall
	barrier
	released
	holds
	cleared
)

func (k kind) String() string {
	return [...]string{"", "events", "recall", "barrier", "release", "hold", "answer to the barrier"}[k]
}

func (m search) lists(w writer, who member) bool {
	return who != nobody && m.has(ends, who, w.known) == 0 && (who != newcomer || m.has(joins, who, w.known) > 0)
}

// best returns the owner by hash, from some member on.
func (m search) best(w writer, from member) member {
	for who := from; who <= third; who++ {
		if m.lists(w, who) && (who != newcomer || m.has(joins, who, w.applied.roster) > 0) {
			return who
		}
	}
	return nobody
}

func (m search) owner(w writer) member {
	if m.lists(w, w.applied.borrower) {
		return w.applied.borrower
	}
	return m.best(w, newcomer)
}

func (m search) rosterAllows(w writer, owner member) bool {
	for _, c := range m.changes[w.applied.roster:w.known] {
		hadIt := owner != w.applied.borrower && (c.who == w.applied.borrower || c.who < owner)
		if c.what == ends && hadIt && m.flaw != endsNeedNoCommit && m.flaw != onlyHashing || c == (change{isResumed, owner}) && m.flaw != termsNeedNoCommit {
			return false
		}
	}
	return true
}

func (m search) mayBegin(w writer, epoch uint8, owner member) bool {
	return epoch == 0 || owner != newcomer || owner == w.applied.borrower || w.cleared>>m.best(w, first)&1 == 1
}

func (w writer) isMoving() bool { return w.stage != 0 && w.proposal.borrower != w.applied.borrower }

// write follows the members, and moves a record on.
func (m search) write(s state, epoch uint8, steps *model.Steps[state]) {
	w := s.writers[epoch]
	if w.known < s.changed {
		next, c := s, m.changes[w.known]
		after := &next.writers[epoch]
		after.known++
		if c.what == ends && w.holder == c.who {
			after.holder = nobody
		}
		if w.message.to == c.who {
			after.message = message{} // Its seat has ended.
		}
		steps.Add(next, "writer %d hears that member %d %s", epoch, c.who, c.what)
	}
	next := s
	after := &next.writers[epoch]
	switch {
	case w.stage == 0 && w.known > w.applied.roster:
		after.proposal, after.stage = ledger{w.known, w.applied.borrower}, proposed
		steps.Add(next, "writer %d proposes the roster", epoch)
	case w.stage == proposed && epoch == s.epoch:
		next.log, after.stage = w.proposal, committed
		steps.Add(next, "the record of writer %d is committed", epoch)
	case w.stage == committed:
		after.applied, after.proposal, after.stage = w.proposal, ledger{}, 0
		steps.Add(next, "writer %d applies its record", epoch)
	}
}

func (m search) dispatch(s state, epoch uint8, steps *model.Steps[state]) {
	w := s.writers[epoch]
	if w.message.kind != 0 {
		m.hear(s, epoch, steps)
		return
	}
	send := func(k kind, to member) {
		next := s
		after := &next.writers[epoch]
		after.message = message{k, to, m.has(isResumed, to, w.known)}
		if k != barrier {
			after.holder = to
		}
		if k == events {
			after.releasedBy = nobody
		}
		steps.Add(next, "writer %d sends member %d its %s", epoch, to, k)
	}
	owner, former := m.owner(w), m.best(w, first)
	if epoch > 0 && w.cleared>>former&1 == 0 {
		send(barrier, former)
	}
	if w.holder != nobody {
		send(recall, w.holder)
	}
	if w.holder != nobody && w.holder != owner || w.isMoving() && m.flaw != eventsGoDuringAMove {
		return
	}
	mayBegin := w.holder == owner || m.mayBegin(w, epoch, owner)
	if mayBegin && m.rosterAllows(w, owner) {
		send(events, owner)
	}
	if w.holder != nobody || w.stage != 0 {
		return
	}
	if mayBegin || m.flaw == loansSkipBarriers {
		send(recall, owner)
		m.lend(s, epoch, owner, steps)
	}
	if w.applied.borrower != nobody && owner != w.applied.borrower {
		m.propose(s, epoch, nobody, steps) // The borrower has ended.
	}
}

// lend begins, passes on or ends a loan.
func (m search) lend(s state, epoch uint8, owner member, steps *model.Steps[state]) {
	w := s.writers[epoch]
	if w.releasedBy != owner && m.flaw != loansNeedNoRelease || m.flaw == onlyHashing {
		return
	}
	for to := nobody; to <= third; to++ {
		if to != owner && to != w.applied.borrower && (to == nobody || m.lists(w, to)) {
			m.propose(s, epoch, to, steps)
		}
	}
}

func (m search) propose(s state, epoch uint8, borrower member, steps *model.Steps[state]) {
	w := &s.writers[epoch]
	w.proposal, w.stage = ledger{w.known, borrower}, proposed
	steps.Add(s, "writer %d proposes that the borrower be %d", epoch, borrower)
}

// hear has a writer take its answer, or lose whatever is under way.
func (m search) hear(s state, epoch uint8, steps *model.Steps[state]) {
	w := &s.writers[epoch]
	answer := w.message
	w.message = message{}
	steps.Add(s, "the %s between writer %d and member %d is lost", answer.kind, epoch, answer.to)
	switch answer.kind {
	case released:
		w.holder, w.releasedBy = nobody, answer.to
	case holds, cleared:
		w.cleared |= 1 << answer.to
		if answer.kind == holds && w.holder == nobody {
			w.holder = answer.to
		}
	default:
		return
	}
	steps.Add(s, "writer %d takes the %s of member %d", epoch, answer.kind, answer.to)
}
