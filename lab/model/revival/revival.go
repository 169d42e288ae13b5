// Package revival models what voters do when they hear that `tideline recover` has given them up: isRevived and
// mayStillWork in epochstore/history.go. It checks two things that pull in opposite directions.
//
//   - If their history had no quorum when it was given up, it never settles into work again.
//   - If the recovery was a mistake, and they have outlived it, restarts and pauses of one at a time stop none of them.
//
// Time is reduced to one step, by which a voter that has just resumed settles. The first check assumes that it
// has by then heard from the survivor and from the other running voters. "beyond/heard-late" shows that it must.
// Writes that are acknowledged before a voter settles, nodes without a vote, and Raft itself are left out.
package revival

import (
	"errors"
	"fmt"

	"github.com/harborline/tideline/lab/model"
)

const voters = 3

type phase uint8

const (
	absent phase = iota // This is the survivor, or as an answer, none.
	killed
	stalled // It is frozen, or cut off from all.
	justResumed
	settled
	exited
)

type voter struct {
	phase                       phase
	beyondFork, heard, outlived bool
	// answers has the phase that each other voter last reported.
	answers [voters]phase
}

func (v voter) runs() bool { return v.phase == justResumed || v.phase == settled }

type state [voters]voter

func (s state) count(p phase) (n int) {
	for _, v := range s {
		if v.phase == p {
			n++
		}
	}
	return n
}

// A flaw breaks one rule, or one assumption, on purpose.
type flaw uint8

const (
	none flaw = iota
	onlyDisksBeforeTheFork
	onlyRestartsCount
	everyResumedVoterStops
	heardLate
)

type config struct {
	givenUp  int
	mistaken bool
	// beforeFork is how many of the given-up voters have nothing beyond the fork in their logs.
	beforeFork int
	flaw       flaw
}

// Searches has those of the real rule, and then one for each flaw.
var Searches = []model.Search{
	config{givenUp: 2}.search("two-voters"),
	config{givenUp: 3}.search("three-voters"),
	config{givenUp: 3, beforeFork: 1}.search("one-disk-before-the-fork"),
	config{givenUp: 2, mistaken: true}.search("mistaken-two-voters"),
	config{givenUp: 3, mistaken: true}.search("mistaken-three-voters"),

	config{givenUp: 2, flaw: onlyDisksBeforeTheFork}.search("flaw/only-disks-before-the-fork"),
	config{givenUp: 2, flaw: onlyRestartsCount}.search("flaw/only-restarts-count"),
	config{givenUp: 2, mistaken: true, flaw: everyResumedVoterStops}.search("flaw/every-resumed-voter-stops"),
	config{givenUp: 2, flaw: heardLate}.search("beyond/heard-late"),
}

func (c config) search(name string) model.Search {
	var initial state
	for n := range c.givenUp {
		initial[n] = voter{phase: stalled, beyondFork: n >= c.beforeFork}
		if c.mistaken {
			initial[n] = voter{phase: settled, beyondFork: true, heard: true, outlived: true}
		}
	}
	explore := model.Model[state]{Initial: initial, Next: c.next, Invariant: c.check}.Explore
	return model.Search{Name: "revival/" + name, Unsafe: c.flaw != none, Quick: true, Explore: explore}
}

func (c config) check(s state) error {
	switch {
	case c.mistaken && s.count(exited) > 0:
		return errors.New("a voter of a history that works has stopped")
	case !c.mistaken && 2*s.count(settled) > voters:
		return fmt.Errorf("%d voters go on in the history that was given up", s.count(settled))
	}
	return nil
}

func (c config) next(s state, steps *model.Steps[state]) {
	for n, v := range s {
		become := func(changed voter, what string) {
			next := s
			next[n] = changed
			steps.Add(next, "n%d %s", n+1, what)
		}
		if v.phase != absent && (!c.mistaken || s.count(settled) == c.givenUp) {
			become(voter{phase: killed, beyondFork: v.beyondFork}, "is killed")
			if v.runs() {
				become(voter{phase: stalled, beyondFork: v.beyondFork, heard: v.heard, outlived: v.outlived}, "stalls")
			}
		}
		switch changed := v; {
		case v.phase == stalled && (v.outlived || c.flaw == onlyRestartsCount):
			changed.phase = settled
			become(changed, "goes on as if it had never stalled")
		case v.phase == stalled || v.phase == killed:
			changed.phase = justResumed
			become(changed, "resumes")
		case v.phase == justResumed:
			c.learnOrSettle(s, n, become)
		}
	}
}

// learnOrSettle adds the steps of a voter that has just resumed.
func (c config) learnOrSettle(s state, n int, become func(voter, string)) {
	told := s[n]
	told.heard = true
	become(c.consider(told), "hears of the recovery")
	informed := s[n].heard
	for from, other := range s {
		if v := s[n]; from != n && other.runs() && v.answers[from] != other.phase {
			v.answers[from], informed = other.phase, false
			become(c.consider(v), fmt.Sprint("has an answer from n", from+1))
		}
	}
	// Without a quorum it is still in an outage, and so stays as if it had just resumed.
	if v := s[n]; (informed || c.flaw == heardLate) && 2*(s.count(justResumed)+s.count(settled)) > voters {
		v.phase, v.beyondFork, v.outlived = settled, true, v.heard
		become(v, "settles")
	}
}

// consider returns a voter that has just resumed, once it has acted on what it knows.
func (c config) consider(v voter) voter {
	resumed, protected := 1, false
	for _, answer := range v.answers {
		if protected = protected || answer == settled; answer == justResumed {
			resumed++
		}
	}
	mostResumed := !protected && 2*resumed > voters && c.flaw != onlyDisksBeforeTheFork
	if v.heard && (!v.beyondFork || mostResumed || c.flaw == everyResumedVoterStops) {
		return voter{phase: exited, beyondFork: v.beyondFork}
	}
	return v
}
