// Package groups models who may have one stream of a consumer group: rule G3, in dispatch/owner.go and loans.go.
//
// The shard has two epochs. Its first writer never learns that it has been deposed, and goes on following the members.
// Each writer lends the stream to anyone at any time. Members join, end and are resumed, and the gateway that
// had a resumed member goes on answering for it. Any message may be late or lost.
//
// No two living members may have the stream in hand. Progress is left out, and the roster never settles.
package groups

import (
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

// A member with a lower number scores higher for the stream.
type member uint8

const (
	nobody member = iota
	newcomer
	first
	second
	third
)

// A change is one record in the shard of the members.
type change struct {
	what string
	who  member
}

const joins, ends, isResumed = "joins", "ends", "is resumed"

// A ledger is the group's progress. roster counts changes.
type ledger struct {
	roster   uint8
	borrower member
}

type state struct {
	// changed counts the changes that have happened, and epoch is the index of the writer that can commit.
	changed, epoch uint8
	log            ledger
	writers        [2]writer
	members        [third + 1]hands
}

// hands is what a member knows.
type hands struct {
	inHand bool
	// epoch is the latest that it has heard from.
	epoch uint8
	// earlierHas is set while the gateway of its last term knows that it has the stream in hand.
	earlierHas bool
}

// A search has the changes that may happen, in order.
type search struct {
	changes []change
	flaw    flaw
}

func (m search) has(what string, who member, by uint8) (times uint8) {
	for _, c := range m.changes[:by] {
		if c == (change{what, who}) {
			times++
		}
	}
	return times
}

func (m search) check(s state) error {
	holder := nobody
	for who := newcomer; who <= third; who++ {
		if !s.members[who].inHand || m.has(ends, who, s.changed) > 0 {
			continue
		}
		if holder != nobody {
			return fmt.Errorf("members %d and %d both have the stream in hand", holder, who)
		}
		holder = who
	}
	return nil
}

func (m search) next(s state, steps *model.Steps[state]) {
	if int(s.changed) < len(m.changes) {
		next, c := s, m.changes[s.changed]
		next.changed++
		if had := s.members[c.who].inHand; c.what == isResumed {
			next.members[c.who] = hands{inHand: had, earlierHas: had}
		}
		steps.Add(next, "member %d %s", c.who, c.what)
	}
	if s.epoch == 0 {
		next := s
		next.epoch = 1
		next.writers[1] = writer{known: s.log.roster, applied: s.log}
		if m.flaw == loansAreForgotten {
			next.writers[1].applied.borrower = nobody
		}
		steps.Add(next, "writer 1 takes over")
	}
	for who := newcomer; who <= third; who++ {
		if s.members[who].inHand {
			next := s
			next.members[who].inHand, next.members[who].earlierHas = false, false
			steps.Add(next, "member %d finishes", who)
		}
	}
	for epoch := range s.epoch + 1 {
		m.write(s, epoch, steps)
		m.dispatch(s, epoch, steps)
		m.deliver(s, epoch, steps)
	}
}

// deliver has a member take a writer's message.
func (m search) deliver(s state, epoch uint8, steps *model.Steps[state]) {
	sent := s.writers[epoch].message
	if sent.kind != events && sent.kind != recall && sent.kind != barrier {
		return
	}
	to, answer := &s.members[sent.to], &s.writers[epoch].message
	current, has := sent.term == m.has(isResumed, sent.to, s.changed), to.earlierHas
	if current {
		if epoch < to.epoch {
			return
		}
		to.epoch, has = epoch, to.inHand
	}
	switch {
	case sent.kind == events:
		to.inHand = to.inHand || current
		*answer = message{}
	case sent.kind == recall && has:
		return
	case sent.kind == recall:
		answer.kind = released
	case has && m.flaw != holdsAreIgnored:
		answer.kind = holds
	default:
		answer.kind = cleared
	}
	steps.Add(s, "member %d takes the %s of writer %d, in term %d", sent.to, sent.kind, epoch, sent.term)
}
