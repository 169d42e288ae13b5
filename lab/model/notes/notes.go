// Package notes models a writer's notes of silent leases: registry/notes.go and shard/notes.go. There is one lease, and
// follower 0 takes over. The old writer never learns of that. Any message may be lost, repeated or late.
//
// A note that the new writer uses was made after every renewal that is ever acknowledged.
package notes

import (
	"errors"

	"github.com/harborline/tideline/lab/model"
)

const mostRenewals = 2

// A stamp is the count that a message states, and how many renewals the writer had taken when it was sent.
type stamp struct{ count, renewals uint8 }

// stamps is a set of messages that have been sent.
type stamps [mostRenewals + 1][mostRenewals + 1]bool

func (set *stamps) add(m stamp) { set[m.count][m.renewals] = true }

func (set stamps) all(yield func(stamp) bool) {
	for count := range set {
		for renewals, sent := range set[count] {
			if sent && !yield(stamp{uint8(count), uint8(renewals)}) {
				return
			}
		}
	}
}

type follower struct {
	// told is the highest count that it has been told, and taken the one that the writer knows it to have.
	told, taken     uint8
	left, restarted bool
}

type state struct {
	writer        stamp
	noted         bool
	notes, probes stamps
	followers     [2]follower
	// confirmed is how many renewals may be acknowledged.
	confirmed uint8
	// held is follower 0's note, and answers has the counts that the other has stated.
	held             stamp
	hasNote, adopted bool
	answers          [mostRenewals + 1]bool
}

// A flaw breaks one rule on purpose.
type flaw uint8

const (
	none flaw = iota
	renewalVoidsNothing
	ownCountIsIgnored
	otherCountIsIgnored
	answersWithinTheEpoch
	anyBootAnswers
	oneFollowerEndsTheTelling
)

// Searches has that of the real rules, and one for each flaw.
var Searches = []model.Search{
	none.search("one-lease"),
	renewalVoidsNothing.search("flaw/a-renewal-voids-nothing"),
	ownCountIsIgnored.search("flaw/the-own-count-is-ignored"),
	otherCountIsIgnored.search("flaw/the-other-count-is-ignored"),
	answersWithinTheEpoch.search("flaw/a-follower-answers-within-the-epoch"),
	anyBootAnswers.search("flaw/any-boot-answers"),
	oneFollowerEndsTheTelling.search("flaw/one-follower-ends-the-telling"),
}

func (f flaw) search(name string) model.Search {
	explore := model.Model[state]{Next: f.next, Invariant: check}.Explore
	return model.Search{Name: "notes/" + name, Unsafe: f != none, Quick: true, Explore: explore}
}

func check(s state) error {
	if s.adopted && s.confirmed > s.held.renewals {
		return errors.New("the new writer counts from before an acknowledged renewal")
	}
	return nil
}

func (f flaw) next(s state, steps *model.Steps[state]) {
	f.write(s, steps)
	for i := range s.followers {
		follow(s, i, steps)
	}
	f.takeOver(s, steps)
}

// write is Leases.Note, Leases.Renew and Set.announceVoids.
func (f flaw) write(s state, steps *model.Steps[state]) {
	notes := s
	notes.noted = true
	notes.notes.add(s.writer)
	steps.Add(notes, "the writer sends a note")

	if next := s; s.writer.renewals < mostRenewals {
		if next.noted, next.writer.renewals = false, s.writer.renewals+1; s.noted && f != renewalVoidsNothing {
			next.writer.count++
		}
		steps.Add(next, "a renewal arrives")
	}

	probe := s.writer
	first, second := s.followers[0].taken == probe.count, s.followers[1].taken == probe.count
	if first && second || f == oneFollowerEndsTheTelling && (first || second) {
		probe.count = 0
	}
	s.probes.add(probe)
	steps.Add(s, "the writer sends a probe with the count %d", probe.count)
}

// follow is Set.receiveNotes, and the confirmation of a probe.
func follow(s state, i int, steps *model.Steps[state]) {
	me := s.followers[i]
	if me.restarted {
		return
	}
	for probe := range s.probes.all {
		next := s
		if next.followers[i].told = max(me.told, probe.count); !me.left {
			next.confirmed = max(s.confirmed, probe.renewals)
		}
		steps.Add(next, "follower %d gets a probe with the count %d", i, probe.count)
	}
	taken, left := s, s
	taken.followers[i].taken, left.followers[i].left = me.told, true
	steps.Add(taken, "the writer hears that follower %d has the count %d", i, me.told)
	steps.Add(left, "follower %d leaves the epoch", i)
}

// takeOver is shard.onNote, the answer to VoidsAsked, and shard.onVoidsKnown.
func (f flaw) takeOver(s state, steps *model.Steps[state]) {
	own, other := s.followers[0], s.followers[1]
	restarts := s
	restarts.followers[1] = follower{taken: other.taken, left: true, restarted: true}
	steps.Add(restarts, "follower 1 restarts")

	if next := s; (other.left || f == answersWithinTheEpoch) && (!other.restarted || f == anyBootAnswers) {
		next.answers[other.told] = true
		steps.Add(next, "follower 1 states the count %d", other.told)
	}
	if !own.left {
		for note := range s.notes.all {
			next := s
			next.held, next.hasNote = note, true
			steps.Add(next, "follower 0 gets a note with the count %d", note.count)
		}
		return
	}
	for count, stated := range s.answers {
		ownAgrees, otherAgrees := own.told <= s.held.count, uint8(count) <= s.held.count
		if next := s; s.hasNote && stated && (ownAgrees || f == ownCountIsIgnored) && (otherAgrees || f == otherCountIsIgnored) {
			next.adopted = true
			steps.Add(next, "the new writer uses its note")
		}
	}
}
